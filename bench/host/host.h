// A load generator that uses Picket as a C application does: through libpicket.so, with one thread
// and one connection for each database. internal/admin/bench supplies its SQL and merges its
// results.
#ifndef PICKET_BENCH_HOST_H
#define PICKET_BENCH_HOST_H

#include <sqlite3.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { MAX_STATEMENT_COUNT = 8, WORD_CAPACITY = 16 };

// The columns of totals_query.
enum { COMMIT_COUNT, KEY_SUM, PAYLOAD_HASH_SUM, INVARIANT, TOTAL_COUNT };

typedef struct {
    int64_t values[TOTAL_COUNT];
} totals;

// Times are in nanoseconds. end_offset counts from the start of the measurement.
typedef struct {
    int64_t end_offset, latency;
} sample;

typedef struct {
    const char *uri;
    sqlite3 *connection;
    sqlite3_stmt *statements[MAX_STATEMENT_COUNT];
    int statement_count;
    uint64_t random_state;
    double rate; // 0 for a closed loop.
    // attempted differs from acknowledged by a transaction that has failed.
    totals acknowledged, attempted;
    bool has_failed, is_verified;
    sample *samples;
    size_t sample_count, sample_capacity;
} __attribute__((aligned(64))) database;

typedef struct {
    int key_count;
    bool reopens;
    // transaction_script has a key as parameter 1, and a payload as parameter 2.
    const char *connection_script, *fill_script, *eviction_script, *transaction_script,
        *totals_query;

    char journal_mode[WORD_CAPACITY];
    double *key_weights; // Cumulative, by rank. NULL for uniform keys.
    bool is_poisson;
    int64_t load_start, measurement_start, measurement_end; // On CLOCK_MONOTONIC.
} host_settings;

extern host_settings settings;

// main.c
void *require_memory(void *memory);

// database.c. A function that returns false has printed the reason.
bool fill_database(database *d);
bool set_journal_mode(database *d);
bool run_transaction(database *d);
bool verify_database(database *d);
double draw_fraction(database *d);

// load.c
int64_t read_clock(int clock_id);
void sleep_until(int64_t deadline);
bool generate_load(database *d);

#endif
