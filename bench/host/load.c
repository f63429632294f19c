// The schedule of one database's transactions, and their latencies.
#include <errno.h>
#include <math.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <time.h>

#include "host.h"

static const int64_t nanoseconds_per_second = 1000000000;

int64_t read_clock(int clock_id) {
    struct timespec now;
    clock_gettime(clock_id, &now);
    return now.tv_sec * nanoseconds_per_second + now.tv_nsec;
}

static int64_t monotonic_epoch;

void initialize_time(void) {
    monotonic_epoch = read_clock(CLOCK_REALTIME) - read_clock(CLOCK_MONOTONIC);
}

// Returns a Unix time that ignores later steps of the system's clock.
int64_t read_time(void) { return monotonic_epoch + read_clock(CLOCK_MONOTONIC); }

static void sleep_until(int64_t deadline) {
    deadline -= monotonic_epoch;
    struct timespec time = {deadline / nanoseconds_per_second, deadline % nanoseconds_per_second};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) {
    }
}

static void add_sample(database *d, sample value) {
    pthread_mutex_lock(&d->mutex);
    sample_list *list = &d->samples;
    if (list->count == list->capacity) {
        list->capacity = list->capacity == 0 ? 128 : 2 * list->capacity;
        list->values = require_memory(realloc(list->values, list->capacity * sizeof value));
    }
    list->values[list->count++] = value;
    pthread_mutex_unlock(&d->mutex);
}

void record_failure(database *d) {
    d->is_usable = false;
    d->ledger->error_count++;
    add_sample(d, (sample){read_time(), FAILURE_LATENCY, 0});
}

// Returns the time to the next arrival, in mean periods.
static double draw_period_count(uint64_t *random_state, const task *t, bool is_first) {
    if (t->is_poisson) {
        return -log1p(-draw_fraction(random_state));
    }
    return is_first ? draw_fraction(random_state) : 1;
}

// Returns the first arrival that no connection has taken, in mean periods from the start.
static double take_arrival(database *d, const task *t, double previous_arrival) {
    connection_pool *pool = d->pool;
    if (pool == NULL) {
        return previous_arrival + draw_period_count(&d->random_state, t, previous_arrival == 0);
    }
    pthread_mutex_lock(&pool->mutex);
    bool is_first = pool->start_time != t->start_time;
    double arrival =
        (is_first ? 0 : pool->period_count) + draw_period_count(&pool->random_state, t, is_first);
    pool->start_time = t->start_time;
    pool->period_count = arrival;
    pthread_mutex_unlock(&pool->mutex);
    return arrival;
}

// Samples the transactions that start within the measurement. Latency counts from the scheduled
// start, and the schedule from the later of start_time and the first open.
bool generate_load(database *d, const task *t) {
    const int64_t retry_delay = nanoseconds_per_second / 5;
    prctl(PR_SET_TIMERSLACK, 1); // The default would add up to 50 us to each latency.
    sleep_until(t->start_time);
    double period_count = 0;
    ledger *l = d->ledger;
    for (int64_t now = read_time(); now < t->end_time && !l->has_mismatch;) {
        if (!d->is_usable) {
            sleep_until(now + retry_delay);
            if (!open_database(d, t)) {
                record_failure(d);
            }
            now = read_time();
            continue;
        }
        int64_t scheduled_start = now;
        if (t->rate > 0) {
            period_count = take_arrival(d, t, period_count);
            scheduled_start = (l->open_time > t->start_time ? l->open_time : t->start_time) +
                              (int64_t)fmin(period_count / t->rate * nanoseconds_per_second,
                                            t->end_time - t->start_time);
            // The time to the first commit must not include the wait for an arrival.
            if (l->first_commit_time == 0 && l->open_time > t->start_time) {
                scheduled_start = now;
            }
        }
        int64_t start = scheduled_start > now ? scheduled_start : now;
        if (start >= t->end_time) {
            break;
        }
        if (start > now) {
            sleep_until(start);
        }
        bool is_committed = run_transaction(d, t);
        now = read_time();
        if (!is_committed) {
            record_failure(d);
            continue;
        }
        if (l->first_commit_time == 0) {
            l->first_commit_time = now;
        }
        if (start >= t->measurement_start) {
            add_sample(d, (sample){now, now - scheduled_start, now - start});
        }
        if (d->is_observation_requested) {
            observe_process(d);
        }
    }
    if (d->is_observer && d->is_usable) {
        observe_process(d);
    }
    // The verification can decide only one unknown outcome.
    if (d->pool != NULL && l->error_count > 0) {
        (void)open_database(d, t);
    }
    return true;
}
