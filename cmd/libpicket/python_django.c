// A transaction that SQL has begun on a connection with a Picket database ends with the Django
// request that has begun it. Django knows only those of atomic() and set_autocommit(), and with
// CONN_MAX_AGE the next request's writes would join any other.
//
// The signals of a subrequest are ignored, and so are those of the test client. So is an
// ASGIHandler, whose requests can overlap. A job can call a WSGIHandler within its own transaction.
#define _GNU_SOURCE
#include "python_django.h"

#include "python_connection.h"
#include "python_object.h"
#include "statement_kind.h"

static const char wrap_method_script[] =
    "import collections, sqlite3, sys, traceback\n"
    "from django.core import signals\n"
    "from django.core.handlers.wsgi import WSGIHandler\n"
    "from django.db import connections\n"
    "def list_databases(sender):\n"
    "    if not (isinstance(sender, type) and issubclass(sender, WSGIHandler)):\n"
    "        return []\n"
    "    if any(frame.f_globals.get('__name__') == 'django.core.handlers.base'\n"
    "           for frame, _ in traceback.walk_stack(sys._getframe())):\n"
    "        return []\n"
    "    return [connections[name] for name in connections if hasattr(connections._connections, "
    "name)]\n"
    "def has_sql_transaction(database):\n"
    "    return (isinstance(database.connection, sqlite3.Connection) and database.autocommit\n"
    "            and not database.in_atomic_block and has_transaction(database.connection))\n"
    "def get_start_states(database):\n"
    "    return vars(database).setdefault('picket_start_states', collections.deque(maxlen=64))\n"
    "def record_transactions(sender, **_):\n"
    "    for database in list_databases(sender):\n"
    "        get_start_states(database).append(has_sql_transaction(database))\n"
    "def end_transactions(sender, **_):\n"
    "    for database in list_databases(sender):\n"
    "        states = get_start_states(database)\n"
    "        if not (states and states.pop()) and has_sql_transaction(database):\n"
    "            database.connection.rollback()\n"
    "signals.request_started.connect(record_transactions, weak=False, dispatch_uid='picket')\n"
    "signals.request_finished.connect(end_transactions, weak=False, dispatch_uid='picket')\n"
    "backend.is_wrapped_by_picket = True\n";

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
void picket_watch_django_requests(const char *sql) {
    picket_statement_kind kind = picket_classify_statement(sql);
    if (sql != NULL && kind != STATEMENT_BEGIN && kind != STATEMENT_SAVEPOINT) {
        return;
    }
    void *backend = CALL_HOST(void *, "PyDict_GetItemString", (void *, const char *))(
        CALL_HOST(void *, "PyImport_GetModuleDict", (void))(), "django.db.backends.sqlite3.base");
    if (backend != NULL && !CALL_HOST(int, "PyObject_HasAttrString",
                                      (void *, const char *))(backend, "is_wrapped_by_picket")) {
        wrap_backend(backend);
    }
}
