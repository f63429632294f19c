// In PHP 8.2, PDOStatement::fetchAll() takes a failed step for the end of the rows. It only records
// the error, so this throws it when the method returns. PHP calls zend_execute_internal, its hook
// for extensions, in place of each built-in method.
#define _GNU_SOURCE
#include "php.h"

#include <pthread.h>
#include <stdint.h>
#include <string.h>

#include "caller.h"
#include "connector.h"
#include "failure.h"
#include "host.h"

// These have the layout of PHP 8.
typedef struct {
    void *pointer;
    uint32_t type_info, unused;
} php_value; // zval

typedef struct {
    uint64_t unused[2], length;
    char text[];
} php_string; // zend_string

typedef struct {
    uint64_t unused;
    php_string *name;
} php_function; // The start of zend_function.

typedef struct {
    void *unused[3];
    php_function *function;
    php_value this_value;
} php_frame; // The start of zend_execute_data.

enum { TYPE_STRING = 6, TYPE_ARRAY = 7, TYPE_OBJECT = 8 };
enum { TYPE_INFO_OBJECT = 0x308 };                                           // IS_OBJECT_EX
enum { SQL_STATE_INDEX, DRIVER_CODE_INDEX, MESSAGE_INDEX, ERROR_INFO_SIZE }; // Of errorInfo().

typedef void internal_executor(php_frame *frame, php_value *result);

static internal_executor *next_executor;

// Its value is the connection with a Picket database whose statement the thread's fetchAll has run
// to its end. That statement keeps it open until the method returns.
static pthread_key_t fetching_key;
static const abi_function *_Atomic fetching_slots; // PHP has one copy of SQLite.

static bool has_type(const php_value *value, unsigned char type) {
    return value != NULL && (unsigned char)value->type_info == type;
}

static void set_property(void *class, void *object, const char *name, php_value *value) {
    CALL_HOST(void, "zend_update_property", (void *, void *, const char *, size_t, php_value *))
    (class, object, name, strlen(name), value);
}

// error_info is the result of errorInfo(), which has a message only after an error of the driver.
static void throw_recorded_error(php_value *error_info) {
    php_value *items[ERROR_INFO_SIZE];
    for (int index = 0; index < ERROR_INFO_SIZE; index++) {
        items[index] = CALL_HOST(php_value *, "zend_hash_index_find",
                                 (void *, uint64_t))(error_info->pointer, index);
    }
    if (!has_type(items[SQL_STATE_INDEX], TYPE_STRING) ||
        !has_type(items[MESSAGE_INDEX], TYPE_STRING)) {
        return;
    }
    void *class = CALL_HOST(void *, "php_pdo_get_exception", (void))();
    void *exception =
        CALL_HOST(void *, "zend_throw_exception_ex", (void *, int64_t, const char *, ...))(
            class, 0, "SQLSTATE[%s]: General error: %d %s",
            ((php_string *)items[SQL_STATE_INDEX]->pointer)->text,
            (int)(intptr_t)items[DRIVER_CODE_INDEX]->pointer,
            ((php_string *)items[MESSAGE_INDEX]->pointer)->text);
    set_property(class, exception, "code", items[SQL_STATE_INDEX]);
    set_property(class, exception, "errorInfo", error_info);
}

// PHP calls no method while an exception is pending, as in the versions that throw it themselves.
static void check_statement(void *class, void *statement) {
    static const char name[] = "errorinfo";
    php_value error_info = {0};
    CALL_HOST(void *, "zend_call_method",
              (void *, void *, void *, const char *, size_t, php_value *, uint32_t, void *, void *))
    (statement, class, NULL, name, strlen(name), &error_info, 0, NULL, NULL);
    if (has_type(&error_info, TYPE_ARRAY)) {
        throw_recorded_error(&error_info);
    }
    CALL_HOST(void, "zval_ptr_dtor", (php_value *))(&error_info);
}

// The class comes first, because the function name of zend_pass_function is an invalid pointer.
static bool is_in_statement_method(const char *method_name) {
    return strcmp(CALL_HOST(const char *, "get_active_class_name", (const char **))(NULL),
                  "PDOStatement") == 0 &&
           strcmp(CALL_HOST(const char *, "get_active_function_name", (void))(), method_name) == 0;
}

static bool is_in_fetch_all(void) { return is_in_statement_method("fetchAll"); }

// Every call of a built-in function passes this.
static bool is_fetch_all(const php_frame *frame) {
    return has_type(&frame->this_value, TYPE_OBJECT) && frame->function->name != NULL &&
           frame->function->name->length == strlen("fetchAll") && is_in_fetch_all();
}

// The call of errorInfo() would cost half as much as a small query.
static bool take_fetch_failure(void) {
    sqlite3 *connection = pthread_getspecific(fetching_key);
    if (connection == NULL) {
        return false;
    }
    (void)pthread_setspecific(fetching_key, NULL);
    int code = ((int (*)(sqlite3 *))fetching_slots[SLOT_errcode])(connection);
    return code != ABI_OK && code != ABI_DONE;
}

// A frame is valid only before its call: that of a Closure replaces the frame's object or clears
// its function, and can free both.
static void execute_and_check(php_frame *frame, php_value *result) {
    if (!is_fetch_all(frame)) {
        next_executor(frame, result);
        return;
    }
    (void)pthread_setspecific(fetching_key, NULL); // An earlier call may have had no hook.
    void *class = CALL_HOST(void *, "zend_get_executed_scope", (void))();
    php_value statement = {.pointer = frame->this_value.pointer, .type_info = TYPE_INFO_OBJECT};
    CALL_HOST(void, "zval_add_ref", (php_value *))(&statement);
    next_executor(frame, result);
    void *function = frame->function; // Exceptions and destructors need one.
    frame->function = function != NULL ? function : FIND_HOST_SYMBOL("zend_pass_function");
    if (take_fetch_failure()) {
        check_statement(class, statement.pointer);
    }
    CALL_HOST(void, "zval_ptr_dtor", (php_value *))(&statement);
    frame->function = function;
}

// SQLITE_BUSY in its commit leaves a write active. The cycle collector can end a statement too, and
// then close its connection.
static bool has_ended_in_step(const abi_function *slots, void *statement) {
    return !((int (*)(void *))slots[SLOT_stmt_busy])(statement) ||
           (!((int (*)(void *))slots[SLOT_stmt_readonly])(statement) &&
            !picket_is_ending_statement(slots));
}

static int handle_statement_end(unsigned event, void *context, void *statement, void *duration) {
    const abi_function *slots = context;
    picket_check_retained_lock(slots, statement);
    if (next_executor != NULL && is_in_fetch_all() && has_ended_in_step(slots, statement)) {
        (void)pthread_setspecific(fetching_key, picket_get_connection(slots, statement));
    }
    return 0;
}

static void watch_statements(sqlite3 *connection, const abi_function *slots) {
    picket_set_trace_callback(connection, slots, ABI_TRACE_PROFILE, handle_statement_end);
}

static void throw_error(const char *message) {
    void *class = CALL_HOST(void *, "php_pdo_get_exception", (void))();
    CALL_HOST(void *, "zend_throw_exception", (void *, const char *, int64_t))(class, message, 0);
}

// version_id must be at least 80300, the first version with that function.
static bool has_min_version(unsigned version_id) {
    unsigned (*get_version_id)(void) = FIND_HOST_SYMBOL("php_version_id");
    return get_version_id != NULL && get_version_id() >= version_id;
}

// There is no hook beside the JIT compiler, so this throws at the failure itself. PHP 8.5 reports
// the error on its own, and with its code.
static void check_unhooked_fetch(void) {
    if (!has_min_version(80500) && is_in_fetch_all() &&
        picket_find_caller((abi_function)execute_and_check) == NULL) {
        throw_error("the statement has failed before its last row");
    }
}

// After execute() has thrown for the commit of the previous execution, the new one must not run.
static int interrupt_execution(unsigned event, void *context, void *statement, void *text) {
    const abi_function *slots = context;
    sqlite3 *connection = picket_get_connection(slots, statement);
    watch_statements(connection, slots);
    if (is_in_statement_method("execute")) {
        ((void (*)(sqlite3 *))slots[SLOT_interrupt])(connection);
    }
    return 0;
}

// PDO also ignores the commit of a statement with unread rows, as after fetchColumn(). At the end
// of the script nothing can catch an exception, which would then unwind SQLite's frames.
static void handle_rollback(void *connection) {
    const abi_function *slots = picket_find_copy(__builtin_return_address(0));
    picket_expect_retained_lock(connection, slots);
    if (CALL_HOST(bool, "zend_is_executing", (void))() &&
        picket_is_dropped_commit(connection, slots)) {
        throw_error(DROPPED_COMMIT_MESSAGE);
        if (is_in_statement_method("execute")) {
            picket_set_trace_callback(connection, slots, ABI_TRACE_STMT, interrupt_execution);
        }
    } else if (picket_has_database(connection, slots)) {
        check_unhooked_fetch();
    }
}

// The master of PHP-FPM has started the compiler with these values, whatever a pool or a script
// sets later.
static const char *get_startup_setting(const char *name, const char *default_value) {
    char *value = NULL;
    (void)CALL_HOST(int, "cfg_get_string", (const char *, char **))(name, &value);
    return value != NULL ? value : default_value;
}

// The value of "off" is empty.
static bool is_nonzero(const char *value) { return value[strspn(value, "0")] != '\0'; }

// A script can start the compiler even after opcache.jit=off. PHP 8.4 has changed both defaults.
static bool can_use_jit(void) {
    const char *const *server_name = FIND_HOST_SYMBOL("sapi_module"); // Its first field.
    bool is_cli = server_name != NULL && strcmp(*server_name, "cli") == 0;
    bool has_default_buffer = has_min_version(80400);
    return (!is_cli || is_nonzero(get_startup_setting("opcache.enable_cli", "0"))) &&
           is_nonzero(
               get_startup_setting("opcache.jit_buffer_size", has_default_buffer ? "64M" : "0")) &&
           strcasecmp(
               get_startup_setting("opcache.jit", has_default_buffer ? "disable" : "tracing"),
               "disable") != 0;
}

// The JIT compiler must never see the hook. It copies that address into code that it shares with
// other processes, which may not have loaded this library.
static void install_executor(void) {
    picket_notify_read_failure = check_unhooked_fetch;
    if (!can_use_jit() && pthread_key_create(&fetching_key, NULL) == 0) {
        internal_executor **executor = FIND_HOST_SYMBOL("zend_execute_internal");
        next_executor = *executor != NULL ? *executor : FIND_HOST_SYMBOL("execute_internal");
        *executor = execute_and_check;
    }
}

// PHP 8 has added zend_call_known_function, and changed the parameters of the others.
bool picket_is_php_host(void) {
    return FIND_HOST_SYMBOL("zend_call_known_function") != NULL &&
           FIND_HOST_SYMBOL("php_pdo_get_exception") != NULL;
}

void picket_watch_php_connection(sqlite3 *connection, const abi_function *slots) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    fetching_slots = slots;
    pthread_once(&once, install_executor);
    picket_set_rollback_hook(connection, slots, handle_rollback);
    watch_statements(connection, slots);
}
