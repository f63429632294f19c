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

func init() { heapgoal.Follow(sqlitevfs.GetHeapGoal) }

func main() {}
