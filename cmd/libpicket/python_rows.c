// A buffer is an entry of the interpreter's dictionary for extensions. Its key has the cursor's
// address, and its value is an iterator over the rows, with a weak reference that deletes the
// entry.
#define _GNU_SOURCE
#include "python_rows.h"

#include <limits.h>
#include <stdatomic.h>

#include "python_object.h"

static method_definition *_Atomic cursor_methods;
static _Atomic bool is_size_zero_unlimited;
static void *_Atomic get_interpreter, *_Atomic original_get_next_row;
static _Atomic long buffer_count; // While it is 0, a fetch needs no lookup.

bool picket_prepare_row_buffers(void) {
    cursor_methods = picket_get_methods("Cursor");
    // The versions whose fetchmany(0) returns no row validate arraysize in a property.
    is_size_zero_unlimited = picket_find_cursor_member("arraysize") != NULL;
    void *getter = FIND_HOST_SYMBOL("PyInterpreterState_Get");
    get_interpreter = getter != NULL ? getter : FIND_HOST_SYMBOL("_PyInterpreterState_Get");
    return cursor_methods != NULL && get_interpreter != NULL &&
           FIND_HOST_SYMBOL("PyInterpreterState_GetDict") != NULL;
}

// Returns a borrowed reference, or NULL.
static void *get_buffers(void) {
    return CALL_HOST(void *, "PyInterpreterState_GetDict",
                     (void *))(((void *(*)(void))get_interpreter)());
}

static void *create_key(void *cursor) {
    return CALL_HOST(void *, "PyUnicode_FromFormat", (const char *, ...))("picket.rows.%p", cursor);
}

// It is also the callback of the weak reference. key may be NULL.
static void *delete_buffer(void *key, void *unused) {
    if (CALL_HOST(int, "PyObject_DelItem", (void *, void *))(get_buffers(), key) == 0) {
        buffer_count--;
    }
    clear_exception();
    return get_none();
}

void picket_discard_buffered_rows(void *cursor) {
    if (buffer_count != 0) {
        void *key = create_key(cursor);
        release_object(delete_buffer(key, NULL));
        release_object(key);
    }
}

// Returns false with an exception.
static bool store_rows(void *cursor, void *rows) {
    static method_definition method = {"delete_buffer", (abi_function)delete_buffer, METH_O, NULL};
    void *key = create_key(cursor);
    void *callback = key == NULL ? NULL
                                 : CALL_HOST(void *, "PyCFunction_NewEx",
                                             (void *, void *, void *))(&method, key, NULL);
    void *reference = callback == NULL ? NULL
                                       : CALL_HOST(void *, "PyWeakref_NewRef",
                                                   (void *, void *))(cursor, callback);
    void *entry = reference == NULL
                      ? NULL
                      : CALL_HOST(void *, "Py_BuildValue", (const char *, ...))(
                            "NO", CALL_HOST(void *, "PyObject_GetIter", (void *))(rows), reference);
    bool is_stored = entry != NULL && CALL_HOST(int, "PyObject_SetItem", (void *, void *, void *))(
                                          get_buffers(), key, entry) == 0;
    buffer_count += is_stored;
    release_object(entry);
    release_object(reference);
    release_object(callback);
    release_object(key);
    return is_stored;
}

// Returns a new reference to the iterator of cursor, or NULL. It raises nothing.
static void *find_buffer(void *cursor) {
    if (buffer_count == 0) {
        return NULL;
    }
    void *key = create_key(cursor);
    void *entry = CALL_HOST(void *, "PyObject_GetItem", (void *, void *))(get_buffers(), key);
    void *iterator = entry == NULL
                         ? NULL
                         : CALL_HOST(void *, "PySequence_GetItem", (void *, ptrdiff_t))(entry, 0);
    clear_exception();
    release_object(entry);
    release_object(key);
    return iterator;
}

// Returns a new reference to the last base of class before object, or NULL with an exception.
// It takes the reference to class.
static void *find_root_class(void *class) {
    void *base = get_attribute(class, "__base__");
    if (base == FIND_HOST_SYMBOL("PyBaseObject_Type")) {
        release_object(base);
        return class;
    }
    release_object(class);
    return base == NULL ? NULL : find_root_class(base);
}

static void *get_class(void *object) {
    return CALL_HOST(void *, "PyObject_Type", (void *))(object);
}

static bool is_cursor_class(void *class) {
    return class != NULL && *picket_get_type_field(class, METHODS_FIELD_INDEX) == cursor_methods;
}

// It takes the reference to class, which may be NULL.
static bool check_cursor_class(void *class) {
    bool is_cursor = is_cursor_class(class);
    release_object(class);
    return is_cursor;
}

bool picket_is_base_cursor(void *object) { return check_cursor_class(get_class(object)); }

bool picket_is_cursor(void *object) {
    bool is_cursor =
        picket_is_base_cursor(object) || check_cursor_class(find_root_class(get_class(object)));
    clear_exception();
    return is_cursor;
}

// Returns the result of the method __get__, or of __set__ if value is not NULL, of the descriptor
// Cursor.row_factory. An attribute of a subclass can hide that, but the module would not use it.
static void *access_row_factory(void *cursor, void *value) {
    void *(*call_descriptor)(void *, const char *, const char *, ...) =
        CALL_HOST(void *, "PyObject_CallMethod", (void *, const char *, const char *, ...));
    void *root_class = find_root_class(get_class(cursor));
    void *descriptor = get_attribute(root_class, "row_factory");
    void *result = descriptor == NULL ? NULL
                   : value == NULL    ? call_descriptor(descriptor, "__get__", "(O)", cursor)
                                      : call_descriptor(descriptor, "__set__", "OO", cursor, value);
    release_object(descriptor);
    release_object(root_class);
    return result;
}

// It keeps the current exception, and raises none.
static bool set_row_factory(void *cursor, void *factory) {
    saved_exception exception = save_exception();
    void *result = access_row_factory(cursor, factory);
    release_object(result);
    restore_exception(exception);
    return result != NULL;
}

// Returns the next row as tp_iternext does, after the cursor's current row factory.
static void *take_row(void *cursor, void *iterator) {
    void *row = CALL_HOST(void *, "PyIter_Next", (void *))(iterator);
    if (row == NULL) {
        picket_discard_buffered_rows(cursor);
        return NULL;
    }
    void *factory = access_row_factory(cursor, NULL);
    if (factory == NULL) {
        release_object(row);
        return NULL;
    }
    if (factory != FIND_HOST_SYMBOL("_Py_NoneStruct")) {
        void *values = row;
        row = CALL_HOST(void *, "PyObject_CallFunction",
                        (void *, const char *, ...))(factory, "OO", cursor, values);
        release_object(values);
    }
    release_object(factory);
    return row;
}

// It replaces tp_iternext.
static void *get_next_row(void *cursor) {
    void *row = ((void *(*)(void *))original_get_next_row)(cursor);
    void *iterator = row != NULL || has_exception() ? NULL : find_buffer(cursor);
    if (iterator != NULL) {
        row = take_row(cursor, iterator);
        release_object(iterator);
    }
    return row;
}

void *picket_fetch_buffered_row(void *cursor, void *result) {
    void *iterator = result == FIND_HOST_SYMBOL("_Py_NoneStruct") ? find_buffer(cursor) : NULL;
    if (iterator == NULL) {
        return result;
    }
    release_object(result);
    void *row = take_row(cursor, iterator);
    release_object(iterator);
    return row != NULL || has_exception() ? row : get_none();
}

// Appends up to max_count rows to list, and returns it. It takes both references.
static void *append_rows(void *cursor, void *iterator, void *list, long max_count) {
    void *row;
    for (long count = 0;
         count < max_count && !has_exception() && (row = take_row(cursor, iterator)) != NULL;
         count++) {
        CALL_HOST(int, "PyList_Append", (void *, void *))(list, row);
        release_object(row);
    }
    release_object(iterator);
    if (has_exception()) {
        release_object(list);
        return NULL;
    }
    return list;
}

void *picket_fetch_all_buffered_rows(void *cursor, void *result) {
    void *iterator = result == NULL ? NULL : find_buffer(cursor);
    return iterator == NULL ? result : append_rows(cursor, iterator, result, LONG_MAX);
}

void *picket_fetch_buffered_rows(void *cursor, void *result, void *size) {
    void *iterator = result == NULL ? NULL : find_buffer(cursor);
    if (iterator == NULL) {
        return result;
    }
    void *default_size = size == NULL ? get_attribute(cursor, "arraysize") : NULL;
    size = size == NULL ? default_size : size;
    long max_count = size == NULL ? 0 : CALL_HOST(long, "PyLong_AsLong", (void *))(size);
    release_object(default_size);
    bool is_unlimited = max_count < 0 || (max_count == 0 && is_size_zero_unlimited);
    return append_rows(cursor, iterator, result, is_unlimited ? LONG_MAX : max_count);
}

// Puts get_next_row into the descriptor Cursor.__next__, from which super() and new subclasses get
// it, and into the slots of root_class and class. The stable ABI has no setter for these, so this
// overwrites only a field that holds the original function.
static bool replace_iteration(void *root_class, void *class) {
    if (!is_cursor_class(root_class)) {
        return false;
    }
    void **root_slot = picket_get_type_field(root_class, ITERNEXT_FIELD_INDEX);
    void *function = *root_slot;
    if (function != get_next_row) {
        void *descriptor = get_attribute(root_class, "__next__");
        ptrdiff_t offset =
            descriptor == NULL || function == NULL ? 0 : picket_find_field(descriptor, function);
        if (offset != 0) {
            original_get_next_row = function;
            *(void **)((char *)descriptor + offset) = get_next_row;
            *root_slot = get_next_row;
        }
        release_object(descriptor);
    }
    void **slot = picket_get_type_field(class, ITERNEXT_FIELD_INDEX);
    if (*slot == original_get_next_row) {
        *slot = get_next_row;
    }
    return *root_slot == get_next_row;
}

// Classes belong to an interpreter, and a subclass can be older than the load, so each cursor
// needs this.
static bool prepare_class(void *cursor) {
    void *class = get_class(cursor);
    void *root_class = find_root_class(get_class(cursor));
    bool is_prepared = root_class != NULL && replace_iteration(root_class, class);
    clear_exception();
    release_object(root_class);
    release_object(class);
    return is_prepared;
}

bool picket_buffer_rows(void *cursor, void *(*fetch_all)(void *cursor, void *unused)) {
    // The row factory applies at the fetch, because a program can set it after the execute.
    void *factory = prepare_class(cursor) ? access_row_factory(cursor, NULL) : NULL;
    if (factory == NULL || !set_row_factory(cursor, FIND_HOST_SYMBOL("_Py_NoneStruct"))) {
        clear_exception();
        release_object(factory);
        return true;
    }
    void *rows = fetch_all(cursor, NULL);
    set_row_factory(cursor, factory);
    release_object(factory);
    bool is_buffered = rows != NULL && (CALL_HOST(ptrdiff_t, "PyList_Size", (void *))(rows) == 0 ||
                                        store_rows(cursor, rows));
    release_object(rows);
    return is_buffered;
}
