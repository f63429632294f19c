// The SQL functions by which the wrappers of node_iterator.h ask SQLite.
#include "node_iterator.h"

#include "caller.h"
#include "connector.h"
#include "failure.h"
#include "host.h"
#include "statement_kind.h"

// Each function finds its copy of SQLite by its return address.
#define FIND_SLOTS() picket_find_copy(__builtin_return_address(0))

static sqlite3 *get_connection(const abi_function *slots, void *context) {
    return ((sqlite3 * (*)(void *)) slots[SLOT_context_db_handle])(context);
}

static void set_result(const abi_function *slots, void *context, bool value) {
    ((void (*)(void *, int))slots[SLOT_result_int])(context, value);
}

// Reports whether sql writes before it begins a transaction. A later statement that cannot be
// prepared counts as a write, because it may depend on an earlier one, such as ATTACH.
static bool has_write(sqlite3 *connection, const abi_function *slots, const char *sql) {
    bool is_write = false;
    for (const char *first = sql; sql != NULL && *sql != '\0' && !is_write &&
                                  picket_classify_statement(sql) != STATEMENT_BEGIN;) {
        bool is_first = sql == first;
        void *statement = NULL;
        if (((int (*)(sqlite3 *, const char *, int, void **, const char **))slots[SLOT_prepare_v2])(
                connection, sql, -1, &statement, &sql) != ABI_OK) {
            return !is_first;
        }
        is_write = !((int (*)(void *))slots[SLOT_stmt_readonly])(statement);
        (void)((int (*)(void *))slots[SLOT_finalize])(statement);
    }
    return is_write;
}

static void answer_is_write(const abi_function *slots, void *context, void *sql,
                            bool needs_autocommit) {
    sqlite3 *connection = get_connection(slots, context);
    set_result(
        slots, context,
        (!needs_autocommit || ((int (*)(sqlite3 *))slots[SLOT_get_autocommit])(connection)) &&
            picket_has_writable_database(connection, slots) &&
            has_write(connection, slots, ((const char *(*)(void *))slots[SLOT_value_text])(sql)));
}

static void check_write(void *context, int argument_count, void **arguments) {
    answer_is_write(FIND_SLOTS(), context, arguments[0], false);
}

static void check_autocommit_write(void *context, int argument_count, void **arguments) {
    answer_is_write(FIND_SLOTS(), context, arguments[0], true);
}

// It visits every statement, so the wrappers call it only to confirm a refusal.
static void check_unfinished_write(void *context, int argument_count, void **arguments) {
    const abi_function *slots = FIND_SLOTS();
    set_result(
        slots, context,
        picket_has_pending_write(get_connection(slots, context), slots, picket_has_unread_row));
}

// The calling statement reads no database, and so keeps no lock. See retained_lock.c.
static void release_lock(void *context, int argument_count, void **arguments) {
    const abi_function *slots = FIND_SLOTS();
    picket_end_read_transactions(&(abi_routines){ABI_ROUTINES(LOAD_FIELD)},
                                 get_connection(slots, context));
}

void picket_add_node_functions(sqlite3 *connection, const abi_function *slots) {
    static const struct {
        const char *name;
        int argument_count;
        sql_function *function;
    } functions[] = {
        {"picket_is_write", 1, check_write},
        {"picket_is_autocommit_write", 1, check_autocommit_write},
        {"picket_has_unfinished_write", 0, check_unfinished_write},
        {"picket_release_lock", 0, release_lock},
    };
    for (size_t index = 0; index < COUNT(functions); index++) {
        // Within an ATTACH, this fails if the function exists already.
        ((create_function_routine *)slots[SLOT_create_function_v2])(
            connection, functions[index].name, functions[index].argument_count,
            ABI_UTF8 | ABI_DIRECTONLY, NULL, functions[index].function, NULL, NULL, NULL);
    }
}
