package linked

/*
#include <string.h>

#include "register.h"

#define DECLARE_FUNCTION(result, name, parameters) result sqlite3_##name parameters;
ABI_ROUTINES(DECLARE_FUNCTION)

// A connect hook can open further connections.
static __thread sqlite3 *first_connection;

static void record_connection(sqlite3 *connection, const abi_routines *routines) {
    if (first_connection == NULL) {
        first_connection = connection;
    }
}

static void watch_connections(void) { picket_notify_connection = record_connection; }

static sqlite3 *swap_first_connection(sqlite3 *replacement) {
    sqlite3 *connection = first_connection;
    first_connection = replacement;
    return connection;
}

// The newest statement comes first, but a virtual table can prepare its own during a preparation.
static size_t get_statement_length(sqlite3 *connection, _GoString_ query) {
    const char *text = _GoStringPtr(query);
    for (sqlite3_stmt *statement = NULL; (statement = sqlite3_next_stmt(connection, statement));) {
        const char *sql = sqlite3_sql(statement);
        size_t length = sql == NULL ? 0 : strlen(sql);
        if (length > 0 && length <= _GoStringLen(query) && memcmp(sql, text, length) == 0 &&
            (length == _GoStringLen(query) || text[length] == '\0' || text[length - 1] == ';')) {
            return length;
        }
    }
    return 0;
}
*/
import "C"

import (
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/mattn/go-sqlite3"
)

// Handle is the sqlite3 of a connection. It is valid until that connection is closed.
type Handle struct {
	connection *C.sqlite3
}

var watchConnections = sync.OnceFunc(func() { C.watch_connections() })

// OpenConnection opens uri, which names a Picket database. SQLite passes the handle to the VFS, on the opening thread.
func OpenConnection(driver *sqlite3.SQLiteDriver, uri string) (*sqlite3.SQLiteConn, Handle, error) {
	watchConnections()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	outerConnection := C.swap_first_connection(nil)
	defer C.swap_first_connection(outerConnection)
	connection, err := driver.Open(uri)
	if err != nil {
		return nil, Handle{}, err
	}
	handle := Handle{C.swap_first_connection(nil)}
	if handle.connection == nil {
		return nil, Handle{}, errors.Join(fmt.Errorf("the VFS picket has not opened the URI %q", uri), connection.Close())
	}
	return connection.(*sqlite3.SQLiteConn), handle, nil
}

// IsWriting reports whether the connection has a write transaction on any of its databases. It is false for the zero Handle.
func (h Handle) IsWriting() bool {
	return h.connection != nil && C.sqlite3_txn_state(h.connection, nil) == C.ABI_TXN_WRITE
}

// Interrupt makes the active statements of the connection fail with SQLITE_INTERRUPT. Any goroutine may call it.
func (h Handle) Interrupt() { C.sqlite3_interrupt(h.connection) }

// GetStatementLength returns the length in bytes of the first statement of query, which the caller has just prepared.
// isFound is false if query has no statement.
func (h Handle) GetStatementLength(query string) (length int, isFound bool) {
	length = int(C.get_statement_length(h.connection, query))
	return length, length > 0
}
