// Finds the function of SQLite's interface that has led to a call. Nothing else reveals it.
#include "caller.h"

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <unwind.h>

enum { MAX_FRAME_COUNT = 48 };

typedef struct {
    uintptr_t function, caller;
    int frame_count;
    bool is_found;
} stack_search;

static _Unwind_Reason_Code visit_frame(struct _Unwind_Context *context, void *argument) {
    stack_search *search = argument;
    if (search->is_found) {
        search->caller = _Unwind_GetIP(context);
        return _URC_END_OF_STACK;
    }
    search->is_found = _Unwind_GetRegionStart(context) == search->function;
    return ++search->frame_count < MAX_FRAME_COUNT ? _URC_NO_REASON : _URC_END_OF_STACK;
}

const void *picket_find_caller(abi_function function) {
    stack_search search = {.function = (uintptr_t)function};
    if (function != NULL) { // SQLite can be built without it.
        _Unwind_Backtrace(visit_frame, &search);
    }
    return (const void *)search.caller;
}
