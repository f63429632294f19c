#ifndef PICKET_CALLER_H
#define PICKET_CALLER_H

#include "abi.h"

// Returns an address in the code that has called function, if this thread is within such a call,
// and otherwise NULL. It needs the unwind tables of the frames in between.
const void *picket_find_caller(abi_function function) __attribute__((visibility("hidden")));

#endif
