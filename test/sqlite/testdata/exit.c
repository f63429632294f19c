// Calls exit from a signal handler while it commits. Usage: exit EXTENSION_PATH
#include <signal.h>
#include <sqlite3.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { TIMEOUT_SECONDS = 30 };

static void exit_process(int number) {
    alarm(TIMEOUT_SECONDS);
    exit(0);
}

int main(int argument_count, char **arguments) {
    sqlite3 *connection;
    timer_t timer;
    signal(SIGTERM, exit_process);
    if (sqlite3_open(":memory:", &connection) || sqlite3_enable_load_extension(connection, 1) ||
        sqlite3_load_extension(connection, arguments[1], NULL, NULL) ||
        sqlite3_open_v2("exit", &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE,
                        "picket") ||
        sqlite3_exec(connection, "CREATE TABLE item AS SELECT 1", 0, 0, 0) ||
        timer_create(CLOCK_MONOTONIC,
                     &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGTERM},
                     &timer) ||
        timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 20000000}, NULL)) {
        return 1;
    }
    while (sqlite3_exec(connection, "INSERT INTO item VALUES (2)", 0, 0, 0) == SQLITE_OK) {
    }
    return 1;
}
