// Objects, classes and exceptions of Python's sqlite3. Every function needs the GIL.
#ifndef PICKET_PYTHON_OBJECT_H
#define PICKET_PYTHON_OBJECT_H

#include <stdbool.h>
#include <stddef.h>

#include "abi.h"
#include "host.h"

enum { METH_VARARGS = 0x1, METH_KEYWORDS = 0x2, METH_NOARGS = 0x4, METH_O = 0x8 };
enum { METH_FASTCALL = 0x80, METH_METHOD = 0x200 };
// The indexes of tp_iternext, tp_methods, tp_members and tp_getset after a type's object header.
enum { ITERNEXT_FIELD_INDEX = 26, METHODS_FIELD_INDEX, MEMBERS_FIELD_INDEX, GETSET_FIELD_INDEX };

typedef struct { // PyMethodDef
    const char *name;
    abi_function function;
    int flags;
    const char *documentation;
} method_definition;

typedef struct { // PyMemberDef
    const char *name;
    int type;
    ptrdiff_t offset;
    int flags;
    const char *documentation;
} member_definition;

typedef int attribute_setter(void *object, void *value, void *closure);

typedef struct { // PyGetSetDef
    const char *name;
    abi_function get;
    attribute_setter *set;
    const char *documentation;
    void *closure;
} attribute_definition;

// object may be NULL.
static inline void release_object(void *object) { CALL_HOST(void, "Py_DecRef", (void *))(object); }

static inline void clear_exception(void) { CALL_HOST(void, "PyErr_Clear", (void))(); }

static inline bool has_exception(void) {
    return CALL_HOST(void *, "PyErr_Occurred", (void))() != NULL;
}

// Returns a new reference.
static inline void *get_none(void) {
    return CALL_HOST(void *, "Py_BuildValue", (const char *, ...))("");
}

// Returns the pointer at offset in object, or NULL if object is NULL or offset is not positive.
static inline void *get_field(void *object, ptrdiff_t offset) {
    return object == NULL || offset <= 0 ? NULL : *(void **)((char *)object + offset);
}

typedef struct {
    void *class, *value, *traceback;
} saved_exception;

// Takes and clears the current exception, if there is one.
static inline saved_exception save_exception(void) {
    saved_exception saved;
    CALL_HOST(void, "PyErr_Fetch", (void **, void **, void **))
    (&saved.class, &saved.value, &saved.traceback);
    return saved;
}

static inline void restore_exception(saved_exception saved) {
    CALL_HOST(void, "PyErr_Restore", (void *, void *, void *))
    (saved.class, saved.value, saved.traceback);
}

static inline void *release_gil(void) { return CALL_HOST(void *, "PyEval_SaveThread", (void))(); }

// In a daemon thread, this never returns once Python is exiting.
static inline void restore_gil(void *thread_state) {
    CALL_HOST(void, "PyEval_RestoreThread", (void *))(thread_state);
}

// Returns a new reference, or NULL with an exception. It passes on an object that is NULL.
static inline void *get_attribute(void *object, const char *name) {
    return object == NULL
               ? NULL
               : CALL_HOST(void *, "PyObject_GetAttrString", (void *, const char *))(object, name);
}

// Calls a method without arguments. Returns a new reference, or NULL with an exception.
static inline void *call_method(void *object, const char *name) {
    return CALL_HOST(void *, "PyObject_CallMethod",
                     (void *, const char *, const char *, ...))(object, name, NULL);
}

#pragma GCC visibility push(hidden)

// Returns a new reference to a class of the module, or NULL with an exception.
void *picket_get_sqlite_class(const char *name);

// Return a table of a class of the module, or NULL. The tables outlive their classes.
method_definition *picket_get_methods(const char *class_name);
member_definition *picket_find_cursor_member(const char *name);
attribute_definition *picket_find_connection_attribute(const char *name);

// Returns the address of a field of the type object class.
void **picket_get_type_field(void *class, int field_index);

// Returns the offset of the first field of object that equals pointer, or 0.
ptrdiff_t picket_find_field(void *object, const void *pointer);

// Returns the offset of the only int that is 1 in object and 0 in other, of the same class, or 0.
ptrdiff_t picket_find_flag_field(void *object, void *other);

// Closes object, and returns the offset of the first pointer that this has cleared, or 0.
ptrdiff_t picket_find_field_cleared_by_close(void *object);

// Raises the module's exception for a primary result code. message may be NULL.
void picket_raise_sqlite_error(int code, const char *message);

#pragma GCC visibility pop

#endif
