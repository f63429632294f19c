// Package sqlitevfs is the SQLite VFS "picket": SQLite's callbacks, and the transport of their calls to an engine in the same process.
//
// The C files, called the glue, translate callbacks into the messages of package engineabi. They answer the common cases from shared
// memory, and read the structures of SQLite that only C can reach. They call each other without cycles; layers_test.go has their order.
package sqlitevfs

// #cgo CFLAGS: -Wall
// #include <stdlib.h>
// #include "glue.h"
import "C"

import (
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/engine"
)

func init() {
	engine.SetHost(engine.Host{
		GetVariable:      getHostVariable,
		AreCallsDirect:   func() bool { return !bool(requestQueue.is_enabled) },
		CountLiteralURIs: func() uint64 { return uint64(C.picket_get_literal_uri_count()) },
	})
}

// getHostVariable reads the C library's environment. os.Getenv has a copy from the start of
// the process, and so misses what a host in another language has set since.
func getHostVariable(name string) string {
	cName := append([]byte(name), 0)
	return C.GoString(C.getenv((*C.char)(unsafe.Pointer(&cName[0]))))
}

// readBlockInC is the glue's lookup in the block cache. A test file cannot call C itself.
func readBlockInC(index *blockcache.SharedIndex, key blockcache.Key, data []byte) (isFound, isPrefetched bool) {
	status := C.picket_read_block((*C.picket_cache_index)(unsafe.Pointer(index)), C.uint64_t(key.Namespace),
		unsafe.Pointer(&data[0]), C.int(len(data)), C.uint64_t(key.Block*C.BLOCK_SIZE))
	return status != C.BLOCK_MISSING, status == C.BLOCK_PREFETCHED
}
