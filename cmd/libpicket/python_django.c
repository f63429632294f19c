// A transaction that SQL has begun on a connection with a Picket database ends with the Django
// request that has begun it. Django knows only those of atomic() and set_autocommit(), and with
// CONN_MAX_AGE the next request's writes would join any other.
//
// A request has begun a transaction only if its WSGIHandler is the outermost handler on the stack
// of the BEGIN. It ends when its response has closed it, and each receiver of request_finished has
// run. The requests of an ASGIHandler can overlap, and are ignored.
//
// After the rollback, a later write could be the rest of that transaction. So the first write and
// the first commit() fail, unless a request or the program's rollback() precedes them. Later ones
// succeed, because middleware whose write fails would never start the next request.
#define _GNU_SOURCE
#include "python_django.h"

#include "python_connection.h"
#include "python_object.h"
#include "statement_kind.h"

static const char wrap_method_script[] =
    "import contextlib, sqlite3, sys, weakref\n"
    "from django.core import signals\n"
    "from django.core.handlers.wsgi import WSGIHandler\n"
    "from django.db import OperationalError, connections\n"
    "owners = weakref.WeakValueDictionary()  # From the id of a connection to a request's close.\n"
    "def list_databases():\n"
    "    return [connections[name] for name in connections\n"
    "            if hasattr(connections._connections, name)]\n"
    "def find_outermost_call():\n"
    "    frame, outermost = sys._getframe(), None\n"
    "    while frame is not None:\n"
    "        if (frame.f_code.co_name == 'get_response'\n"
    "                and frame.f_globals.get('__name__') == 'django.core.handlers.base'):\n"
    "            outermost = frame\n"
    "        frame = frame.f_back\n"
    "    return {} if outermost is None else outermost.f_locals\n"
    "def wrap_close(request):\n"
    "    original = request.close\n"
    "    def close():\n"
    "        if not find_outermost_call():\n"
    "            vars(request).pop('close', None)\n"
    "            owner = vars(request).pop('picket_close', None)\n"
    "            for database in list_databases() if owner else []:\n"
    "                if owners.get(id(database.connection)) is owner:\n"
    "                    database.picket_ending_owner = owner\n"
    "        return original()\n"
    "    request.close = request.picket_close = close\n"
    "    return close\n"
    "def record_owner(connection):\n"
    "    owners.pop(id(connection), None)\n"
    "    call = find_outermost_call()\n"
    "    if isinstance(call.get('self'), WSGIHandler) and 'request' in call:\n"
    "        request = call['request']\n"
    "        owners[id(connection)] = vars(request).get('picket_close') or wrap_close(request)\n"
    "def run_pragma(connection, text):\n"
    "    with contextlib.suppress(sqlite3.DatabaseError):  # A close or an authorizer.\n"
    "        cursor = sqlite3.Cursor(connection)\n"
    "        cursor.row_factory = None\n"
    "        return cursor.execute('PRAGMA ' + text).fetchall()\n"
    "def refuse_writes(database, connection):\n"
    "    was_query_only = run_pragma(connection, 'query_only') == [(1,)]\n"
    "    is_restored = False\n"
    "    def restore_query_only():\n"
    "        nonlocal is_restored\n"
    "        with contextlib.suppress(ValueError):  # The program can replace the list.\n"
    "            database.execute_wrappers.remove(run_statement)\n"
    "        if not is_restored and database.connection is connection:\n"
    "            run_pragma(connection, f'query_only = {was_query_only:d}')\n"
    "        is_restored = True\n"
    "    def run_statement(execute, *values):\n"
    "        try:\n"
    "            return execute(*values)\n"
    "        except OperationalError as error:\n"
    "            if 'attempt to write a readonly database' in str(error):\n"
    "                restore_query_only()\n"
    "            raise\n"
    "    def accept_writes():\n"
    "        del database._commit, database._rollback, database.picket_accept_writes\n"
    "        restore_query_only()\n"
    "    def commit():\n"
    "        accept_writes()\n"
    "        if database.connection is connection:\n"
    "            raise OperationalError(\n"
    "                'the end of its request has rolled back the transaction, '\n"
    "                'expected a COMMIT within that request')\n"
    "        return database._commit()\n"
    "    def rollback():\n"
    "        accept_writes()\n"
    "        return database._rollback()\n"
    "    run_pragma(connection, 'query_only = 1')\n"
    "    database.execute_wrappers.insert(0, run_statement)  # The program pops its own.\n"
    "    database._commit, database._rollback = commit, rollback\n"
    "    database.picket_accept_writes = accept_writes\n"
    "def end_transactions():\n"
    "    for database in list_databases():\n"
    "        owner = vars(database).pop('picket_ending_owner', None)\n"
    "        connection = database.connection if owner else None\n"
    "        if (isinstance(connection, sqlite3.Connection)\n"
    "                and owners.get(id(connection)) is owner\n"
    "                and database.autocommit and not database.in_atomic_block\n"
    "                and has_transaction(connection)):\n"
    "            end_refusal(database)\n"
    "            refuse_writes(database, connection)\n"
    "            connection.rollback()\n"
    "def end_refusal(database):\n"
    "    if 'picket_accept_writes' in vars(database):\n"
    "        database.picket_accept_writes()\n"
    "send_started, send_finished = signals.request_started.send, signals.request_finished.send\n"
    "def start_request(*values, **options):\n"
    "    for database in list_databases():\n"
    "        end_refusal(database)\n"
    "    return send_started(*values, **options)\n"
    "def finish_request(*values, **options):\n"
    "    try:\n"
    "        return send_finished(*values, **options)\n"
    "    finally:\n"
    "        end_transactions()\n"
    "signals.request_started.send, signals.request_finished.send = start_request, finish_request\n"
    "backend.picket_record_owner = record_owner\n";

static void *has_transaction(void *unused, void *connection) {
    return CALL_HOST(void *, "PyBool_FromLong",
                     (long))(picket_watch_connection(connection) == CONNECTION_IN_TRANSACTION);
}

static void wrap_backend(void *backend) {
    enum { PY_FILE_INPUT = 257 };
    static method_definition method = {"has_transaction", (abi_function)has_transaction, METH_O,
                                       NULL};
    void *globals = CALL_HOST(void *, "Py_BuildValue", (const char *, ...))(
        "{sOsN}", "backend", backend, method.name,
        CALL_HOST(void *, "PyCFunction_NewEx", (void *, void *, void *))(&method, NULL, NULL));
    if (globals != NULL) {
        release_object(
            CALL_HOST(void *, "PyRun_StringFlags", (const char *, int, void *, void *, void *))(
                wrap_method_script, PY_FILE_INPUT, globals, globals, NULL));
    }
    release_object(globals);
    clear_exception(); // The next transaction repeats the attempt.
}

// The program can import Django after the load of the extension, and in each interpreter.
bool picket_record_django_owner(void *connection, const char *sql) {
    static const char name[] = "picket_record_owner";
    picket_statement_kind kind = picket_classify_statement(sql);
    if (sql != NULL && kind != STATEMENT_BEGIN && kind != STATEMENT_SAVEPOINT) {
        return true;
    }
    // PyImport_GetModuleDict would abort in a destructor that runs late in the finalization.
    void *modules = CALL_HOST(void *, "PySys_GetObject", (const char *))("modules");
    void *backend = modules == NULL
                        ? NULL
                        : CALL_HOST(void *, "PyDict_GetItemString", (void *, const char *))(
                              modules, "django.db.backends.sqlite3.base");
    if (backend == NULL || picket_watch_connection(connection) == CONNECTION_IN_TRANSACTION) {
        return true;
    }
    python_call call = picket_suspend_call();
    if (!CALL_HOST(int, "PyObject_HasAttrString", (void *, const char *))(backend, name)) {
        wrap_backend(backend);
    }
    if (CALL_HOST(int, "PyObject_HasAttrString", (void *, const char *))(backend, name)) {
        release_object(
            CALL_HOST(void *, "PyObject_CallMethod",
                      (void *, const char *, const char *, ...))(backend, name, "(O)", connection));
    }
    picket_end_call(call);
    return !has_exception(); // A signal handler can raise one.
}
