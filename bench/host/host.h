// A load generator that uses Picket as a C application does: through libpicket.so, with one thread
// for each connection. internal/admin/bench supplies its SQL and merges its results.
#ifndef PICKET_BENCH_HOST_H
#define PICKET_BENCH_HOST_H

#include <pthread.h>
#include <sqlite3.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/queue.h>

enum { MAX_STATEMENT_COUNT = 8, PAYLOAD_SIZE = 200, FAILURE_LATENCY = -1 };

// The columns of totals_query.
enum { COMMIT_COUNT, KEY_SUM, PAYLOAD_HASH_SUM, INVARIANT, TOTAL_COUNT };

typedef struct {
    int64_t values[TOTAL_COUNT];
} totals;

// One database's entry in the memory that the parent process shares, so that it survives SIGKILL.
// Ledger in internal/admin/bench has the same layout, and describes the fields.
typedef struct {
    _Atomic int64_t completed_task_count;
    totals initial, acknowledged, attempted, content;
    int64_t inherited_count, open_time, first_commit_time, backlog_size, log_group;
    int64_t commit_count, commit_wait_time, miss_count, miss_wait_time;
    int64_t error_count, reopen_count;
    bool is_scanned, has_mismatch;
} __attribute__((aligned(256))) ledger;

// All times are in nanoseconds, and points in time count from the Unix epoch.
typedef struct {
    int64_t end_time, latency, service_time;
} sample;

typedef struct {
    sample *values;
    int64_t count, capacity;
} sample_list;

// The arrivals that the connections to one database share.
typedef struct {
    pthread_mutex_t mutex;
    uint64_t random_state;
    int64_t start_time;  // That of the load to which period_count belongs.
    double period_count; // The latest arrival that a connection has taken, in mean periods.
} connection_pool;

typedef struct database database;

typedef struct task {
    STAILQ_ENTRY(task) link;
    bool (*run)(database *, const struct task *);
    bool needs_slot;
    char *text;

    // The remaining fields describe a load.
    int64_t start_time, measurement_start, end_time;
    double rate; // 0 for a closed loop.
    bool is_poisson;
    const double *key_weights; // Cumulative, by rank. NULL for uniform keys.
} task;

struct database {
    // transaction_script has a key as parameter 1, and a payload as parameter 2.
    const char *uri, *connection_script, *fill_script, *eviction_script, *transaction_script,
        *totals_query, *count_query, *commit_query;
    int key_count;
    bool reopens;
    bool is_job; // Its transactions leave the totals unchanged, and its queries return "ok".
    ledger *ledger;
    connection_pool *pool; // NULL for the only connection to a database.

    sqlite3 *connection;
    sqlite3_stmt *statements[MAX_STATEMENT_COUNT];
    int statement_count;
    char payload[PAYLOAD_SIZE]; // It is random, and so identifies the last transaction.
    char journal_mode[16];
    uint64_t random_state;
    bool is_usable;   // False before the first open, and after an error.
    bool is_observer; // It reads the state of the process.
    atomic_bool is_observation_requested;

    pthread_mutex_t mutex; // Guards the remaining fields.
    pthread_cond_t has_task;
    STAILQ_HEAD(, task) tasks;
    sample_list samples;
} __attribute__((aligned(64)));

// main.c
void *require_memory(void *memory);

// database.c. A function that returns false has printed the reason.
bool fill_database(database *d, const task *t);
bool open_database(database *d, const task *t);
bool close_database(database *d, const task *t);
bool change_journal_mode(database *d, const task *t);
bool execute_text(database *d, const task *t);
bool scan_database(database *d, const task *t);
bool run_transaction(database *d, const task *t);
void observe_process(database *d);
double draw_fraction(uint64_t *random_state);

// load.c
int64_t read_clock(int clock_id);
void initialize_time(void);
int64_t read_time(void);
void record_failure(database *d);
bool generate_load(database *d, const task *t);

#endif
