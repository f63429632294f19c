// sqlite-jdbc ignores the result of the commit when it closes a ResultSet with unread RETURNING
// rows. The JVM throws a pending exception when the connector's native method returns.
// sqlite-jdbc also records its autocommit mode itself, which this reads and corrects.
#define _GNU_SOURCE
#include "java.h"

#include "caller.h"
#include "connector.h"
#include "failure.h"
#include "host.h"
#include "jni_calls.h"
#include "statement_kind.h"

bool picket_is_java_host(void) { return FIND_HOST_SYMBOL("JNI_GetCreatedJavaVMs") != NULL; }

static bool is_connector_frame(jni_interface environment, void *frame) {
    return is_frame_of(environment, frame, "org.sqlite.");
}

// Returns the configuration of the calling SQLiteConnection, and the innermost frame that refers to
// that connection. No native method of sqlite-jdbc receives a reference to it.
static void *find_connection_config(jni_interface environment, void **frame) {
    void *connection_class = find_class(environment, "org/sqlite/SQLiteConnection");
    void *statement_class = find_class(environment, "org/sqlite/core/CoreStatement");
    void *frames = get_frames(environment);
    for (int depth = 0; depth < get_length(environment, frames) && depth < MAX_JAVA_FRAME_COUNT;
         depth++) {
        *frame = get_element(environment, frames, depth);
        if (!is_connector_frame(environment, *frame)) {
            break; // The program's variables can refer to another connection.
        }
        void *locals = call_getter(environment, *frame, "getLocals", "()[Ljava/lang/Object;");
        for (int index = 0; index < get_length(environment, locals); index++) {
            void *object = get_element(environment, locals, index);
            if (is_instance(environment, object, statement_class)) {
                object =
                    call_getter(environment, object, "getConnection", "()Ljava/sql/Connection;");
            }
            if (!has_exception(environment) && is_instance(environment, object, connection_class)) {
                return call_getter(environment, object, "getConnectionConfig",
                                   "()Lorg/sqlite/SQLiteConnectionConfig;");
            }
        }
    }
    return NULL;
}

typedef bool config_visitor(jni_interface environment, void *config, void *frame);

// Returns the result of visit, or false without sqlite-jdbc or LiveStackFrame. Its config is NULL
// if no frame has the connection, because compiled frames omit dead variables.
static bool visit_connection_config(config_visitor *visit) {
    jni_interface environment = get_environment();
    if (environment == NULL || has_exception(environment)) {
        return false;
    }
    bool result = false;
    if (CALL_JNI(int, PUSH_LOCAL_FRAME_INDEX, int)(environment, LOCAL_REFERENCE_CAPACITY) == 0) {
        void *frame = NULL, *config = find_connection_config(environment, &frame);
        result = !has_exception(environment) && visit(environment, config, frame);
        CALL_JNI(void *, POP_LOCAL_FRAME_INDEX, void *)(environment, NULL);
    }
    clear_exception(environment);
    return result;
}

// Only the savepoint methods are known to have no config, and they leave autocommit mode.
static bool is_manual_commit(jni_interface environment, void *config, void *frame) {
    return !call_predicate(environment, config, "isAutoCommit", "()Z", NULL) &&
           !has_exception(environment);
}

bool picket_has_java_transaction(void) { return visit_connection_config(is_manual_commit); }

static bool is_method(jni_interface environment, void *frame, const char *name) {
    void *expected_name = CALL_JNI(void *, NEW_STRING_UTF_INDEX, const char *)(environment, name);
    return call_predicate(environment,
                          call_getter(environment, frame, "getMethodName", "()Ljava/lang/String;"),
                          "equals", "(Ljava/lang/Object;)Z", expected_name);
}

// setAutoCommit records the new mode before its BEGIN or COMMIT, and keeps it if that fails. Its
// caller, such as a pool, assumes the old mode, and a second call would run no statement.
static bool undo_mode_change(jni_interface environment, void *config, void *frame) {
    static const char name[] = "setAutoCommit";
    void *method = find_method(environment, config, name, "(Z)V");
    bool is_mode_change = method != NULL && is_method(environment, frame, name);
    if (is_mode_change) {
        bool previous_mode = is_manual_commit(environment, config, frame);
        CALL_JNI(void, CALL_VOID_METHOD_INDEX, void *, void *, ...)
        (environment, config, method, previous_mode);
    }
    return is_mode_change;
}

// Reports whether a method of sqlite-jdbc called name has made the current call.
static bool is_within_method(jni_interface environment, const char *name) {
    void *frames = get_frames(environment);
    for (int depth = 0; depth < get_length(environment, frames); depth++) {
        void *frame = get_element(environment, frames, depth);
        if (depth == MAX_JAVA_FRAME_COUNT || !is_connector_frame(environment, frame)) {
            break;
        } else if (is_method(environment, frame, name)) {
            return true;
        }
    }
    return false;
}

static bool is_ensuring_autocommit(jni_interface environment, void *config, void *frame) {
    return is_within_method(environment, "ensureAutoCommit");
}

static bool is_committing(jni_interface environment, void *config, void *frame) {
    return is_within_method(environment, "commit");
}

// commit() also begins the next transaction, and must not throw once its COMMIT has succeeded. If
// BEGIN IMMEDIATE or EXCLUSIVE fails, a deferred BEGIN leaves the lock to the next statement.
// That is serializable only for one database: it would not lock a second one that it only reads.
int picket_replace_failed_begin(const abi_function *slots, void *statement, int code) {
    enum { FIRST_ATTACHED_INDEX = 2 }; // It follows main and temp.
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    sqlite3 *connection = picket_get_connection(slots, statement);
    if (picket_classify_statement(sqlite.sql(statement)) != STATEMENT_BEGIN ||
        sqlite.db_name(connection, FIRST_ATTACHED_INDEX) != NULL ||
        !sqlite.get_autocommit(connection) || !picket_has_database(connection, slots) ||
        !visit_connection_config(is_committing)) {
        return code;
    }
    (void)sqlite.reset(statement); // SQLITE_BUSY leaves it active.
    return sqlite.exec(connection, "begin;", NULL, NULL, NULL) == ABI_OK ? ABI_DONE : code;
}

bool picket_is_ensuring_autocommit(void) { return visit_connection_config(is_ensuring_autocommit); }

static void throw_dropped_commit(void) {
    jni_interface environment = get_environment();
    if (environment != NULL) {
        throw_sql_exception(environment, DROPPED_COMMIT_MESSAGE);
    }
}

// After a BEGIN or COMMIT of its own has failed, sqlite-jdbc must have the mode that SQLite has.
static int handle_statement_end(unsigned event, void *context, void *statement, void *duration) {
    const abi_function *slots = context;
    sqlite3 *connection = picket_get_connection(slots, statement);
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    picket_statement_kind failed_kind =
        sqlite.get_autocommit(connection) ? STATEMENT_BEGIN : STATEMENT_COMMIT;
    if (picket_classify_statement(sqlite.sql(statement)) == failed_kind &&
        picket_has_database(connection, slots)) {
        (void)visit_connection_config(undo_mode_change);
    }
    picket_check_retained_lock(slots, statement);
    return 0;
}

static void handle_rollback(void *connection) {
    const abi_function *slots = picket_find_copy(__builtin_return_address(0));
    picket_expect_retained_lock(connection, slots);
    picket_record_rollback(&(abi_routines){ABI_ROUTINES(LOAD_FIELD)}, connection);
    if (picket_is_dropped_commit(connection, slots)) {
        throw_dropped_commit();
    }
}

void picket_watch_java_connection(sqlite3 *connection, const abi_function *slots) {
    picket_set_rollback_hook(connection, slots, handle_rollback);
    picket_set_trace_callback(connection, slots, ABI_TRACE_PROFILE, handle_statement_end);
}
