#define _GNU_SOURCE
#include "shell.h"

#include <errno.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "caller.h"
#include "connector.h"
#include "register.h"

bool picket_is_shell(void) { return strcmp(program_invocation_short_name, "sqlite3") == 0; }

// SQLite calls no VFS, log or extension for a URI that it rejects, so the shell's message is the
// only evidence. A line stays in the buffer of a line-buffered stream after it has been written.
static char error_line[8192];

void picket_watch_shell_errors(void) { setvbuf(stderr, error_line, _IOLBF, sizeof error_line - 1); }

bool picket_take_failed_open(void) {
    flockfile(stderr);
    fflush(stderr);
    error_line[strcspn(error_line, "\n")] = '\0';
    const char *uri = strstr(error_line, "unable to open database \"file:");
    bool has_failed = uri != NULL && strstr(uri, "vfs=picket") != NULL;
    error_line[0] = '\0';
    funlockfile(stderr);
    return has_failed;
}

static bool is_commit(const char *sql) {
    return sql != NULL && strncmp(sql, "COMMIT", strlen("COMMIT")) == 0;
}

static bool is_running_commit(sqlite3 *connection, const abi_function *slots) {
    void *statement = NULL;
    while ((statement =
                ((void *(*)(sqlite3 *, void *))slots[SLOT_next_stmt])(connection, statement))) {
        if (is_commit(((const char *(*)(void *))slots[SLOT_sql])(statement)) &&
            ((int (*)(void *))slots[SLOT_stmt_busy])(statement)) {
            return true;
        }
    }
    return false;
}

// .import and .clone ignore the result of their COMMIT, so only an exit can stop a script. They
// run it with sqlite3_exec, which the shell does not use for the statements of its input.
static void exit_if_in_command(sqlite3 *connection, const abi_function *slots, const char *cause) {
    if (picket_find_caller(slots[SLOT_exec]) != NULL && picket_has_database(connection, slots)) {
        fprintf(stderr, "Error: picket: the commit of the command has failed: %s\n", cause);
        exit(EXIT_FAILURE);
    }
}

// The connection of the last rollback, until it begins another transaction.
static sqlite3 *_Atomic rolled_back_connection;

static void handle_rollback(void *connection) {
    const abi_function *slots = picket_find_copy(__builtin_return_address(0));
    rolled_back_connection = connection;
    if (is_running_commit(connection, slots)) {
        char *cause = picket_copy_last_error();
        exit_if_in_command(connection, slots, cause);
        free(cause);
    }
}

// A COMMIT also fails, without a rollback, if it leaves its transaction open or has none.
static void handle_statement_end(void *connection, const char *sql, uint64_t nanoseconds) {
    const abi_function *slots = picket_find_copy(__builtin_return_address(0));
    bool is_in_transaction = !((int (*)(sqlite3 *))slots[SLOT_get_autocommit])(connection);
    if (connection == rolled_back_connection && is_in_transaction) {
        rolled_back_connection = NULL;
    }
    // Later writes would join the open transaction, which the exit of the shell rolls back.
    if (is_commit(sql) && is_in_transaction && picket_has_writable_database(connection, slots)) {
        exit_if_in_command(connection, slots,
                           "the database is locked, or a foreign key is violated");
    } else if (is_commit(sql) && connection == rolled_back_connection) {
        exit_if_in_command(connection, slots, "an earlier error has rolled back its transaction");
    }
}

void picket_watch_shell_commits(sqlite3 *connection, const abi_function *slots) {
    ((void *(*)(sqlite3 *, void (*)(void *), void *))slots[SLOT_rollback_hook])(
        connection, handle_rollback, connection);
    // Unlike sqlite3_trace_v2, this keeps the callback of .trace. SQLite can be built without it.
    if (slots[SLOT_profile] != NULL) {
        ((void *(*)(sqlite3 *, void (*)(void *, const char *, uint64_t),
                    void *))slots[SLOT_profile])(connection, handle_statement_end, connection);
    }
}
