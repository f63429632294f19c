// Loads the extension from C, in a program that contains Python.
//
// Usage: embedded_python EXTENSION_PATH uninitialized|released|held|finalized
// The last argument is the state of the interpreter or its GIL during the load.
#include <assert.h>
#include <sqlite3.h>
#include <string.h>

// These are in the stable ABI, so the program needs no header of Python.
void Py_Initialize(void);
void Py_Finalize(void);
void *PyEval_SaveThread(void);

static void count_rollback(void *rollback_count) { ++*(int *)rollback_count; }

int main(int argument_count, char **arguments) {
    const char *state = arguments[2];
    if (strcmp(state, "uninitialized") != 0) {
        Py_Initialize();
    }
    if (strcmp(state, "released") == 0) {
        PyEval_SaveThread();
    } else if (strcmp(state, "finalized") == 0) {
        Py_Finalize();
    }
    sqlite3 *loader, *connection;
    int rollback_count = 0;
    assert(sqlite3_open(":memory:", &loader) == SQLITE_OK);
    sqlite3_rollback_hook(loader, count_rollback, &rollback_count);
    sqlite3_enable_load_extension(loader, 1);
    assert(sqlite3_load_extension(loader, arguments[1], NULL, NULL) == SQLITE_OK);
    assert(sqlite3_open(":memory:", &connection) == SQLITE_OK);
    assert(sqlite3_exec(loader, "BEGIN; CREATE TABLE item(id); ROLLBACK", NULL, NULL, NULL) ==
           SQLITE_OK);
    assert(rollback_count == 1);
    return 0;
}
