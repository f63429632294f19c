// Throws an exception for a commit that fails in the sqlite3_reset of better-sqlite3, which ignores
// that result. A rollback within that call is a failed commit. The connector does not use the hook.
#define _GNU_SOURCE
#include "node.h"

#include <errno.h>
#include <string.h>

#include "caller.h"
#include "connector.h"
#include "host.h"

// Functions of V8 and Node.js. A Local or MaybeLocal is passed as a pointer, and NULL is empty.
#define GET_ISOLATE "_ZN2v87Isolate13TryGetCurrentEv"
#define GET_CONTEXT "_ZN2v87Isolate17GetCurrentContextEv"
#define THROW_EXCEPTION "_ZN2v87Isolate14ThrowExceptionENS_5LocalINS_5ValueEEE"
#define CREATE_ERROR "_ZN4node14ErrnoExceptionEPN2v87IsolateEiPKcS4_S4_"
#define CREATE_STRING "_ZN2v86String11NewFromUtf8EPNS_7IsolateEPKcNS_13NewStringTypeEi"
#define COMPILE_SCRIPT                                                                             \
    "_ZN2v86Script7CompileENS_5LocalINS_7ContextEEENS1_INS_6StringEEEPNS_12ScriptOriginE"
#define RUN_SCRIPT "_ZN2v86Script3RunENS_5LocalINS_7ContextEEE"

#define FAILURE_MESSAGE "the commit of the statement has failed"
#define STATE_KEY "Symbol.for('picket.iterators')"

// From Node.js 22 on, the calls of V8 that follow the reset in an iterator's return() clear a
// pending exception. This script wraps that method, once in each thread. Neither script throws.
static const char wrap_iterators_script[] =
    "try {"
    "  if (!globalThis[" STATE_KEY "]) {"
    "    const state = { hasFailed: false };"
    "    Object.defineProperty(globalThis, " STATE_KEY ", { value: state });"
    "    const modules = process.getBuiltinModule('module')._cache;"
    "    for (const path of Object.keys(modules).filter((key) => "
    "key.endsWith('better_sqlite3.node'))) {"
    "      const prototype = modules[path].exports.StatementIterator.prototype;"
    "      const original = prototype.return;"
    "      prototype.return = function (...values) {"
    "        state.hasFailed = false;"
    "        const result = original.apply(this, values);"
    "        if (state.hasFailed) {"
    "          throw Object.assign(new Error('EIO, " FAILURE_MESSAGE
    "'), { errno: 5, code: 'EIO' });"
    "        }"
    "        return result;"
    "      };"
    "    }"
    "  }"
    "} catch {}";
static const char record_failure_script[] =
    "try { globalThis[" STATE_KEY "].hasFailed = true; } catch {}";

// Returns NULL outside a JavaScript thread.
static void *get_isolate(void) {
    return FIND_HOST_SYMBOL(GET_ISOLATE) && FIND_HOST_SYMBOL(THROW_EXCEPTION) &&
                   FIND_HOST_SYMBOL(CREATE_ERROR)
               ? CALL_HOST(void *, GET_ISOLATE, (void))()
               : NULL;
}

// The caller must be within a method of the connector, which has a handle scope.
static void run_script(void *isolate, const char *text) {
    if (!FIND_HOST_SYMBOL(GET_CONTEXT) || !FIND_HOST_SYMBOL(CREATE_STRING) ||
        !FIND_HOST_SYMBOL(COMPILE_SCRIPT) || !FIND_HOST_SYMBOL(RUN_SCRIPT)) {
        return;
    }
    void *context = CALL_HOST(void *, GET_CONTEXT, (void *))(isolate);
    void *source = context == NULL
                       ? NULL
                       : CALL_HOST(void *, CREATE_STRING,
                                   (void *, const char *, int, int))(isolate, text, 0, -1);
    void *script = source == NULL ? NULL
                                  : CALL_HOST(void *, COMPILE_SCRIPT,
                                              (void *, void *, void *))(context, source, NULL);
    if (script != NULL) {
        CALL_HOST(void *, RUN_SCRIPT, (void *, void *))(script, context);
    }
}

// V8 throws it when the connector's method returns, instead of passing on that method's result.
static void throw_error(void *isolate) {
    void *error =
        CALL_HOST(void *, CREATE_ERROR, (void *, int, const char *, const char *, const char *))(
            isolate, EIO, NULL, FAILURE_MESSAGE, NULL);
    CALL_HOST(void *, THROW_EXCEPTION, (void *, void *))(isolate, error);
}

static void handle_rollback(void *connection) {
    const abi_function *slots = picket_find_copy(__builtin_return_address(0));
    void *isolate = get_isolate();
    Dl_info caller;
    // The reset after a step with SQLITE_BUSY rolls back too, and the connector reports that.
    if (isolate == NULL || !((int (*)(sqlite3 *))slots[SLOT_get_autocommit])(connection) ||
        ((int (*)(sqlite3 *))slots[SLOT_errcode])(connection) == ABI_BUSY ||
        !dladdr(picket_find_caller(slots[SLOT_reset]), &caller) || caller.dli_sname == NULL ||
        !picket_has_database(connection, slots)) {
        return;
    }
    // The methods other than Statement.get and an iterator's early end report the error.
    if (strstr(caller.dli_sname, "17StatementIterator")) {
        run_script(isolate, record_failure_script);
        throw_error(isolate);
    } else if (strstr(caller.dli_sname, "9Statement6JS_get")) {
        throw_error(isolate);
    }
}

void picket_watch_node_connection(sqlite3 *connection, const abi_function *slots) {
    void *isolate = get_isolate();
    if (isolate != NULL) {
        ((void *(*)(sqlite3 *, void (*)(void *), void *))slots[SLOT_rollback_hook])(
            connection, handle_rollback, connection);
        run_script(isolate, wrap_iterators_script);
    }
}
