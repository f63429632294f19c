package sqlitevfs

// #include "call.h"
import "C"

import (
	"errors"
	"fmt"
	"strings"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

// request is a call from the C glue, with room for its result.
type request C.picket_request

//export picketServeRequest
func picketServeRequest(r *C.picket_request) { (*request)(r).serveCall() }

// serveCall runs the handler of r, and translates its error or panic to a result code.
func (r *request) serveCall() {
	selected := &handlers[r.call.operation]
	var f *file
	defer panics.Recover(func(err error) {
		r.setError(f, selected.errorCode, fmt.Errorf("%w: %w", quorum.ErrFailed, err))
	})
	r.code = C.ABI_OK
	if selected.serveFile == nil {
		r.setError(nil, selected.errorCode, selected.serve(r))
		return
	}
	f = openFiles.getValue(uintptr(r.call.handle))
	r.setError(f, selected.errorCode, selected.serveFile(f, r))
	f.publishState(r.code != C.ABI_OK)
}

// setError does nothing if err is nil. f is nil unless r concerns a main database file.
func (r *request) setError(f *file, defaultCode C.int, err error) {
	switch {
	case err == nil:
	case errors.Is(err, errBusy):
		r.code = C.ABI_BUSY
	case errors.Is(err, errRecentOutage):
		r.code = defaultCode
	case isShortRead(err):
		r.code = C.ABI_IOERR_SHORT_READ
	default:
		r.code = getResultCode(err, defaultCode)
		r.reportError(f, r.code, err)
		if f != nil {
			f.recordOutage(err)
		}
	}
}

func (r *request) reportError(f *file, code C.int, err error) {
	if f == nil {
		r.logError(code, setLastError(err))
		return
	}
	f.lastError = f.database.recordError(err)
	r.logError(code, f.lastError)
}

// logError splits a long message at spaces, because the sqlite3_log of SQLite 3.40 truncates it to 209 bytes.
func (r *request) logError(code C.int, err error) {
	const maxPartSize = 200
	log := getBytes(unsafe.Pointer(&r.log), C.TEXT_CAPACITY)[:r.log_size]
	for text := err.Error(); text != "" && len(log)+maxPartSize < cap(log); {
		size := min(len(text), maxPartSize)
		if space := strings.LastIndexByte(text[:size], ' '); size < len(text) && space > 0 {
			size = space + 1
		}
		log = append(append(log, text[:size]...), 0)
		text = text[size:]
	}
	r.log_code, r.log_size = code, C.int(len(log))
}

func getBytes(data unsafe.Pointer, size C.int) []byte { return unsafe.Slice((*byte)(data), size) }

func (r *request) getData() []byte   { return getBytes(r.call.data, r.call.size) }
func (r *request) getText() string   { return C.GoString((*C.char)(r.call.data)) }
func (r *request) getOutput() []byte { return getBytes(r.call.output, r.call.size) }
func (r *request) getOffset() int64  { return int64(r.call.offset) }
func (r *request) getFlag() bool     { return r.call.argument != 0 }

// setOutput stores value, which has the size of the C type that the caller expects.
func setOutput[T any](r *request, value T) { *(*T)(r.call.output) = value }

// setText stores text with a final NUL, truncated to the output's size.
func (r *request) setText(text string) {
	output := r.getOutput()
	output[copy(output[:len(output)-1], text)] = 0
}
