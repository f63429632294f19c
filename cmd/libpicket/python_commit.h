// Completes the commits that unfinished statements defer. Every function needs the GIL.
#ifndef PICKET_PYTHON_COMMIT_H
#define PICKET_PYTHON_COMMIT_H

#include <stdbool.h>

// The original methods Cursor.fetchall and Cursor.execute.
typedef struct {
    void *(*fetch_all)(void *cursor, void *unused);
    void *(*execute)(void *cursor, void *sql);
} cursor_methods;

#pragma GCC visibility push(hidden)

// Until this is called with methods, or if they are NULL, no cursor is finished or reset.
void picket_set_cursor_methods(const cursor_methods *methods);

// Returns "" if sql is not a string.
const char *picket_get_text(void *sql);

// Reports whether the string sql is a SELECT that cannot defer a commit.
bool picket_is_plain_query(void *sql);

// Reports whether the string sql has only comments, spaces and semicolons.
bool picket_is_empty_statement(void *sql);

// Ends the statement of cursor without reading its rows. It keeps the current exception.
void picket_reset_cursor(void *cursor);

// Ends a call that has written on connection, and whose exception may be set. In autocommit mode,
// it commits or rolls back what the call has written, unless an open blob or an enclosing call
// will. cursor is the call's own, or NULL. Returns false with an exception that replaces the
// call's.
bool picket_complete_commit(void *connection, void *cursor);

#pragma GCC visibility pop

#endif
