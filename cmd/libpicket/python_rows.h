// The rows of a Python cursor whose statement has run to its end. Every function needs the GIL.
#ifndef PICKET_PYTHON_ROWS_H
#define PICKET_PYTHON_ROWS_H

#include <stdbool.h>

#pragma GCC visibility push(hidden)

// Returns false if the module is not as expected. The other functions must not be called then.
bool picket_prepare_row_buffers(void);

// These report whether object is a Cursor, with or without its subclasses. They raise nothing.
bool picket_is_cursor(void *object);
bool picket_is_base_cursor(void *object);

// Moves the remaining rows of cursor to a buffer, with the original fetchall method. It leaves an
// object alone whose iteration it cannot replace. Returns false with an exception.
bool picket_buffer_rows(void *cursor, void *(*fetch_all)(void *cursor, void *unused));

void picket_discard_buffered_rows(void *cursor);

// These take the result of the original fetchone, fetchall or fetchmany, which has checked the
// arguments and the state of cursor, and replace it if cursor has a buffer. size may be NULL.
void *picket_fetch_buffered_row(void *cursor, void *result);
void *picket_fetch_all_buffered_rows(void *cursor, void *result);
void *picket_fetch_buffered_rows(void *cursor, void *result, void *size);

#pragma GCC visibility pop

#endif
