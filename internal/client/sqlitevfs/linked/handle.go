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
	"net/url"
	"runtime"
	"sync"
	"unsafe"

	"github.com/mattn/go-sqlite3"
)

// Handle is the sqlite3 of a connection. It is valid until that connection is closed.
type Handle struct {
	connection *C.sqlite3
}

// OpenError is an error of OpenConnection, with the last cause that the VFS has reported meanwhile.
type OpenError struct {
	error
	Cause string
}

// Unwrap returns SQLite's error.
func (e *OpenError) Unwrap() error { return e.error }

// UsesAgent reports whether the agent would own a database with these URI parameters.
func UsesAgent(parameters url.Values) bool {
	getParameter := func(key string) *C.char {
		if !parameters.Has(key) {
			return nil
		}
		return (*C.char)(unsafe.Pointer(unsafe.StringData(parameters.Get(key) + "\x00")))
	}
	return C.picket_find_shared_config(getParameter("share"), getParameter("config")) != nil
}

var watchConnections = sync.OnceFunc(func() { C.watch_connections() })

// OpenConnection opens uri, which names a Picket database. SQLite passes the handle to the VFS, on the opening thread.
func OpenConnection(driver *sqlite3.SQLiteDriver, uri string) (*sqlite3.SQLiteConn, Handle, error) {
	watchConnections()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	outerConnection := C.swap_first_connection(nil)
	defer C.swap_first_connection(outerConnection)
	C.picket_set_thread_error(nil, 0)
	connection, err := driver.Open(uri)
	if cause := C.GoString(C.picket_get_thread_error()); err != nil && cause != "" {
		return nil, Handle{}, &OpenError{err, cause}
	} else if err != nil {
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
