// Throws an exception for a commit that fails in a sqlite3_reset or sqlite3_finalize whose result
// better-sqlite3 or node:sqlite ignores. A rollback within such a call is a failed commit. Neither
// connector uses the hook.
#define _GNU_SOURCE
#include "node.h"

#include <errno.h>
#include <stdio.h>
#include <stdlib.h>

#include "caller.h"
#include "connector.h"
#include "host.h"
#include "node_iterator.h"

// Functions of V8 and Node.js. A Local or MaybeLocal is passed as a pointer, and NULL is empty.
#define GET_ISOLATE "_ZN2v87Isolate13TryGetCurrentEv"
#define GET_CONTEXT "_ZN2v87Isolate17GetCurrentContextEv"
#define THROW_EXCEPTION "_ZN2v87Isolate14ThrowExceptionENS_5LocalINS_5ValueEEE"
#define CREATE_ERROR "_ZN4node14ErrnoExceptionEPN2v87IsolateEiPKcS4_S4_"
#define CREATE_STRING "_ZN2v86String11NewFromUtf8EPNS_7IsolateEPKcNS_13NewStringTypeEi"
#define COMPILE_SCRIPT                                                                             \
    "_ZN2v86Script7CompileENS_5LocalINS_7ContextEEENS1_INS_6StringEEEPNS_12ScriptOriginE"
#define RUN_SCRIPT "_ZN2v86Script3RunENS_5LocalINS_7ContextEEE"
#define CONVERT_TO_BOOLEAN "_ZNK2v85Value12BooleanValueEPNS_7IsolateE"
#define IS_TERMINATING "_ZN2v87Isolate22IsExecutionTerminatingEv"
#define CANCEL_TERMINATION "_ZN2v87Isolate24CancelTerminateExecutionEv"
#define REQUEST_TERMINATION "_ZN2v87Isolate18TerminateExecutionEv"

#define BUILTIN_NAMESPACE "_ZN4node6sqlite" // Of node:sqlite.

// Wraps the two methods of better-sqlite3 that drop the result, once for each addon in a thread. An
// exception from the hook would not do: from Node.js 22 on, the calls of V8 that follow the reset
// in an iterator's return() clear it. The addon's percent-encoded path precedes this script, whose
// result says whether that addon has those methods. No script throws.
static const char wrap_addon_script[] =
    "try { (() => {" SCRIPT_PROLOGUE
    "  const { _cache } = process.getBuiltinModule?.('module') ?? process.mainModule.constructor;"
    "  const { Database, Statement, StatementIterator } = _cache[decodeURIComponent(path)].exports;"
    "  if (!Statement.prototype.get || !StatementIterator.prototype.return) return false;"
    "  if (!markWrapped(Statement.prototype)) return true;"
    "  wrapStatements(Statement.prototype, (self) => self.database, (self) => self.source);"
    "  wrapCall(Database.prototype, 'exec', (database) => database, (database, sql) => sql);"
    "  const checkCommit = (original) => function (...values) {"
    "    state.hasFailed = false;"
    "    const result = original.apply(this, values);"
    "    if (!state.hasFailed) return result;"
    "    state.hasFailed = false;"
    "    throw Object.assign(new Error('EIO, " DROPPED_COMMIT_MESSAGE
    "'), { errno: 5, code: 'EIO' });"
    "  };"
    "  wrapMethod(Statement.prototype, 'get', checkCommit);"
    "  wrapMethod(StatementIterator.prototype, 'return', checkCommit);"
    "  return true;"
    "})(); } catch { false; }";
static const char record_failure_script[] =
    "try { globalThis[" STATE_KEY "].hasFailed = true; } catch {}";

// A statement of node:sqlite does not name its database, so Statement adds a private field to it.
// The Symbol.dispose method discards every exception of close().
static const char wrap_builtin_script[] =
    "try { (() => {" SCRIPT_PROLOGUE "  const sqlite = process.getBuiltinModule('node:sqlite');"
    "  const { DatabaseSync: { prototype }, StatementSync } = sqlite;"
    "  if (!markWrapped(prototype)) return;"
    "  class Statement extends function (object) { return object; } {"
    "    #database;"
    "    constructor(object, database) { super(object); this.#database = database; }"
    "    static getDatabase = (object) => #database in object ? object.#database : undefined;"
    "  }"
    "  wrapStatements(StatementSync.prototype, Statement.getDatabase, (self) => self.sourceSQL);"
    "  wrapCall(prototype, 'exec', (database) => database, (database, sql) => sql);"
    "  wrapMethod(prototype, 'prepare', (original) => function (...values) {"
    "    return new Statement(original.apply(this, values), this);"
    "  });"
    "  wrapMethod(prototype, 'createTagStore', (original) => function (...values) {"
    "    const store = original.apply(this, values), getSQL = (self, parts) => parts.join('?');"
    "    const methods = Object.getPrototypeOf(store);"
    "    if (markWrapped(methods)) wrapStatements(methods, (self) => self.db, getSQL);"
    "    return store;"
    "  });"
    "  const { close } = prototype;"
    "  wrapMethod(prototype, Symbol.dispose, () => function () {"
    "    try { close.call(this); } catch (error) { if (error?.code === 'EIO') throw error; }"
    "  });"
    "})(); } catch {}";

// Returns NULL outside a JavaScript thread.
static void *get_isolate(void) {
    return FIND_HOST_SYMBOL(GET_ISOLATE) && FIND_HOST_SYMBOL(THROW_EXCEPTION) &&
                   FIND_HOST_SYMBOL(CREATE_ERROR)
               ? CALL_HOST(void *, GET_ISOLATE, (void))()
               : NULL;
}

// V8 ends a thread, as for Worker.terminate(), in the next script that runs. If that is one of the
// extension, the connector's next call of V8 would fail, or would clear the termination. So this
// requests it anew, for the program's own code.
static void postpone_termination(void *isolate) {
    if (FIND_HOST_SYMBOL(IS_TERMINATING) && FIND_HOST_SYMBOL(CANCEL_TERMINATION) &&
        FIND_HOST_SYMBOL(REQUEST_TERMINATION) &&
        CALL_HOST(bool, IS_TERMINATING, (void *))(isolate)) {
        CALL_HOST(void, CANCEL_TERMINATION, (void *))(isolate);
        CALL_HOST(void, REQUEST_TERMINATION, (void *))(isolate);
    }
}

// The caller must be within a method of the connector, which has a handle scope. Returns whether
// the result of the script is truthy.
static bool run_script(void *isolate, const char *text) {
    if (!FIND_HOST_SYMBOL(GET_CONTEXT) || !FIND_HOST_SYMBOL(CREATE_STRING) ||
        !FIND_HOST_SYMBOL(COMPILE_SCRIPT) || !FIND_HOST_SYMBOL(RUN_SCRIPT) ||
        !FIND_HOST_SYMBOL(CONVERT_TO_BOOLEAN)) {
        return false;
    }
    void *context = CALL_HOST(void *, GET_CONTEXT, (void *))(isolate);
    void *source = context == NULL
                       ? NULL
                       : CALL_HOST(void *, CREATE_STRING,
                                   (void *, const char *, int, int))(isolate, text, 0, -1);
    void *script = source == NULL ? NULL
                                  : CALL_HOST(void *, COMPILE_SCRIPT,
                                              (void *, void *, void *))(context, source, NULL);
    void *result =
        script == NULL ? NULL : CALL_HOST(void *, RUN_SCRIPT, (void *, void *))(script, context);
    if (result == NULL) {
        postpone_termination(isolate);
    }
    return result != NULL && CALL_HOST(bool, CONVERT_TO_BOOLEAN, (void *, void *))(result, isolate);
}

// Runs wrap_addon_script for the shared object that contains address.
static bool wrap_addon(void *isolate, const void *address) {
    Dl_info location;
    char *script = NULL;
    size_t size;
    FILE *stream = dladdr(address, &location) != 0 ? open_memstream(&script, &size) : NULL;
    if (stream == NULL) {
        return false;
    }
    fputs("{ const path = '", stream);
    for (const char *byte = location.dli_fname; *byte != '\0'; byte++) {
        fprintf(stream, "%%%02x", (unsigned char)*byte);
    }
    fprintf(stream, "'; %s }", wrap_addon_script);
    bool is_wrapped = fclose(stream) == 0 && run_script(isolate, script);
    free(script);
    return is_wrapped;
}

// V8 throws it when the connector's method returns, instead of passing on that method's result.
static void throw_error(void *isolate) {
    void *error =
        CALL_HOST(void *, CREATE_ERROR, (void *, int, const char *, const char *, const char *))(
            isolate, EIO, NULL, DROPPED_COMMIT_MESSAGE, NULL);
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

// A connector reports the error of a statement that it has run to its end.
static bool is_failed_commit_after_row(sqlite3 *connection, const abi_function *slots) {
    return is_failed_commit(connection, slots, SLOT_reset) &&
           picket_has_pending_write(connection, slots, picket_has_unread_row);
}

static void handle_wrapped_addon_rollback(void *connection) {
    if (is_failed_commit_after_row(connection, picket_find_copy(__builtin_return_address(0)))) {
        run_script(get_isolate(), record_failure_script);
    }
}

// Is for an addon of another connector, or one that a bundler has loaded with process.dlopen. The
// run() of better-sqlite3 reports the error, and exports its name before version 13.
static void handle_addon_rollback(void *connection) {
    if (is_failed_commit_after_row(connection, picket_find_copy(__builtin_return_address(0))) &&
        !picket_has_named_caller("9Statement6JS_run")) {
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

// An addon contains its copy of SQLite, unless it was built to link one.
void picket_watch_node_connection(sqlite3 *connection, const abi_function *slots) {
    void *isolate = get_isolate();
    if (isolate == NULL) {
        return;
    }
    void (*hook)(void *) = handle_addon_rollback;
    if (wrap_addon(isolate, slots) || wrap_addon(isolate, picket_find_external_caller(slots))) {
        hook = handle_wrapped_addon_rollback;
    } else if (picket_has_named_caller(BUILTIN_NAMESPACE)) {
        hook = handle_builtin_rollback;
        run_script(isolate, wrap_builtin_script);
    }
    picket_set_rollback_hook(connection, slots, hook);
    picket_add_node_functions(connection, slots);
}
