// Runs a method of Python's sqlite3 that can write, and raises the failure of its commit. Every
// function needs the GIL.
#ifndef PICKET_PYTHON_EXECUTE_H
#define PICKET_PYTHON_EXECUTE_H

#include <stdbool.h>
#include <stddef.h>

#include "python_connection.h"

#define UNREPORTED_FAILURE_MESSAGE "the commit of a blob or a cursor that was not closed has failed"

typedef void *fast_method(void *self, void **values, ptrdiff_t count);

#pragma GCC visibility push(hidden)

// It precedes the wrapping of execute.
void picket_find_last_row_id_field(void);

// Returns result, or raises the error of code unless result is NULL already.
void *picket_check_commit(void *result, int code, const char *message);

// Ends a call that has prepared statements. Returns result, or raises SQLITE_IOERR, in place of any
// other exception, if a preparation has rolled back the transaction.
void *picket_check_hidden_rollback(void *result, void *connection);

// Locks connection, and begins to record its failed commits. Returns false with an exception.
// picket_end_write follows in either case.
bool picket_begin_write(void *connection, bool should_wait, python_call *outer_call);

// Is picket_begin_write for a method that runs sql, which is NULL for a script. It also raises
// the failed commit of a dropped blob.
bool picket_begin_statement(void *connection, const char *sql, python_call *outer_call);

// Returns result, or NULL with an exception if the call's commit has failed. cursor is the call's
// own, or NULL.
void *picket_end_write(void *connection, void *result, void *cursor, python_call outer_call);

// These call original, which is a method of self. That is connection, or one of its cursors.
void *picket_execute_statement(fast_method *original, void *connection, void *self, void **values,
                               ptrdiff_t count);
void *picket_execute_many(fast_method *original, void *connection, void *self, void **values,
                          ptrdiff_t count);

#pragma GCC visibility pop

#endif
