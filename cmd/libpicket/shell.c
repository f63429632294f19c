#define _GNU_SOURCE
#include "shell.h"

#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/queue.h>
#include <unistd.h>

#include "caller.h"
#include "connector.h"
#include "failure.h"
#include "register.h"

static _Atomic bool is_shell;

bool picket_is_shell(void) { return is_shell; }

// SQLite calls no VFS, log or extension for a URI that it rejects, so the shell's message is the
// only evidence. A line stays in the buffer of a line-buffered stream after it has been written.
static char error_line[8192];

// A read has failed, and error_line will show whether the shell has reported that.
static bool has_unchecked_failure;

// The shell's private functions that run a dot-command, and the input that contains it.
static abi_function command_function, input_function;

// It is empty unless a statement has loaded the extension, and those two are still unknown.
static call_stack load_stack;

static bool is_on_load_stack(abi_function function) {
    for (int index = 0; index < load_stack.count; index++) {
        if (load_stack.functions[index] == function) {
            return true;
        }
    }
    return false;
}

// The stacks of that statement and of a dot-command part in the function that reads the input. If
// they part in main, whose caller is in the C library, one of them was an argument.
void picket_find_shell_functions(void) {
    call_stack stack = load_stack.count > 0 ? picket_get_call_stack() : load_stack;
    int index = 1;
    while (index < stack.count && !is_on_load_stack(stack.functions[index])) {
        index++;
    }
    if (index + 1 < stack.count &&
        picket_is_same_object(stack.functions[index], stack.functions[index + 1])) {
        command_function = stack.functions[index - 1];
        input_function = stack.functions[index];
        load_stack.count = 0;
    }
}

static int find_shell_function(void *is_found, int column_count, char **values, char **names) {
    *(bool *)is_found |= values != NULL && strcmp(values[0], "shell_add_schema") == 0;
    return ABI_OK;
}

// The shell defines this function on each of its connections, for .schema. Preparing a call of it
// would write an error to the log of every other host.
static bool has_shell_function(sqlite3 *loader, const abi_routines *sqlite) {
    bool is_found = false;
    int code = sqlite->exec(loader, "PRAGMA function_list", find_shell_function, &is_found, NULL);
    // .progress can fail that query. It stops a call only after its name is resolved.
    if (code != ABI_OK) {
        code = sqlite->exec(loader, "SELECT shell_add_schema(0,0,0)", NULL, NULL, NULL);
        is_found |= code == ABI_OK || code == ABI_INTERRUPT;
    }
    return is_found;
}

// From SQLITE_LIMIT_LENGTH to SQLITE_LIMIT_FUNCTION_ARG.
enum { STATEMENT_LIMIT_COUNT = 7 };

// A low .limit would fail both queries of has_shell_function, so they run without limits.
bool picket_detect_shell(sqlite3 *loader, const abi_function *slots) {
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    int (*set_limit)(sqlite3 *, int, int) = (int (*)(sqlite3 *, int, int))slots[SLOT_limit];
    int previous_limits[STATEMENT_LIMIT_COUNT];
    for (int category = 0; category < STATEMENT_LIMIT_COUNT; category++) {
        previous_limits[category] = set_limit(loader, category, INT_MAX);
    }
    bool is_found = has_shell_function(loader, &sqlite);
    for (int category = 0; category < STATEMENT_LIMIT_COUNT; category++) {
        set_limit(loader, category, previous_limits[category]);
    }
    if (is_found && !is_shell) {
        is_shell = true;
        setvbuf(stderr, error_line, _IOLBF, sizeof error_line - 1);
        if (picket_find_caller(slots[SLOT_step]) != NULL) {
            load_stack = picket_get_call_stack();
        } else {
            command_function = picket_find_calling_function(slots[SLOT_load_extension]); // .load
            input_function = picket_find_calling_function(command_function);
        }
    }
    return is_found;
}

bool picket_take_failed_open(void) {
    flockfile(stderr);
    fflush(stderr);
    has_unchecked_failure &= error_line[0] == '\0';
    error_line[strcspn(error_line, "\n")] = '\0';
    const char *uri = strstr(error_line, "unable to open database \"file:");
    bool has_failed = uri != NULL && strstr(uri, "vfs=picket") != NULL;
    error_line[0] = '\0';
    funlockfile(stderr);
    return has_failed;
}

static bool has_prefix(const char *sql, const char *prefix) {
    return sql != NULL && strncmp(sql, prefix, strlen(prefix)) == 0;
}

static bool is_commit(const char *sql) { return has_prefix(sql, "COMMIT"); }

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

static bool has_reported_failure;

// .import and .clone ignore the result of their COMMIT, so only an exit can stop a script. They
// run it with sqlite3_exec, which the shell does not use for the statements of its input.
static void exit_if_in_command(sqlite3 *connection, const abi_function *slots, const char *cause) {
    if (picket_find_caller(slots[SLOT_exec]) != NULL && picket_has_database(connection, slots)) {
        fprintf(stderr, "Error: picket: the commit of the command has failed: %s\n", cause);
        has_reported_failure = true;
        exit(EXIT_FAILURE);
    }
}

static void exit_for_failed_read(void) {
    char *cause = picket_copy_last_error();
    fprintf(stderr, "Error: picket: a read has failed, so the output may be incomplete: %s\n",
            cause);
    free(cause);
    has_reported_failure = true;
    exit(EXIT_FAILURE);
}

// .dump and .clone ignore failed reads, and can leave a partial schema for later commands. Each
// runs between these statements.
static void exit_if_copy_has_failed(const abi_function *slots, const char *sql) {
    static unsigned long start_count;
    static bool is_started;
    if (has_prefix(sql, "SAVEPOINT dump;") || has_prefix(sql, "PRAGMA writable_schema=ON;")) {
        start_count = picket_failure_count;
        is_started = picket_find_caller(slots[SLOT_exec]) != NULL;
    } else if (is_started && (has_prefix(sql, "RELEASE dump;") ||
                              has_prefix(sql, "PRAGMA writable_schema=OFF;"))) {
        is_started = false;
        if (picket_failure_count != start_count) {
            exit_for_failed_read();
        }
    }
}

// Many other dot-commands take a failed read for the end of their rows. After a failed statement
// of its input, the shell exits with a failure by itself.
static void check_reads_at_exit(int status, void *unused) {
    if (status == EXIT_SUCCESS && picket_failure_count != 0 && !has_reported_failure) {
        exit_for_failed_read();
    }
}

static bool has_bail_option(void) {
    FILE *arguments = fopen("/proc/self/cmdline", "re");
    char *argument = NULL;
    size_t capacity = 0;
    bool is_found = false;
    while (arguments != NULL && !is_found && getdelim(&argument, &capacity, '\0', arguments) > 0) {
        is_found = strcmp(argument, "-bail") == 0 || strcmp(argument, "--bail") == 0;
    }
    if (arguments != NULL) {
        fclose(arguments);
    }
    free(argument);
    return is_found;
}

// The shell prints the error of a statement before it prepares the next one, and then obeys .bail,
// whose setting is private. So a failure without a message is one that a dot-command has ignored.
static void exit_if_read_failure_is_ignored(const abi_function *slots) {
    if (has_unchecked_failure && picket_find_caller(slots[SLOT_step]) == NULL) {
        has_unchecked_failure = false;
        fflush(stderr);
        if (error_line[0] == '\0' && !isatty(STDIN_FILENO)) {
            exit_for_failed_read();
        }
    }
}

// It outlives its connection, for check_transactions_at_exit. The shell has one thread.
typedef struct connection_record {
    sqlite3 *connection; // It is NULL after the close.
    const abi_function *slots;
    bool is_rolled_back; // Until the next transaction begins.
    bool is_in_transaction;
    bool is_begun_by_input; // The transaction is known to be from a statement, not a dot-command.
    bool has_uncommitted_write;
    SLIST_ENTRY(connection_record) link;
} connection_record;

static SLIST_HEAD(, connection_record) records;

static bool is_in_transaction(const connection_record *record) {
    return !((int (*)(sqlite3 *))record->slots[SLOT_get_autocommit])(record->connection);
}

// .trace and .auth together can disable the callbacks that see a transaction begin and write.
static void record_unseen_transaction(connection_record *record) {
    if (record->connection != NULL && !record->is_in_transaction && is_in_transaction(record)) {
        record->is_begun_by_input = false;
        record->has_uncommitted_write =
            picket_has_writable_database(record->connection, record->slots);
    }
}

// .import and .clone have their own transactions, and their own reports.
static bool is_in_command_without_transaction(void) {
    connection_record *record;
    SLIST_FOREACH(record, &records, link) {
        if (record->connection != NULL && record->is_in_transaction && !record->is_begun_by_input) {
            return false;
        }
    }
    return picket_is_innermost(command_function, input_function);
}

// Only an exit keeps a dot-command from printing what it derives from the rows before the failure.
static void handle_failed_read(void) {
    if (!has_reported_failure && (has_bail_option() || is_in_command_without_transaction())) {
        exit_for_failed_read();
    }
    (void)picket_take_failed_open(); // It clears error_line.
    has_unchecked_failure = true;
}

static void record_close(void *record) { ((connection_record *)record)->connection = NULL; }

// The close of a connection, or the exit itself, rolls back its transaction without a message.
static void check_transactions_at_exit(int status, void *unused) {
    connection_record *record;
    SLIST_FOREACH(record, &records, link) {
        record_unseen_transaction(record);
        if (record->has_uncommitted_write && !record->is_begun_by_input && !has_reported_failure) {
            fputs("Error: picket: writes are not stored, because they have joined an earlier "
                  "transaction that was never committed, such as that of a blocked .import\n",
                  stderr);
            // glibc continues with the remaining handlers, which release the leases.
            exit(status == EXIT_SUCCESS ? EXIT_FAILURE : status);
        }
    }
}

static void set_profile_callback(connection_record *record);

static void handle_rollback(void *argument) {
    connection_record *record = argument;
    record->is_rolled_back = true;
    if (picket_find_caller(record->slots[SLOT_step]) == NULL) { // The connection is closing.
        record_unseen_transaction(record);
    } else {
        set_profile_callback(record);
    }
    if (is_running_commit(record->connection, record->slots)) {
        char *cause = picket_copy_last_error();
        exit_if_in_command(record->connection, record->slots, cause);
        free(cause);
    }
}

// A COMMIT also fails, without a rollback, if it leaves its transaction open or has none.
static void handle_statement_end(void *argument, const char *sql, uint64_t nanoseconds) {
    connection_record *record = argument;
    sqlite3 *connection = record->connection;
    const abi_function *slots = record->slots;
    exit_if_copy_has_failed(slots, sql);
    bool is_open = is_in_transaction(record);
    if (is_open && !record->is_in_transaction) {
        record->is_begun_by_input = picket_find_caller(slots[SLOT_exec]) == NULL;
    }
    record->is_in_transaction = is_open;
    record->is_rolled_back &= !is_open;
    // Later writes would join the open transaction, which the exit of the shell rolls back.
    if (is_commit(sql) && is_open && picket_has_writable_database(connection, slots)) {
        exit_if_in_command(connection, slots,
                           "the database is locked, or a foreign key is violated");
    } else if (is_commit(sql) && record->is_rolled_back) {
        exit_if_in_command(connection, slots, "an earlier error has rolled back its transaction");
    }
    record->has_uncommitted_write = is_open && picket_has_uncommitted_write(connection, slots);
}

// Unlike sqlite3_trace_v2, this keeps the callback of .trace. SQLite can be built without it.
static void set_profile_callback(connection_record *record) {
    if (record->slots[SLOT_profile] != NULL) {
        ((void *(*)(sqlite3 *, void (*)(void *, const char *, uint64_t),
                    void *))record->slots[SLOT_profile])(record->connection, handle_statement_end,
                                                         record);
    }
}

// .trace disables the profile callback, so these two set it again. .auth replaces the authorizer,
// and a WITHOUT ROWID table calls no update hook.
static int authorize_action(void *record, int action, const char *first, const char *second,
                            const char *schema, const char *trigger) {
    exit_if_read_failure_is_ignored(((connection_record *)record)->slots);
    set_profile_callback(record);
    return ABI_OK;
}

static void handle_update(void *record, int action, const char *schema, const char *table,
                          abi_int64 row_id) {
    set_profile_callback(record);
}

void picket_watch_shell_commits(sqlite3 *connection, const abi_function *slots) {
    void *(*set_rollback_hook)(sqlite3 *, void (*)(void *), void *) =
        (void *(*)(sqlite3 *, void (*)(void *), void *))slots[SLOT_rollback_hook];
    // The shell sets no such hook, so an earlier argument is the record of this connection.
    connection_record *record = set_rollback_hook(connection, NULL, NULL);
    if (record == NULL) {
        record = malloc(sizeof *record);
        if (record == NULL ||
            (SLIST_EMPTY(&records) && (on_exit(check_reads_at_exit, NULL) != 0 ||
                                       on_exit(check_transactions_at_exit, NULL) != 0))) {
            fputs("Error: picket: out of memory\n", stderr);
            exit(EXIT_FAILURE);
        }
        picket_notify_read_failure = handle_failed_read;
        *record = (connection_record){.connection = connection, .slots = slots};
        record->is_in_transaction = is_in_transaction(record);
        SLIST_INSERT_HEAD(&records, record, link);
        // Without a callback, this only registers a destructor.
        ((int (*)(sqlite3 *, void *, void *, void (*)(void *)))slots[SLOT_autovacuum_pages])(
            connection, NULL, record, record_close);
        if (slots[SLOT_set_authorizer] != NULL) {
            ((int (*)(sqlite3 *, typeof(authorize_action) *, void *))slots[SLOT_set_authorizer])(
                connection, authorize_action, record);
        }
        ((void *(*)(sqlite3 *, typeof(handle_update) *, void *))slots[SLOT_update_hook])(
            connection, handle_update, record);
    }
    set_rollback_hook(connection, handle_rollback, record);
    set_profile_callback(record);
}
