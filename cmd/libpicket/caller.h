#ifndef PICKET_CALLER_H
#define PICKET_CALLER_H

#include <stdbool.h>

#include "abi.h"

enum { MAX_FRAME_COUNT = 48 };

// The functions of a stack outside the extension, from the innermost one on.
typedef struct {
    abi_function functions[MAX_FRAME_COUNT];
    int count;
} call_stack;

#pragma GCC visibility push(hidden)

// Returns an address in the code that has called function, if this thread is within such a call,
// and otherwise NULL. It needs the unwind tables of the frames in between.
const void *picket_find_caller(abi_function function);

// Returns the function that has called function, under the same conditions.
abi_function picket_find_calling_function(abi_function function);

// Reports whether this thread is within inner, and has not called outer since its last call of it.
bool picket_is_innermost(abi_function inner, abi_function outer);

// Returns an address in the innermost caller that is in neither the extension nor the shared
// object of slots, or NULL.
const void *picket_find_external_caller(const abi_function *slots);

call_stack picket_get_call_stack(void);

// Reports whether one shared object or program contains both functions.
bool picket_is_same_object(abi_function first, abi_function second);

// Reports whether this thread is within an exported function whose symbol contains text.
bool picket_has_named_caller(const char *text);

// Records a copy of SQLite for picket_find_copy. It fails without memory.
bool picket_add_copy(const abi_function *slots);

// Returns the slots of the SQLite that contains code. A callback of SQLite passes its return
// address, because it would need the slots to read its user data.
const abi_function *picket_find_copy(const void *code);

#pragma GCC visibility pop

#endif
