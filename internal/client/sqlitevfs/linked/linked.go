// Package linked registers the VFS with the SQLite that mattn/go-sqlite3 links into the program,
// and calls the functions of that SQLite which mattn/go-sqlite3 does not expose.
package linked

/*
#cgo CFLAGS: -I${SRCDIR}/..
#include "failure.h"
#include "register.h"

#define DECLARE_FUNCTION(result, name, parameters) result sqlite3_##name parameters;
#define SET_FIELD(result, name, parameters) .name = sqlite3_##name,

ABI_ROUTINES(DECLARE_FUNCTION)

static const abi_routines routines = {ABI_ROUTINES(SET_FIELD)};

static int register_linked_vfs(void) { return picket_register_vfs(&routines); }

static void release_retained_lock(sqlite3 *connection) { picket_release_retained_lock(&routines, connection); }
*/
import "C"

import (
	"fmt"
	"sync"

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

// ReleaseRetainedLock follows a failed call. It releases a read lock that no statement or transaction needs.
func (h Handle) ReleaseRetainedLock() {
	if h.connection != nil {
		C.release_retained_lock(h.connection)
	}
}
