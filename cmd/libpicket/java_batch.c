// A call that begins and commits a transaction leaves none open after an error. A pool knows only
// the transactions of setAutoCommit, and would lend the connection to a borrower that never
// commits.
//
// No callback of SQLite reports the failure of sqlite3_exec, so this wraps the native method.
#define _GNU_SOURCE
#include "java_batch.h"

#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "caller.h"
#include "connection.h"
#include "failure.h"
#include "jni_calls.h"
#include "statement_kind.h"

typedef int exec_method(jni_interface environment, void *database, void *sql);

// Each class loader can have its own copy of sqlite-jdbc.
typedef struct wrapped_class {
    void *class, *pointer_field;
    exec_method *exec;
    const abi_function *slots;
    struct wrapped_class *next;
} wrapped_class;

static wrapped_class *_Atomic first_class;

// Returns the text after the first statement of sql, or NULL. A literal, a comment or a trigger can
// contain a semicolon too.
static char *skip_statement(const abi_function *slots, char *sql) {
    char *end = sql;
    for (bool is_complete = false; !is_complete && (end = strchr(end, ';')) != NULL;) {
        char next = *++end;
        *end = '\0';
        is_complete = ((int (*)(const char *))slots[SLOT_complete])(sql);
        *end = next;
    }
    return end;
}

static bool has_commit(jni_interface environment, const abi_function *slots, void *sql) {
    int length = get_length(environment, sql);
    char *text = calloc((size_t)length + 1, 1), *statement = text;
    if (text == NULL) {
        return true;
    }
    CALL_JNI(void, GET_BYTE_ARRAY_REGION_INDEX, void *, int, int, char *)
    (environment, sql, 0, length, text);
    while (statement != NULL && picket_classify_statement(statement) != STATEMENT_COMMIT) {
        statement = skip_statement(slots, statement);
    }
    bool is_found = statement != NULL;
    free(text);
    return is_found;
}

// The method is synchronized, as are all others that use the connection.
static int execute_batch(jni_interface environment, void *database, void *sql) {
    wrapped_class *wrapped = first_class;
    while (!is_instance(environment, database, wrapped->class)) {
        wrapped = wrapped->next;
    }
    const abi_function *slots = wrapped->slots;
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    sqlite3 *connection =
        (sqlite3 *)(intptr_t)CALL_JNI(int64_t, GET_LONG_FIELD_INDEX, void *,
                                      void *)(environment, database, wrapped->pointer_field);
    bool was_autocommit = connection != NULL && sqlite.get_autocommit(connection);
    int code = wrapped->exec(environment, database, sql);
    if (was_autocommit && has_exception(environment) && !sqlite.get_autocommit(connection)) {
        void *exception =
            ((void *(*)(jni_interface))(*environment)[EXCEPTION_OCCURRED_INDEX])(environment);
        clear_exception(environment); // The rollback can call the program's listener.
        if (has_commit(environment, slots, sql)) {
            picket_abort_transaction(&sqlite, connection);
        }
        clear_exception(environment);
        CALL_JNI(int, THROW_INDEX, void *)(environment, exception);
    }
    return code;
}

// Returns NULL unless the shared object that contains address has the method.
static exec_method *find_exec_method(const void *address) {
    Dl_info location;
    void *library = address != NULL && dladdr(address, &location) != 0
                        ? dlopen(location.dli_fname, RTLD_LAZY | RTLD_NOLOAD)
                        : NULL;
    exec_method *method = NULL;
    if (library != NULL) {
        method = (exec_method *)dlsym(library, "Java_org_sqlite_core_NativeDB__1exec_1utf8");
        dlclose(library);
    }
    return method;
}

// The connector's library contains SQLite, or calls it.
static void wrap_class(jni_interface environment, void *class, const abi_function *slots) {
    wrapped_class candidate = {.exec = find_exec_method((const void *)slots[SLOT_exec]),
                               .slots = slots};
    if (candidate.exec == NULL) {
        candidate.exec = find_exec_method(picket_find_external_caller(slots));
    }
    candidate.pointer_field = CALL_JNI(void *, GET_FIELD_ID_INDEX, void *, const char *,
                                       const char *)(environment, class, "pointer", "J");
    if (candidate.exec == NULL || candidate.pointer_field == NULL) {
        return;
    }
    candidate.class = CALL_JNI(void *, NEW_GLOBAL_REF_INDEX, void *)(environment, class);
    wrapped_class *wrapped = candidate.class != NULL ? malloc(sizeof *wrapped) : NULL;
    if (wrapped != NULL) {
        *wrapped = candidate;
        while (!atomic_compare_exchange_weak(&first_class, &wrapped->next, wrapped)) {
        }
        const void *method[] = {"_exec_utf8", "([B)I", (const void *)execute_batch};
        CALL_JNI(int, REGISTER_NATIVES_INDEX, void *, const void *, int)
        (environment, class, method, 1);
    }
}

void picket_wrap_java_batches(const abi_function *slots) {
    jni_interface environment = get_environment();
    if (environment == NULL || has_exception(environment)) {
        return;
    }
    void *class = find_class(environment, "org/sqlite/core/NativeDB");
    wrapped_class *wrapped = first_class;
    while (class != NULL && wrapped != NULL &&
           !CALL_JNI(unsigned char, IS_SAME_OBJECT_INDEX, void *, void *)(environment, class,
                                                                          wrapped->class)) {
        wrapped = wrapped->next;
    }
    if (class != NULL && wrapped == NULL) {
        wrap_class(environment, class, slots);
    }
    clear_exception(environment);
}
