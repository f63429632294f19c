// Reads steps from standard input, and runs each on all databases:
//
//   fill
//   configure JOURNAL_MODE KEY_SKEW IS_POISSON RATE...   with one rate for each database
//   load UNIX_START WARMUP DURATION                      in nanoseconds
//   verify
//
// After each step it writes a reply and its samples to standard output, in the machine's byte
// order.
#include <inttypes.h>
#include <math.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>

#include "host.h"

enum { FIRST_URI_ARGUMENT = 10, SET_UP_CONCURRENCY = 16 };

typedef struct {
    int64_t failed_count, verified_count, cpu_time, context_switch_count, sample_count;
} reply;

host_settings settings;

static database *databases;
static int database_count;
static bool (*current_step)(database *);
static pthread_barrier_t step_barrier; // At the start and at the end of each step.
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

// A thread lasts for all steps, because its first call into Go is slow, the more so among many.
static void *run_thread(void *argument) {
    database *d = argument;
    for (;;) {
        pthread_barrier_wait(&step_barrier);
        bool needs_slot = current_step != generate_load;
        while (needs_slot && sem_wait(&set_up_slots) != 0) {
        }
        d->has_failed |= !current_step(d);
        if (needs_slot) {
            sem_post(&set_up_slots);
        }
        pthread_barrier_wait(&step_barrier);
    }
    return NULL;
}

static void start_threads(void) {
    pthread_barrier_init(&step_barrier, NULL, database_count + 1);
    sem_init(&set_up_slots, false, SET_UP_CONCURRENCY);
    for (database *d = databases; d < databases + database_count; d++) {
        pthread_t thread;
        require_condition(pthread_create(&thread, NULL, run_thread, d) == 0,
                          "cannot create a thread");
    }
}

// Adds the resource usage of the process at time, multiplied by sign, to result.
static void add_usage(reply *result, int64_t time, int sign) {
    sleep_until(time);
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    result->cpu_time += sign * read_clock(CLOCK_PROCESS_CPUTIME_ID);
    result->context_switch_count += sign * (usage.ru_nvcsw + usage.ru_nivcsw);
}

static void write_reply(reply result) {
    for (database *d = databases; d < databases + database_count; d++) {
        result.failed_count += d->has_failed;
        result.verified_count += d->is_verified;
        result.sample_count += d->sample_count;
    }
    fwrite(&result, sizeof result, 1, stdout);
    for (database *d = databases; d < databases + database_count; d++) {
        if (d->sample_count > 0) {
            fwrite(d->samples, sizeof(sample), d->sample_count, stdout);
        }
        d->sample_count = 0;
    }
    require_condition(fflush(stdout) == 0, "cannot write to standard output");
}

static void run_step(bool (*step)(database *)) {
    current_step = step;
    pthread_barrier_wait(&step_barrier);
    reply result = {0};
    if (step == generate_load) {
        add_usage(&result, settings.measurement_start, -1);
        add_usage(&result, settings.measurement_end, 1);
    }
    pthread_barrier_wait(&step_barrier);
    write_reply(result);
}

static void read_configuration(void) {
    double key_skew, weight = 0;
    char is_poisson[WORD_CAPACITY];
    require_condition(scanf("%15s %lf %15s", settings.journal_mode, &key_skew, is_poisson) == 3,
                      "expected JOURNAL_MODE KEY_SKEW IS_POISSON");
    settings.is_poisson = strcmp(is_poisson, "true") == 0;
    for (int index = 0; index < database_count; index++) {
        require_condition(scanf("%lf", &databases[index].rate) == 1,
                          "expected a RATE for each database");
    }
    free(settings.key_weights);
    settings.key_weights =
        key_skew > 0 ? require_memory(calloc(settings.key_count, sizeof(double))) : NULL;
    for (int rank = 0; key_skew > 0 && rank < settings.key_count; rank++) {
        weight += pow(rank + 1, -key_skew);
        settings.key_weights[rank] = weight;
    }
}

static void read_times(void) {
    int64_t start, warmup, duration;
    require_condition(scanf("%" SCNd64 "%" SCNd64 "%" SCNd64, &start, &warmup, &duration) == 3,
                      "expected UNIX_START WARMUP DURATION");
    settings.load_start = start - read_clock(CLOCK_REALTIME) + read_clock(CLOCK_MONOTONIC);
    settings.measurement_start = settings.load_start + warmup;
    settings.measurement_end = settings.measurement_start + duration;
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
    require_condition(argument_count > FIRST_URI_ARGUMENT,
                      "expected EXTENSION SEED KEY_COUNT REOPENS CONNECTION_SCRIPT FILL_SCRIPT "
                      "EVICTION_SCRIPT TRANSACTION_SCRIPT TOTALS_QUERY URI...");
    load_extension(arguments[1]);
    settings = (host_settings){
        .key_count = atoi(arguments[3]),
        .reopens = strcmp(arguments[4], "true") == 0,
        .connection_script = arguments[5],
        .fill_script = arguments[6],
        .eviction_script = arguments[7],
        .transaction_script = arguments[8],
        .totals_query = arguments[9],
    };
    require_condition(settings.key_count > 0, "expected a positive KEY_COUNT");
    database_count = argument_count - FIRST_URI_ARGUMENT;
    databases =
        require_memory(aligned_alloc(_Alignof(database), database_count * sizeof *databases));
    for (int index = 0; index < database_count; index++) {
        databases[index] =
            (database){.uri = arguments[FIRST_URI_ARGUMENT + index],
                       .random_state = (strtoull(arguments[2], NULL, 10) << 24) + index};
    }
    start_threads();
    for (char step[WORD_CAPACITY]; scanf("%15s", step) == 1;) {
        if (strcmp(step, "fill") == 0) {
            run_step(fill_database);
        } else if (strcmp(step, "configure") == 0) {
            read_configuration();
            run_step(set_journal_mode);
        } else if (strcmp(step, "load") == 0) {
            read_times();
            run_step(generate_load);
        } else {
            require_condition(strcmp(step, "verify") == 0,
                              "expected fill, configure, load or verify");
            run_step(verify_database);
        }
    }
    return 0;
}
