// Reads commands from standard input. A zero byte ends each field.
//
//   add SEED KEY_COUNT REOPENS IS_JOB URI CONNECTION_SCRIPT FILL_SCRIPT EVICTION_SCRIPT
//       TRANSACTION_SCRIPT TOTALS_QUERY COUNT_QUERY COMMIT_QUERY
//   pool CONNECTION_COUNT
//   collect
//
// "add" starts the thread of the next database. "pool" declares the last CONNECTION_COUNT of them,
// which have had no task, as connections to one database that share its arrivals.
//
// "collect" writes the process's CPU time and context switches to standard output, and then each
// database's sample count and new samples, in the machine's byte order. The other commands queue a
// task for the database with INDEX:
//
//   fill|open|close|scan INDEX
//   journal INDEX MODE
//   execute INDEX SCRIPT
//   load INDEX START MEASUREMENT_START END RATE IS_POISSON KEY_SKEW
//
// File descriptor 3 holds the ledgers.
#include <math.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#include "host.h"

enum { LEDGER_DESCRIPTOR = 3, SET_UP_CONCURRENCY = 16 };

static database **databases;
static ledger *ledgers;
static int database_count, database_capacity;
static sem_t set_up_slots;

static void require_condition(bool condition, const char *message) {
    if (!condition) {
        fprintf(stderr, "fleet-host: %s\n", message);
        exit(1);
    }
}

void *require_memory(void *memory) {
    require_condition(memory != NULL, "out of memory");
    return memory;
}

// The result is valid until the next call. The end of the input ends the process.
static const char *read_field(void) {
    static char *field;
    static size_t capacity;
    if (getdelim(&field, &capacity, '\0', stdin) < 0) {
        exit(0);
    }
    return field;
}

static char *read_text(void) { return require_memory(strdup(read_field())); }

static bool read_boolean(void) { return strcmp(read_field(), "true") == 0; }

// A thread lasts for all tasks, because its first call into Go is slow, the more so among many.
static void *run_thread(void *argument) {
    for (database *d = argument;; d->ledger->completed_task_count++) {
        pthread_mutex_lock(&d->mutex);
        while (STAILQ_EMPTY(&d->tasks)) {
            pthread_cond_wait(&d->has_task, &d->mutex);
        }
        task *t = STAILQ_FIRST(&d->tasks);
        STAILQ_REMOVE_HEAD(&d->tasks, link);
        pthread_mutex_unlock(&d->mutex);
        while (t->needs_slot && sem_wait(&set_up_slots) != 0) {
        }
        if (!t->run(d, t)) {
            record_failure(d);
        }
        if (t->needs_slot) {
            sem_post(&set_up_slots);
        }
        free(t->text);
        free(t);
    }
    return NULL;
}

static void add_database(void) {
    require_condition(database_count < database_capacity, "too many databases for the ledgers");
    database *d = require_memory(aligned_alloc(_Alignof(database), sizeof *d));
    *d = (database){.ledger = &ledgers[database_count],
                    .is_observer = database_count == 0,
                    .mutex = PTHREAD_MUTEX_INITIALIZER,
                    .has_task = PTHREAD_COND_INITIALIZER};
    STAILQ_INIT(&d->tasks);
    d->random_state = strtoull(read_field(), NULL, 10);
    d->key_count = atoi(read_field());
    require_condition(d->key_count > 0, "expected a positive KEY_COUNT");
    d->reopens = read_boolean();
    d->is_job = read_boolean();
    d->uri = read_text();
    d->connection_script = read_text();
    d->fill_script = read_text();
    d->eviction_script = read_text();
    d->transaction_script = read_text();
    d->totals_query = read_text();
    d->count_query = read_text();
    d->commit_query = read_text();
    databases[database_count++] = d;
    pthread_t thread;
    require_condition(pthread_create(&thread, NULL, run_thread, d) == 0, "cannot create a thread");
}

static void create_pool(void) {
    int connection_count = atoi(read_field());
    require_condition(connection_count > 0 && connection_count <= database_count,
                      "expected a CONNECTION_COUNT of at most the added databases");
    connection_pool *pool = require_memory(malloc(sizeof *pool));
    *pool = (connection_pool){.mutex = PTHREAD_MUTEX_INITIALIZER,
                              .random_state =
                                  ~databases[database_count - connection_count]->random_state};
    for (int index = database_count - connection_count; index < database_count; index++) {
        databases[index]->pool = pool;
    }
}

// Databases with equal arguments share the result.
static const double *get_key_weights(int key_count, double key_skew) {
    static struct distribution {
        struct distribution *next;
        int key_count;
        double key_skew, weights[];
    } * distributions;
    if (key_skew == 0) {
        return NULL;
    }
    for (struct distribution *known = distributions; known != NULL; known = known->next) {
        if (known->key_count == key_count && known->key_skew == key_skew) {
            return known->weights;
        }
    }
    struct distribution *added = require_memory(malloc(sizeof *added + key_count * sizeof(double)));
    *added = (struct distribution){distributions, key_count, key_skew};
    distributions = added;
    double weight = 0;
    for (int rank = 0; rank < key_count; rank++) {
        weight += pow(rank + 1, -key_skew);
        added->weights[rank] = weight;
    }
    return added->weights;
}

static task find_task(const char *name) {
    static const struct {
        const char *name;
        task value;
    } kinds[] = {
        {"fill", {.run = fill_database, .needs_slot = true}},
        {"open", {.run = open_database}},
        {"close", {.run = close_database, .needs_slot = true}},
        {"scan", {.run = scan_database, .needs_slot = true}},
        {"journal", {.run = change_journal_mode}},
        {"execute", {.run = execute_text}},
        {"load", {.run = generate_load}},
    };
    size_t index = 0;
    while (strcmp(kinds[index].name, name) != 0) {
        require_condition(++index < sizeof kinds / sizeof *kinds, "unknown command");
    }
    return kinds[index].value;
}

static void queue_task(const char *name) {
    task *t = require_memory(malloc(sizeof *t));
    *t = find_task(name);
    int index = atoi(read_field());
    require_condition(index >= 0 && index < database_count, "expected the INDEX of a database");
    database *d = databases[index];
    if (t->run == change_journal_mode || t->run == execute_text) {
        t->text = read_text();
    } else if (t->run == generate_load) {
        t->start_time = atoll(read_field());
        t->measurement_start = atoll(read_field());
        t->end_time = atoll(read_field());
        t->rate = atof(read_field());
        t->is_poisson = read_boolean();
        t->key_weights = get_key_weights(d->key_count, atof(read_field()));
    }
    pthread_mutex_lock(&d->mutex);
    STAILQ_INSERT_TAIL(&d->tasks, t, link);
    pthread_cond_signal(&d->has_task);
    pthread_mutex_unlock(&d->mutex);
}

static void write_samples(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    int64_t header[] = {read_clock(CLOCK_PROCESS_CPUTIME_ID), usage.ru_nvcsw + usage.ru_nivcsw};
    fwrite(header, sizeof header, 1, stdout);
    for (int index = 0; index < database_count; index++) {
        database *d = databases[index];
        d->is_observation_requested = d->is_observer;
        pthread_mutex_lock(&d->mutex);
        sample_list list = d->samples;
        d->samples = (sample_list){0};
        pthread_mutex_unlock(&d->mutex);
        fwrite(&list.count, sizeof list.count, 1, stdout);
        if (list.count > 0) {
            fwrite(list.values, sizeof(sample), list.count, stdout);
        }
        free(list.values);
    }
    require_condition(fflush(stdout) == 0, "cannot write to standard output");
}

static void print_log_message(void *unused, int code, const char *message) {
    if (code != SQLITE_SCHEMA) {
        fprintf(stderr, "fleet-host: %s\n", message);
    }
}

static void load_extension(const char *path) {
    sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0); // The statistics serialize all allocations.
    sqlite3_config(SQLITE_CONFIG_LOG, print_log_message, NULL);
    sqlite3 *loader;
    char *message = "cannot open a connection that loads extensions";
    bool is_loaded = sqlite3_open(":memory:", &loader) == SQLITE_OK &&
                     sqlite3_enable_load_extension(loader, true) == SQLITE_OK &&
                     sqlite3_load_extension(loader, path, NULL, &message) == SQLITE_OK;
    require_condition(is_loaded, message);
    sqlite3_close(loader);
}

int main(int argument_count, char **arguments) {
    off_t ledgers_size = lseek(LEDGER_DESCRIPTOR, 0, SEEK_END);
    require_condition(argument_count == 2 && ledgers_size > 0,
                      "expected the argument EXTENSION, and the ledgers as file descriptor 3");
    ledgers = mmap(NULL, ledgers_size, PROT_READ | PROT_WRITE, MAP_SHARED, LEDGER_DESCRIPTOR, 0);
    require_condition(ledgers != MAP_FAILED, "cannot map the ledgers");
    database_capacity = ledgers_size / sizeof(ledger);
    databases = require_memory(calloc(database_capacity, sizeof *databases));
    sem_init(&set_up_slots, false, SET_UP_CONCURRENCY);
    initialize_time();
    load_extension(arguments[1]);
    for (;;) {
        const char *command = read_field();
        if (strcmp(command, "add") == 0) {
            add_database();
        } else if (strcmp(command, "pool") == 0) {
            create_pool();
        } else if (strcmp(command, "collect") == 0) {
            write_samples();
        } else {
            queue_task(command);
        }
    }
}
