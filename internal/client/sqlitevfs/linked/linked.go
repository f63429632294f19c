// Package linked registers the VFS with the SQLite that mattn/go-sqlite3 links into the program,
// and calls the functions of that SQLite which mattn/go-sqlite3 does not expose.
package linked

/*
#cgo CFLAGS: -I${SRCDIR}/..
#include "register.h"

#define DECLARE_FUNCTION(result, name, parameters) result sqlite3_##name parameters;
#define SET_FIELD(result, name, parameters) .name = sqlite3_##name,

ABI_ROUTINES(DECLARE_FUNCTION)

static int register_linked_vfs(void) {
    abi_routines routines = {ABI_ROUTINES(SET_FIELD)};
    return picket_register_vfs(&routines);
}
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
