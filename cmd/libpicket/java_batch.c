// A call that begins and commits a transaction leaves none open after an error. A pool knows only
// the transactions of setAutoCommit, and would lend the connection to a borrower that never
// commits.
//
// No callback of SQLite reports the failure of sqlite3_exec, so this wraps the native method. It
// also wraps that of sqlite3_prepare, because both must first apply the rule of java_pool.c,
// and that of sqlite3_step, whose result java.c can replace.
#define _GNU_SOURCE
#include "java_batch.h"

#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "caller.h"
#include "connection.h"
#include "connector.h"
#include "failure.h"
#include "java.h"
#include "java_pool.h"
#include "jni_calls.h"
#include "statement_kind.h"

typedef int exec_method(jni_interface environment, void *database, void *sql);
typedef int64_t prepare_method(jni_interface environment, void *database, void *sql);
typedef int step_method(jni_interface environment, void *database, int64_t statement);

// Each class loader can have its own copy of sqlite-jdbc.
typedef struct wrapped_class {
    void *class; // A weak reference, so that the class loader can be unloaded.
    void *pointer_field;
    exec_method *exec;
    prepare_method *prepare;
    step_method *step;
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

static wrapped_class *find_wrapped_class(jni_interface environment, void *database) {
    wrapped_class *wrapped = first_class;
    while (
        !is_instance(environment, database,
                     CALL_JNI(void *, NEW_LOCAL_REF_INDEX, void *)(environment, wrapped->class))) {
        wrapped = wrapped->next;
    }
    return wrapped;
}

// Returns NULL after the close.
static sqlite3 *get_handle(jni_interface environment, wrapped_class *wrapped, void *database) {
    return (sqlite3 *)(intptr_t)CALL_JNI(int64_t, GET_LONG_FIELD_INDEX, void *,
                                         void *)(environment, database, wrapped->pointer_field);
}

// These three methods are synchronized, as are all others that use the connection.
static int64_t prepare_statement(jni_interface environment, void *database, void *sql) {
    wrapped_class *wrapped = find_wrapped_class(environment, database);
    sqlite3 *connection = get_handle(environment, wrapped, database);
    int64_t statement = picket_check_borrower(environment, connection, wrapped->slots)
                            ? wrapped->prepare(environment, database, sql)
                            : 0;
    if (has_exception(environment)) {
        picket_record_borrower_work(connection);
    }
    return statement;
}

static int step_statement(jni_interface environment, void *database, int64_t statement) {
    wrapped_class *wrapped = find_wrapped_class(environment, database);
    int code = wrapped->step(environment, database, statement);
    return code == ABI_ROW || code == ABI_DONE || has_exception(environment)
               ? code
               : picket_replace_failed_begin(wrapped->slots, (void *)(intptr_t)statement, code);
}

static int execute_batch(jni_interface environment, void *database, void *sql) {
    wrapped_class *wrapped = find_wrapped_class(environment, database);
    const abi_function *slots = wrapped->slots;
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    sqlite3 *connection = get_handle(environment, wrapped, database);
    if (!picket_check_borrower(environment, connection, slots)) {
        return ABI_ERROR;
    }
    bool was_autocommit = connection != NULL && sqlite.get_autocommit(connection);
    bool was_in_batch = picket_swap_thread_flag(true);
    int code = wrapped->exec(environment, database, sql);
    picket_swap_thread_flag(was_in_batch);
    if (has_exception(environment)) {
        picket_record_borrower_work(connection);
    }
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

// Sets the methods of wrapped, if the shared object that contains address has all of them.
static bool find_methods(wrapped_class *wrapped, const void *address) {
    Dl_info location;
    void *library = address != NULL && dladdr(address, &location) != 0
                        ? dlopen(location.dli_fname, RTLD_LAZY | RTLD_NOLOAD)
                        : NULL;
    if (library == NULL) {
        return false;
    }
    wrapped->exec = (exec_method *)dlsym(library, "Java_org_sqlite_core_NativeDB__1exec_1utf8");
    wrapped->prepare =
        (prepare_method *)dlsym(library, "Java_org_sqlite_core_NativeDB_prepare_1utf8");
    wrapped->step = (step_method *)dlsym(library, "Java_org_sqlite_core_NativeDB_step");
    dlclose(library);
    return wrapped->exec != NULL && wrapped->prepare != NULL && wrapped->step != NULL;
}

// The connector's library contains SQLite, or calls it.
static void wrap_class(jni_interface environment, void *class, const abi_function *slots) {
    wrapped_class candidate = {.slots = slots};
    bool has_methods = find_methods(&candidate, (const void *)slots[SLOT_exec]) ||
                       find_methods(&candidate, picket_find_external_caller(slots));
    candidate.pointer_field = CALL_JNI(void *, GET_FIELD_ID_INDEX, void *, const char *,
                                       const char *)(environment, class, "pointer", "J");
    if (!has_methods || candidate.pointer_field == NULL) {
        return;
    }
    candidate.class = CALL_JNI(void *, NEW_WEAK_GLOBAL_REF_INDEX, void *)(environment, class);
    wrapped_class *wrapped = candidate.class != NULL ? malloc(sizeof *wrapped) : NULL;
    if (wrapped != NULL) {
        *wrapped = candidate;
        while (!atomic_compare_exchange_weak(&first_class, &wrapped->next, wrapped)) {
        }
        const void *methods[][3] = {{"_exec_utf8", "([B)I", (const void *)execute_batch},
                                    {"prepare_utf8", "([B)J", (const void *)prepare_statement},
                                    {"step", "(J)I", (const void *)step_statement}};
        CALL_JNI(int, REGISTER_NATIVES_INDEX, void *, const void *, int)
        (environment, class, methods, COUNT(methods));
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
