// Throws an exception for a commit that fails in a sqlite3_reset or sqlite3_finalize whose result
// better-sqlite3 or node:sqlite ignores. A rollback within such a call is a failed commit. Neither
// connector uses the hook.
#define _GNU_SOURCE
#include "node.h"

#include <errno.h>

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

#define BUILTIN_NAMESPACE "_ZN4node6sqlite" // Of node:sqlite.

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

// The Symbol.dispose method of node:sqlite discards every exception of close().
static const char replace_dispose_script[] =
    "try {"
    "  const { prototype } = process.getBuiltinModule('node:sqlite').DatabaseSync;"
    "  const { close } = prototype, key = Symbol.for('picket.dispose');"
    "  if (prototype[Symbol.dispose] && !prototype[key]) {"
    "    Object.defineProperty(prototype, key, { value: true });"
    "    prototype[Symbol.dispose] = function () {"
    "      try { close.call(this); } catch (error) { if (error?.code === 'EIO') throw error; }"
    "    };"
    "  }"
    "} catch {}";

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

// Reports whether a rollback is that of a failed commit in the function of slot_index.
static bool is_failed_commit(sqlite3 *connection, const abi_function *slots, int slot_index) {
    // The reset after a step with SQLITE_BUSY rolls back too, and the connector reports that.
    // Beside a write with an unread row, that code is from another statement.
    return get_isolate() != NULL && ((int (*)(sqlite3 *))slots[SLOT_get_autocommit])(connection) &&
           (((int (*)(sqlite3 *))slots[SLOT_errcode])(connection) != ABI_BUSY ||
            picket_has_pending_write(connection, slots, picket_has_unread_row)) &&
           picket_find_caller(slots[slot_index]) != NULL && picket_has_database(connection, slots);
}

// The methods other than Statement.get and an iterator's early end report the error.
static void handle_addon_rollback(void *connection) {
    if (!is_failed_commit(connection, picket_find_copy(__builtin_return_address(0)), SLOT_reset)) {
        return;
    }
    if (picket_has_named_caller("17StatementIterator")) {
        run_script(get_isolate(), record_failure_script);
        throw_error(get_isolate());
    } else if (picket_has_named_caller("9Statement6JS_get")) {
        throw_error(get_isolate());
    }
}

// The close() of a statement can leave only the frame of Finalize, which destructors call too.
static bool is_in_builtin_close(void) {
    return picket_has_named_caller("Sync5CloseERKN2v8") ||
           (picket_has_named_caller("13StatementSync8Finalize") &&
            !picket_has_named_caller("13StatementSyncD") &&
            !picket_has_named_caller("12DatabaseSync"));
}

// node:sqlite also ignores the commit of an unfinished statement in close(). The get() of Node.js
// 22 resets its statement in a tail call, which leaves no frame. A destructor must not throw.
static void handle_builtin_rollback(void *connection) {
    const abi_function *slots = picket_find_copy(__builtin_return_address(0));
    bool is_ignored =
        is_failed_commit(connection, slots, SLOT_reset)
            ? !picket_has_named_caller(BUILTIN_NAMESPACE) ||
                  picket_has_named_caller("3GetERKN2v8") ||
                  picket_has_named_caller("21StatementSyncIterator6Return")
            : is_failed_commit(connection, slots, SLOT_finalize) && is_in_builtin_close();
    if (is_ignored) {
        throw_error(get_isolate());
    }
}

static void set_rollback_hook(sqlite3 *connection, const abi_function *slots,
                              void (*hook)(void *)) {
    ((void *(*)(sqlite3 *, void (*)(void *), void *))slots[SLOT_rollback_hook])(connection, hook,
                                                                                connection);
}

void picket_watch_node_connection(sqlite3 *connection, const abi_function *slots) {
    void *isolate = get_isolate();
    if (isolate != NULL) {
        set_rollback_hook(connection, slots, handle_addon_rollback);
        run_script(isolate, wrap_iterators_script);
    }
}

void picket_watch_builtin_connection(sqlite3 *connection, const abi_function *slots) {
    void *isolate = get_isolate();
    if (isolate != NULL && picket_has_named_caller(BUILTIN_NAMESPACE)) {
        set_rollback_hook(connection, slots, handle_builtin_rollback);
        run_script(isolate, replace_dispose_script);
    }
}
