// In autocommit mode, SQLite commits when the connection's last unfinished write ends. If that is
// in the destructor of a cursor, Python ignores the result. So no call may return while a cursor
// holds its write transaction open: the cursor's rows move to a buffer, which ends its statement.
#define _GNU_SOURCE
#include "python_commit.h"

#include <string.h>

#include "python_connection.h"
#include "python_lock.h"
#include "python_object.h"
#include "python_rows.h"
#include "statement_kind.h"

static const cursor_methods *_Atomic methods;

void picket_set_cursor_methods(const cursor_methods *original_methods) {
    methods = original_methods;
}

// A pragma table runs an inner statement. SQLite can count those of these two as writes.
static bool names_pragma_table(const char *sql) {
    return strcasestr(sql, "pragma_journal_mode") != NULL ||
           strcasestr(sql, "pragma_optimize") != NULL;
}

const char *picket_get_text(void *sql) {
    const char *text = CALL_HOST(const char *, "PyUnicode_AsUTF8", (void *))(sql);
    if (text == NULL) {
        clear_exception();
    }
    return text == NULL ? "" : text;
}

bool picket_is_plain_query(void *sql) {
    const char *text = picket_get_text(sql);
    return picket_classify_statement(text) == STATEMENT_SELECT && !names_pragma_table(text);
}

bool picket_is_empty_statement(void *sql) {
    return picket_classify_statement(picket_get_text(sql)) == STATEMENT_EMPTY;
}

static bool can_defer_commit(void *cursor) {
    bool is_write;
    const char *sql = picket_get_unfinished_sql(cursor, &is_write);
    return sql != NULL && (is_write || names_pragma_table(sql));
}

void picket_reset_cursor(void *cursor) {
    saved_exception exception = save_exception();
    void *sql = CALL_HOST(void *, "PyUnicode_FromString", (const char *))("");
    release_object(sql == NULL || methods == NULL ? NULL : methods->execute(cursor, sql));
    release_object(sql);
    restore_exception(exception);
}

// Ends the statement of cursor, even if it returns false with an exception.
static bool finish_cursor(void *cursor) {
    bool is_buffered = picket_buffer_rows(cursor, methods->fetch_all);
    if (!is_buffered) {
        picket_reset_cursor(cursor);
    }
    return is_buffered;
}

// Python has no list of a connection's cursors, so this searches the heap. A cursor gets here only
// once, and only if it began in a transaction, or before the connection had a Picket database.
// Returns false with an exception.
static bool finish_other_cursors(void *connection) {
    void *collector = CALL_HOST(void *, "PyImport_ImportModule", (const char *))("gc");
    void *objects = collector == NULL ? NULL
                                      : CALL_HOST(void *, "PyObject_CallMethod",
                                                  (void *, const char *, const char *, ...))(
                                            collector, "get_referrers", "(O)", connection);
    ptrdiff_t count = objects == NULL ? 0 : CALL_HOST(ptrdiff_t, "PyList_Size", (void *))(objects);
    clear_exception(); // The caller then finds the commit still deferred.
    bool is_finished = true;
    for (ptrdiff_t index = 0; index < count && is_finished; index++) {
        void *object = CALL_HOST(void *, "PyList_GetItem", (void *, ptrdiff_t))(objects, index);
        if (picket_is_cursor(object) && picket_get_cursor_connection(object) == connection &&
            can_defer_commit(object)) {
            is_finished = finish_cursor(object);
        }
    }
    release_object(objects);
    release_object(collector);
    return is_finished;
}

static bool is_commit_deferred(void *connection) {
    return picket_watch_connection(connection) == CONNECTION_COMMIT_DEFERRED;
}

static bool complete_commit(void *connection, void *cursor) {
    if (cursor == NULL && !picket_is_outermost_owner(connection)) {
        return true;
    }
    connection_state state = picket_watch_connection(connection);
    if (state != CONNECTION_AUTOCOMMIT && state != CONNECTION_COMMIT_DEFERRED) {
        return true; // Within a transaction rows stream, because COMMIT fails beside such a cursor.
    }
    bool is_finished = true;
    if (cursor != NULL && can_defer_commit(cursor)) {
        is_finished = finish_cursor(cursor);
    } else if (state == CONNECTION_AUTOCOMMIT) {
        return true;
    }
    if (!picket_is_outermost_owner(connection) || !is_commit_deferred(connection)) {
        return is_finished;
    }
    // Concurrent fetches from one cursor crash Python, and fetches take no lock.
    is_finished =
        is_finished && (picket_is_shareable(connection) || finish_other_cursors(connection));
    saved_exception exception = save_exception();
    int code = picket_roll_back_deferred_commit(connection);
    restore_exception(exception);
    if (is_finished && code != ABI_OK) {
        picket_raise_sqlite_error(
            code, "cannot commit: another cursor of this connection has unread rows");
    }
    return is_finished && code == ABI_OK;
}

bool picket_complete_commit(void *connection, void *cursor) {
    saved_exception exception = save_exception();
    if (methods == NULL || !picket_can_find_statements() || complete_commit(connection, cursor)) {
        restore_exception(exception);
        return true;
    }
    release_object(exception.class);
    release_object(exception.value);
    release_object(exception.traceback);
    return false;
}
