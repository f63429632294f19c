// Commits 300 rows while a signal handler without SA_ONSTACK uses much stack, and one more from an
// exit handler. It never closes the database. Usage: host EXTENSION_PATH
#include <signal.h>
#include <sqlite3.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>

static sqlite3 *connection;

static void check_result(int code) {
    if (code != SQLITE_OK) {
        fprintf(stderr, "result code %d: %s\n", code, sqlite3_errmsg(connection));
        _exit(1);
    }
}

static void insert_row(void) {
    check_result(sqlite3_exec(connection, "INSERT INTO item VALUES (randomblob(50000))", 0, 0, 0));
}

static void overwrite_stack(int number) {
    volatile char buffer[12 << 10];
    for (size_t index = 0; index < sizeof buffer; index += 8) {
        buffer[index] = number;
    }
}

int main(int argument_count, char **arguments) {
    atexit(insert_row);
    check_result(sqlite3_open(":memory:", &connection));
    check_result(sqlite3_enable_load_extension(connection, 1));
    check_result(sqlite3_load_extension(connection, arguments[1], NULL, NULL));
    check_result(sqlite3_close(connection));

    sigaction(SIGALRM, &(struct sigaction){.sa_handler = overwrite_stack}, NULL);
    check_result(
        sqlite3_open_v2("host", &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, "picket"));
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 500}, {0, 500}}, NULL);
    check_result(sqlite3_exec(connection, "CREATE TABLE item(value)", 0, 0, 0));
    for (int index = 0; index < 300; index++) {
        insert_row();
    }
    return 0;
}
