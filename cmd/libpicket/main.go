// Libpicket is the SQLite loadable extension that registers the VFS "picket".
//
//	go build -buildmode=c-shared -o bin/libpicket.so ./cmd/libpicket
package main

// #cgo CFLAGS: -Wall -I${SRCDIR}/../../internal/sqlitevfs
import "C"

import (
	"github.com/pumice-fleetworks/picket/internal/heapgoal"
	"github.com/pumice-fleetworks/picket/internal/sqlitevfs" // Also defines what extension.c calls.
)

// The host does not use this Go runtime, so the extension may tune it.
func init() {
	heapgoal.Follow(sqlitevfs.GetHeapGoal)
	sqlitevfs.EnableProcessorScaling()
}

func main() {}
