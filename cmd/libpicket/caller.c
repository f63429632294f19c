// Finds the copy of SQLite, and the function of its interface, that have led to a call.
#define _GNU_SOURCE
#include "caller.h"

#include <dlfcn.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <unwind.h>

typedef struct {
    uintptr_t function, caller, calling_function;
    int frame_count;
    bool is_found;
} stack_search;

static _Unwind_Reason_Code visit_frame(struct _Unwind_Context *context, void *argument) {
    stack_search *search = argument;
    if (search->is_found) {
        search->caller = _Unwind_GetIP(context);
        search->calling_function = _Unwind_GetRegionStart(context);
        return _URC_END_OF_STACK;
    }
    search->is_found = _Unwind_GetRegionStart(context) == search->function;
    return ++search->frame_count < MAX_FRAME_COUNT ? _URC_NO_REASON : _URC_END_OF_STACK;
}

static stack_search search_stack(abi_function function) {
    stack_search search = {.function = (uintptr_t)function};
    if (function != NULL) { // SQLite can be built without it.
        _Unwind_Backtrace(visit_frame, &search);
    }
    return search;
}

const void *picket_find_caller(abi_function function) {
    return (const void *)search_stack(function).caller;
}

abi_function picket_find_calling_function(abi_function function) {
    return (abi_function)search_stack(function).calling_function;
}

bool picket_is_innermost(abi_function inner, abi_function outer) {
    stack_search inner_search = search_stack(inner), outer_search = search_stack(outer);
    return inner_search.is_found &&
           (!outer_search.is_found || inner_search.frame_count < outer_search.frame_count);
}

typedef struct {
    const char *text;
    bool is_found;
} name_search;

static _Unwind_Reason_Code visit_frame_name(struct _Unwind_Context *context, void *argument) {
    name_search *search = argument;
    Dl_info location;
    search->is_found = dladdr((const void *)_Unwind_GetIP(context), &location) != 0 &&
                       location.dli_sname != NULL && strstr(location.dli_sname, search->text);
    return search->is_found ? _URC_END_OF_STACK : _URC_NO_REASON;
}

bool picket_has_named_caller(const char *text) {
    name_search search = {.text = text};
    _Unwind_Backtrace(visit_frame_name, &search);
    return search.is_found;
}

typedef struct sqlite_copy {
    const abi_function *slots;
    const void *object_base; // Of the shared object or the program that contains it.
    const struct sqlite_copy *next;
} sqlite_copy;

static const sqlite_copy *_Atomic newest_copy;

static const void *find_object_base(const void *address) {
    Dl_info location;
    return dladdr(address, &location) != 0 ? location.dli_fbase : NULL;
}

typedef struct {
    const void *extension_base, *sqlite_base, *caller;
} object_search;

static _Unwind_Reason_Code visit_frame_object(struct _Unwind_Context *context, void *argument) {
    object_search *search = argument;
    const void *address = (const void *)_Unwind_GetIP(context);
    const void *object_base = find_object_base(address);
    if (object_base == search->extension_base || object_base == search->sqlite_base) {
        return _URC_NO_REASON;
    }
    search->caller = address;
    return _URC_END_OF_STACK;
}

const void *picket_find_external_caller(const abi_function *slots) {
    object_search search = {find_object_base(&newest_copy), find_object_base(slots), NULL};
    _Unwind_Backtrace(visit_frame_object, &search);
    return search.caller;
}

bool picket_is_same_object(abi_function first, abi_function second) {
    return find_object_base((const void *)first) == find_object_base((const void *)second);
}

static _Unwind_Reason_Code record_frame(struct _Unwind_Context *context, void *argument) {
    call_stack *stack = argument;
    abi_function function = (abi_function)_Unwind_GetRegionStart(context);
    if (!picket_is_same_object(function, (abi_function)record_frame)) {
        stack->functions[stack->count++] = function;
    }
    return stack->count < MAX_FRAME_COUNT ? _URC_NO_REASON : _URC_END_OF_STACK;
}

call_stack picket_get_call_stack(void) {
    call_stack stack = {0};
    _Unwind_Backtrace(record_frame, &stack);
    return stack;
}

bool picket_add_copy(const abi_function *slots) {
    for (const sqlite_copy *copy = newest_copy; copy != NULL; copy = copy->next) {
        if (copy->slots == slots) {
            return true;
        }
    }
    sqlite_copy *copy = malloc(sizeof *copy);
    if (copy != NULL) {
        *copy = (sqlite_copy){slots, find_object_base(slots), newest_copy};
        while (!atomic_compare_exchange_weak(&newest_copy, &copy->next, copy)) {
        }
    }
    return copy != NULL;
}

const abi_function *picket_find_copy(const void *code) {
    const sqlite_copy *copy = newest_copy;
    const void *object_base = copy->next != NULL ? find_object_base(code) : NULL;
    while (copy->next != NULL && copy->object_base != object_base) {
        copy = copy->next;
    }
    return copy->slots;
}
