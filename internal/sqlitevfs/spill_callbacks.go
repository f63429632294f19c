package sqlitevfs

// #include "glue.h"
import "C"

import (
	"errors"
	"path/filepath"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/panics"
	"github.com/pumice-fleetworks/picket/internal/spillfile"
)

// spillFiles holds the parts of journals and temporary files that journal.c does not keep in memory.
var spillFiles handleTable[spillfile.File]

// callSpill runs operation and translates its error or panic to a result code.
func callSpill(vfs *C.picket_vfs, defaultCode C.int, operation func() error) C.int {
	err := func() (err error) {
		defer panics.Capture(&err)
		return operation()
	}()
	if err == nil {
		return C.ABI_OK
	}
	if errors.Is(err, spillfile.ErrCorrupt) {
		defaultCode = C.ABI_IOERR_DATA
	}
	code := getResultCode(err, defaultCode)
	logError(vfs, code, setLastError(err))
	return code
}

// picketOpenSpill creates a file in the directory of siblingPath, or in the default one if that is NULL.
//
//export picketOpenSpill
func picketOpenSpill(vfs *C.picket_vfs, siblingPath *C.char, handle *C.uintptr_t) C.int {
	return callSpill(vfs, C.ABI_IOERR_WRITE, func() error {
		directory := findSpillDirectory()
		if path := C.GoString(siblingPath); path != "" {
			directory = filepath.Dir(path)
		}
		file, err := spillfile.Create(directory)
		if err == nil {
			*handle = C.uintptr_t(spillFiles.addValue(file))
		}
		return err
	})
}

//export picketCloseSpill
func picketCloseSpill(vfs *C.picket_vfs, handle C.uintptr_t) C.int {
	return callSpill(vfs, C.ABI_IOERR, func() error {
		spillFiles.getValue(uintptr(handle)).Close()
		spillFiles.removeValue(uintptr(handle))
		return nil
	})
}

// picketReadSpill returns zeros for the bytes beyond the file's size.
//
//export picketReadSpill
func picketReadSpill(vfs *C.picket_vfs, handle C.uintptr_t, data unsafe.Pointer, size C.int, offset C.abi_int64) C.int {
	return callSpill(vfs, C.ABI_IOERR_READ, func() error {
		if err := readPadded(spillFiles.getValue(uintptr(handle)), getBytes(data, size), int64(offset)); !isShortRead(err) {
			return err
		}
		return nil
	})
}

//export picketWriteSpill
func picketWriteSpill(vfs *C.picket_vfs, handle C.uintptr_t, data unsafe.Pointer, size C.int, offset C.abi_int64) C.int {
	return callSpill(vfs, C.ABI_IOERR_WRITE, func() error {
		_, err := spillFiles.getValue(uintptr(handle)).WriteAt(getBytes(data, size), int64(offset))
		return err
	})
}

//export picketTruncateSpill
func picketTruncateSpill(vfs *C.picket_vfs, handle C.uintptr_t, size C.abi_int64) C.int {
	return callSpill(vfs, C.ABI_IOERR_TRUNCATE, func() error {
		return spillFiles.getValue(uintptr(handle)).Truncate(int64(size))
	})
}
