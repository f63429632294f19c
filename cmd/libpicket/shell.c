#define _GNU_SOURCE
#include "shell.h"

#include <errno.h>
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

static bool is_running_commit(sqlite3 *connection, const abi_function *slots) {
    void *statement = NULL;
    while ((statement =
                ((void *(*)(sqlite3 *, void *))slots[SLOT_next_stmt])(connection, statement))) {
        const char *sql = ((const char *(*)(void *))slots[SLOT_sql])(statement);
        if (sql != NULL && strncmp(sql, "COMMIT", strlen("COMMIT")) == 0 &&
            ((int (*)(void *))slots[SLOT_stmt_busy])(statement)) {
            return true;
        }
    }
    return false;
}

// .import and .clone ignore the result of their COMMIT, so only an exit can stop a script. They
// run it with sqlite3_exec, which the shell does not use for the statements of its input.
static void handle_rollback(void *connection) {
    const abi_function *slots = picket_find_copy(__builtin_return_address(0));
    if (is_running_commit(connection, slots) && picket_find_caller(slots[SLOT_exec]) != NULL &&
        picket_has_database(connection, slots)) {
        fprintf(stderr, "Error: picket: the commit of the command has failed: %s\n",
                picket_copy_last_error());
        exit(EXIT_FAILURE);
    }
}

void picket_watch_shell_commits(sqlite3 *connection, const abi_function *slots) {
    ((void *(*)(sqlite3 *, void (*)(void *), void *))slots[SLOT_rollback_hook])(
        connection, handle_rollback, connection);
}
