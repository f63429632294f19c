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

void sleep_until(int64_t deadline) {
    struct timespec time = {deadline / nanoseconds_per_second, deadline % nanoseconds_per_second};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) {
    }
}

static void add_sample(database *d, sample value) {
    if (d->sample_count == d->sample_capacity) {
        d->sample_capacity = d->sample_capacity == 0 ? 1024 : 2 * d->sample_capacity;
        d->samples = require_memory(realloc(d->samples, d->sample_capacity * sizeof value));
    }
    d->samples[d->sample_count++] = value;
}

// Returns the time to the next arrival, in mean periods.
static double draw_period_count(database *d, bool is_first) {
    if (settings.is_poisson) {
        return -log1p(-draw_fraction(d));
    }
    return is_first ? draw_fraction(d) : 1;
}

// Samples the transactions that start within the measurement. Latency counts from the scheduled
// start.
bool generate_load(database *d) {
    prctl(PR_SET_TIMERSLACK, 1); // The default would add up to 50 us to each latency.
    sleep_until(settings.load_start);
    double period_count = 0;
    for (int64_t now = read_clock(CLOCK_MONOTONIC); !d->has_failed;) {
        int64_t scheduled_start = now;
        if (d->rate > 0) {
            period_count += draw_period_count(d, period_count == 0);
            scheduled_start =
                settings.load_start + (int64_t)fmin(period_count / d->rate * nanoseconds_per_second,
                                                    settings.measurement_end);
        }
        int64_t start = scheduled_start > now ? scheduled_start : now;
        if (start >= settings.measurement_end) {
            return true;
        }
        if (start > now) {
            sleep_until(start);
        }
        if (!run_transaction(d)) {
            break;
        }
        now = read_clock(CLOCK_MONOTONIC);
        if (start >= settings.measurement_start) {
            add_sample(d, (sample){now - settings.measurement_start, now - scheduled_start});
        }
    }
    return false;
}
