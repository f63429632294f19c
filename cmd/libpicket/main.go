// Libpicket is the SQLite loadable extension that registers the VFS "picket".
//
//	go build -buildmode=c-shared -o bin/libpicket.so ./cmd/libpicket
package main

// #cgo CFLAGS: -Wall -I${SRCDIR}/../../internal/client/sqlitevfs
// #cgo LDFLAGS: -Wl,--wrap=sigaction -Wl,--wrap=pthread_create -Wl,--wrap=mmap -Wl,--wrap=malloc -Wl,--wrap=free
import "C"

import (
	"os/signal"
	"syscall"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/client/sqlitevfs" // Also defines what extension.c calls.
	"github.com/pumice-fleetworks/picket/internal/platform/heapgoal"
)

// The host does not use this Go runtime, so the extension may tune it.
func init() {
	heapgoal.Follow(engine.GetHeapGoal)
	// The runtime would end the process after a write to a closed stderr. signals.c keeps the host's action.
	signal.Ignore(syscall.SIGPIPE)
	sqlitevfs.StartDispatchers()
}

func main() {}
