// Wraps the native method by which sqlite-jdbc calls sqlite3_step, because no callback of SQLite
// can replace a result, or refuse a write without a rollback.
#define _GNU_SOURCE
#include "java_step.h"

#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>

#include "caller.h"
#include "connector.h"
#include "java.h"
#include "jni_calls.h"
#include "statement_kind.h"

typedef int step_method(jni_interface environment, void *database, int64_t statement);

// Each class loader can have its own copy of sqlite-jdbc.
typedef struct wrapped_class {
    void *class; // A weak reference, so that the class loader can be unloaded.
    step_method *step;
    const abi_function *slots;
    struct wrapped_class *next;
} wrapped_class;

static wrapped_class *_Atomic first_class;

static wrapped_class *find_wrapped_class(jni_interface environment, void *database) {
    wrapped_class *wrapped = first_class;
    while (
        !is_instance(environment, database,
                     CALL_JNI(void *, NEW_LOCAL_REF_INDEX, void *)(environment, wrapped->class))) {
        wrapped = wrapped->next;
    }
    return wrapped;
}

// In autocommit mode, a write with unread rows makes the connector's own COMMIT fail, and later
// writes would join the transaction that this leaves open. So its BEGIN is refused, which it
// ignores, and a write without rows gets the SQLITE_BUSY of that COMMIT before it has run. No such
// COMMIT follows a ResultSet. The thread's flag says that the previous step was beside such a
// write.
static int check_unfinished_write(const abi_function *slots, void *statement) {
    abi_routines sqlite = {ABI_ROUTINES(LOAD_FIELD)};
    sqlite3 *connection = picket_get_connection(slots, statement);
    bool is_beside_write = sqlite.get_autocommit(connection) &&
                           sqlite.txn_state(connection, NULL) == ABI_TXN_WRITE &&
                           picket_has_database(connection, slots);
    bool was_beside_write = picket_swap_thread_flag(is_beside_write);
    if (!is_beside_write || sqlite.stmt_busy(statement)) {
        return ABI_OK;
    }
    if (picket_classify_statement(sqlite.sql(statement)) == STATEMENT_BEGIN) {
        return was_beside_write && picket_is_ensuring_autocommit() ? ABI_ERROR : ABI_OK;
    }
    return sqlite.stmt_readonly(statement) || sqlite.column_name(statement, 0) != NULL ? ABI_OK
                                                                                       : ABI_BUSY;
}

// The method is synchronized, as are all others that use the connection.
static int step_statement(jni_interface environment, void *database, int64_t address) {
    wrapped_class *wrapped = find_wrapped_class(environment, database);
    void *statement = (void *)(intptr_t)address;
    int code = statement != NULL ? check_unfinished_write(wrapped->slots, statement) : ABI_OK;
    if (code != ABI_OK) {
        return code;
    }
    code = wrapped->step(environment, database, address);
    return code == ABI_ROW || code == ABI_DONE || has_exception(environment)
               ? code
               : picket_replace_failed_begin(wrapped->slots, statement, code);
}

// Returns the method of the shared object that contains address, or NULL.
static step_method *find_step_method(const void *address) {
    Dl_info location;
    void *library = address != NULL && dladdr(address, &location) != 0
                        ? dlopen(location.dli_fname, RTLD_LAZY | RTLD_NOLOAD)
                        : NULL;
    if (library == NULL) {
        return NULL;
    }
    step_method *step = (step_method *)dlsym(library, "Java_org_sqlite_core_NativeDB_step");
    dlclose(library);
    return step;
}

// The connector's library contains SQLite, or calls it.
static void wrap_class(jni_interface environment, void *class, const abi_function *slots) {
    step_method *step = find_step_method((const void *)slots[SLOT_exec]);
    step = step != NULL ? step : find_step_method(picket_find_external_caller(slots));
    void *reference = step != NULL
                          ? CALL_JNI(void *, NEW_WEAK_GLOBAL_REF_INDEX, void *)(environment, class)
                          : NULL;
    wrapped_class *wrapped = reference != NULL ? malloc(sizeof *wrapped) : NULL;
    if (wrapped != NULL) {
        *wrapped = (wrapped_class){reference, step, slots, NULL};
        while (!atomic_compare_exchange_weak(&first_class, &wrapped->next, wrapped)) {
        }
        const void *method[] = {"step", "(J)I", (const void *)step_statement};
        CALL_JNI(int, REGISTER_NATIVES_INDEX, void *, const void *, int)
        (environment, class, method, 1);
    }
}

void picket_wrap_java_step(const abi_function *slots) {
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
