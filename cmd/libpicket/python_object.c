#define _GNU_SOURCE
#include "python_object.h"

#include <stdint.h>
#include <string.h>

enum { PY_TP_METHODS = 64, PY_TP_MEMBERS = 72, PY_TP_GETSET = 73 };

typedef struct {
    int code;
    const char *name, *class_name, *message;
} error_description;

// The last entry is the default, because it leaves the outcome open.
static const error_description errors[] = {
    {ABI_BUSY, "SQLITE_BUSY", "OperationalError", "database is locked"},
    {ABI_FULL, "SQLITE_FULL", "OperationalError", "database or disk is full"},
    {ABI_CONSTRAINT, "SQLITE_CONSTRAINT", "IntegrityError", "constraint failed"},
    {ABI_IOERR, "SQLITE_IOERR", "OperationalError", "disk I/O error"},
};

void *picket_get_sqlite_class(const char *name) {
    void *module = CALL_HOST(void *, "PyImport_ImportModule", (const char *))("_sqlite3");
    void *class = get_attribute(module, name);
    release_object(module);
    return class;
}

// Returns the size of an instance of class, or a negative number.
static ptrdiff_t get_instance_size(void *class) {
    void *size = get_attribute(class, "__basicsize__");
    long result = size == NULL ? -1 : CALL_HOST(long, "PyLong_AsLong", (void *))(size);
    clear_exception();
    release_object(size);
    return result;
}

static ptrdiff_t get_header_size(void) {
    static _Atomic ptrdiff_t size;
    return size > 0 ? size : (size = get_instance_size(FIND_HOST_SYMBOL("PyBaseObject_Type")));
}

void **picket_get_type_field(void *class, int field_index) {
    return (void **)((char *)class + get_header_size()) + field_index;
}

static ptrdiff_t get_last_field_offset(void *object) {
    void *class = CALL_HOST(void *, "PyObject_Type", (void *))(object);
    ptrdiff_t offset = get_instance_size(class) - (ptrdiff_t)sizeof(void *);
    release_object(class);
    return offset;
}

ptrdiff_t picket_find_field(void *object, const void *pointer) {
    ptrdiff_t last_offset = get_last_field_offset(object);
    for (ptrdiff_t offset = get_header_size(); offset <= last_offset; offset += sizeof pointer) {
        if (memcmp((char *)object + offset, &pointer, sizeof pointer) == 0) {
            return offset;
        }
    }
    return 0;
}

ptrdiff_t picket_find_flag_field(void *object, void *other) {
    ptrdiff_t last_offset = get_last_field_offset(object), result = 0, match_count = 0;
    for (ptrdiff_t offset = get_header_size(); offset <= last_offset; offset += sizeof(int)) {
        if (*(int *)((char *)object + offset) == 1 && *(int *)((char *)other + offset) == 0) {
            result = offset;
            match_count++;
        }
    }
    return match_count == 1 ? result : 0;
}

ptrdiff_t picket_find_field_cleared_by_close(void *object) {
    enum { MAX_FIELD_COUNT = 64, MIN_ADDRESS = 1 << 16 };
    uintptr_t old_fields[MAX_FIELD_COUNT], *fields = object;
    ptrdiff_t field_size = sizeof *fields, count = get_last_field_offset(object) / field_size + 1;
    if (count <= 0 || count > MAX_FIELD_COUNT) {
        return 0;
    }
    memcpy(old_fields, fields, count * field_size);
    release_object(call_method(object, "close"));
    for (ptrdiff_t index = get_header_size() / field_size; index < count; index++) {
        // Two flags of type int are no pointer.
        if (fields[index] == 0 && (uint32_t)old_fields[index] >= 2 &&
            old_fields[index] >= MIN_ADDRESS && old_fields[index] % field_size == 0) {
            return index * field_size;
        }
    }
    return 0;
}

static void *get_class_table(const char *class_name, int slot, int field_index) {
    void *class = get_header_size() > 0 ? picket_get_sqlite_class(class_name) : NULL;
    void *table =
        class == NULL ? NULL : CALL_HOST(void *, "PyType_GetSlot", (void *, int))(class, slot);
    if (class != NULL && has_exception()) {
        // Before Python 3.10, PyType_GetSlot refuses a static type.
        table = *picket_get_type_field(class, field_index);
    }
    clear_exception();
    release_object(class);
    return table;
}

method_definition *picket_get_methods(const char *class_name) {
    return get_class_table(class_name, PY_TP_METHODS, METHODS_FIELD_INDEX);
}

member_definition *picket_find_cursor_member(const char *name) {
    member_definition *member = get_class_table("Cursor", PY_TP_MEMBERS, MEMBERS_FIELD_INDEX);
    for (; member != NULL && member->name != NULL; member++) {
        if (strcmp(member->name, name) == 0) {
            return member;
        }
    }
    return NULL;
}

attribute_definition *picket_find_connection_attribute(const char *name) {
    attribute_definition *attribute =
        get_class_table("Connection", PY_TP_GETSET, GETSET_FIELD_INDEX);
    while (attribute != NULL && attribute->name != NULL && strcmp(attribute->name, name) != 0) {
        attribute++;
    }
    return attribute != NULL && attribute->name != NULL ? attribute : NULL;
}

// Takes the reference to value. Returns false with an exception.
static bool set_attribute(void *object, const char *name, void *value) {
    bool is_set =
        value != NULL && CALL_HOST(int, "PyObject_SetAttrString",
                                   (void *, const char *, void *))(object, name, value) == 0;
    release_object(value);
    return is_set;
}

void picket_raise_sqlite_error(int code, const char *message) {
    const error_description *error = errors;
    while (error->code != code && error < errors + COUNT(errors) - 1) {
        error++;
    }
    void *(*build_value)(const char *, ...) =
        CALL_HOST(void *, "Py_BuildValue", (const char *, ...));
    void *class = picket_get_sqlite_class(error->class_name);
    void *exception = class == NULL
                          ? NULL
                          : CALL_HOST(void *, "PyObject_CallFunction", (void *, const char *, ...))(
                                class, "s", message != NULL ? message : error->message);
    if (exception != NULL &&
        set_attribute(exception, "sqlite_errorcode", build_value("i", error->code)) &&
        set_attribute(exception, "sqlite_errorname", build_value("s", error->name))) {
        CALL_HOST(void, "PyErr_SetObject", (void *, void *))(class, exception);
    }
    release_object(exception);
    release_object(class);
}
