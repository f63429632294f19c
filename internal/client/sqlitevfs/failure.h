// The state of the VFS from which the extension's checks of its host recognize a failure.
#ifndef PICKET_FAILURE_H
#define PICKET_FAILURE_H

#include <stdbool.h>

#include "abi.h"

#pragma GCC visibility push(hidden)

// Counts the calls into Go that have failed with SQLITE_IOERR.
extern _Atomic unsigned long picket_failure_count;

#pragma GCC visibility pop

#endif
