package sqlitefile

// #cgo CFLAGS: -Wall -I${SRCDIR}/../../client/sqlitevfs
// #include "abi.h"
// int picket_register_scratch_vfs(void);
import "C"

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket/internal/client/spillfile"
)

// scratchParameters select the VFS of scratch_vfs.c. In exclusive mode a WAL needs no shared memory.
const scratchParameters = "vfs=picket-scratch&_locking_mode=EXCLUSIVE"

// scratchCopy is a database with its journal and WAL in spill files, so that every read of them is verified.
type scratchCopy struct {
	// path is the database's name in the VFS. No local file has it.
	path string
	// files is keyed by path.
	files map[string]*spillfile.File
	// failure is the first error that SQLite has received. It ignores some, such as that of a checkpoint at close.
	failure atomic.Pointer[error]
}

// scratchCopies maps the path of each file to its *scratchCopy.
var scratchCopies sync.Map

var registerScratchVFS = sync.OnceValue(func() error {
	if code := C.picket_register_scratch_vfs(); code != C.ABI_OK {
		return fmt.Errorf("register the VFS of scratch copies: %w", sqlite3.ErrNo(code))
	}
	return nil
})

func createScratchCopy(directory string) (*scratchCopy, error) {
	if err := registerScratchVFS(); err != nil {
		return nil, err
	}
	c := &scratchCopy{path: "/picket-import-" + rand.Text(), files: map[string]*spillfile.File{}}
	for _, path := range []string{c.path, c.path + journalSuffix, c.path + walSuffix} {
		file, err := spillfile.Create(directory)
		if err != nil {
			c.closeFiles()
			return nil, err
		}
		c.files[path] = file
		scratchCopies.Store(path, c)
	}
	return c, nil
}

func (c *scratchCopy) copyFile(mainPath, suffix string) error {
	input, err := os.Open(mainPath + suffix)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(c.files[c.path+suffix], 0), input)
	return errors.Join(err, input.Close())
}

func (c *scratchCopy) getFailure() error {
	if err := c.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (c *scratchCopy) closeFiles() {
	for path, file := range c.files {
		scratchCopies.Delete(path)
		file.Close()
	}
}

// callScratchFile translates the error of operation to a result code. That is SQLITE_NOTFOUND if no copy has name.
func callScratchFile(name *C.char, operation func(*spillfile.File) error) C.int {
	path := C.GoString(name)
	value, exists := scratchCopies.Load(path)
	if !exists {
		return C.ABI_NOTFOUND
	}
	c := value.(*scratchCopy)
	switch err := operation(c.files[path]); {
	case err == nil:
		return C.ABI_OK
	case errors.Is(err, io.EOF):
		return C.ABI_IOERR_SHORT_READ
	default:
		c.failure.CompareAndSwap(nil, &err)
		return C.ABI_IOERR
	}
}

//export picketReadScratch
func picketReadScratch(name *C.char, data unsafe.Pointer, size C.int, offset C.abi_int64) C.int {
	return callScratchFile(name, func(file *spillfile.File) error {
		buffer := unsafe.Slice((*byte)(data), size)
		count, err := file.ReadAt(buffer, int64(offset))
		clear(buffer[count:])
		return err
	})
}

//export picketWriteScratch
func picketWriteScratch(name *C.char, data unsafe.Pointer, size C.int, offset C.abi_int64) C.int {
	return callScratchFile(name, func(file *spillfile.File) error {
		_, err := file.WriteAt(unsafe.Slice((*byte)(data), size), int64(offset))
		return err
	})
}

//export picketTruncateScratch
func picketTruncateScratch(name *C.char, size C.abi_int64) C.int {
	return callScratchFile(name, func(file *spillfile.File) error { return file.Truncate(int64(size)) })
}

//export picketGetScratchSize
func picketGetScratchSize(name *C.char, size *C.abi_int64) C.int {
	return callScratchFile(name, func(file *spillfile.File) error {
		*size = C.abi_int64(file.GetSize())
		return nil
	})
}
