// Package linked registers the VFS with the SQLite that mattn/go-sqlite3 links into the program,
// and calls the functions of that SQLite which mattn/go-sqlite3 does not expose.
package linked

/*
#cgo CFLAGS: -I${SRCDIR}/..
#include "register.h"

#define DECLARE_FUNCTION(result, name, parameters) result sqlite3_##name parameters;
#define SET_FIELD(result, name, parameters) .name = sqlite3_##name,

ABI_ROUTINES(DECLARE_FUNCTION)
int sqlite3_reset(sqlite3_stmt *);

static int register_linked_vfs(void) {
    abi_routines routines = {ABI_ROUTINES(SET_FIELD)};
    return picket_register_vfs(&routines);
}
*/
import "C"

import (
	"fmt"
	"sync"
	"unsafe"

	"github.com/mattn/go-sqlite3"

	_ "github.com/pumice-fleetworks/picket/internal/client/sqlitevfs" // Defines picket_register_vfs.
)

// RegisterVFS registers the VFS "picket" on its first call.
var RegisterVFS = sync.OnceValue(func() error {
	if code := C.register_linked_vfs(); code != C.ABI_OK {
		return fmt.Errorf("register the picket VFS: %w", sqlite3.ErrNo(code))
	}
	return nil
})

// IsWriting reports whether connection, an open sqlite3, has a write transaction on any of its databases.
func IsWriting(connection unsafe.Pointer) bool {
	return C.sqlite3_txn_state((*C.sqlite3)(connection), nil) == C.ABI_TXN_WRITE
}

// IsBusy reports whether statement, a sqlite3_stmt or nil, has started and not ended.
func IsBusy(statement unsafe.Pointer) bool {
	return C.sqlite3_stmt_busy((*C.sqlite3_stmt)(statement)) != 0
}

// ResetStatement ends statement, a sqlite3_stmt or nil, and ignores its result.
func ResetStatement(statement unsafe.Pointer) {
	C.sqlite3_reset((*C.sqlite3_stmt)(statement))
}
