// Calls exit from a signal handler while it opens and closes a database. With a delay of 0, the
// signal arrives at the end of the runtime's start.
// Usage: exit_during_open EXTENSION_PATH NAME DELAY_MICROSECONDS
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <sqlite3.h>
#include <stdbool.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { TIMEOUT_SECONDS = 30 };

static bool interrupts_start;

// The start ends by installing an action for SIGSEGV.
int sigaction(int number, const struct sigaction *action, struct sigaction *previous) {
    if (interrupts_start && number == SIGSEGV && action != NULL && gettid() == getpid()) {
        sleep(1); // The runtime creates further threads.
        raise(SIGTERM);
    }
    return ((typeof(&sigaction))dlsym(RTLD_NEXT, "sigaction"))(number, action, previous);
}

static void exit_process(int number) {
    alarm(TIMEOUT_SECONDS);
    exit(0);
}

int main(int argument_count, char **arguments) {
    sqlite3 *connection;
    timer_t timer;
    struct itimerspec delay = {.it_value.tv_nsec = 1000 * strtol(arguments[3], NULL, 10)};
    signal(SIGTERM, exit_process);
    if (sqlite3_open(":memory:", &connection) || sqlite3_enable_load_extension(connection, 1) ||
        sqlite3_load_extension(connection, arguments[1], NULL, NULL) ||
        timer_create(CLOCK_MONOTONIC,
                     &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGTERM},
                     &timer) ||
        timer_settime(timer, 0, &delay, NULL)) {
        return 1;
    }
    interrupts_start = delay.it_value.tv_nsec == 0;
    while (sqlite3_open_v2(arguments[2], &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE,
                           "picket") == SQLITE_OK &&
           sqlite3_close(connection) == SQLITE_OK) {
    }
    return 1;
}
