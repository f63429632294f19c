package sqlitevfs

// #include "call.h"
import "C"

import (
	"runtime"
	"sync"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/coroutine"
)

var (
	session engine.Session
	// pinnersByHandle has a *runtime.Pinner for the shared memory of each open file.
	pinnersByHandle sync.Map
)

// request is a call from the glue, with room for its result.
type request C.picket_request

//export picketServeRequest
func picketServeRequest(r *C.picket_request) { (*request)(r).serveCall(nil) }

func (r *request) getCall() engine.Call {
	message := (*engineabi.Message)(unsafe.Pointer(&r.message))
	return engine.Call{Message: message, Payload: getBytes(r.payload, r.message.payload_size), Queue: getBytes(r.queue, r.queue_capacity)}
}

func (r *request) serveCall(caller *coroutine.Coroutine) {
	call := r.getCall()
	call.Coroutine = caller
	if call.Operation == engineabi.OpClose {
		pinner, _ := pinnersByHandle.LoadAndDelete(call.Handle)
		pinner.(*runtime.Pinner).Unpin()
	}
	reply := session.ServeCall(call)
	r.code = C.int(reply.Code)
	if reply.Cause != nil {
		r.log_size = C.int(reply.EncodeLog(getBytes(unsafe.Pointer(&r.log), C.TEXT_CAPACITY)))
	}
	if call.Operation == engineabi.OpOpen && reply.Code == engineabi.SQLiteOK {
		r.shareMemory(uint32(call.Result))
	}
}

func (r *request) shareMemory(handle uint32) {
	memory, pinner := session.GetSharedMemory(handle), new(runtime.Pinner)
	for _, address := range []any{memory.File, memory.Database, memory.Locks} {
		pinner.Pin(address)
	}
	pinnersByHandle.Store(handle, pinner)
	// r.memory is uninitialized, and a store of pointers would show its old content to the garbage collector.
	type addresses = [C.sizeof_picket_shared_memory]byte
	*(*addresses)(unsafe.Pointer(&r.memory)) = *(*[unsafe.Sizeof(memory)]byte)(unsafe.Pointer(&memory))
}

func getBytes(data unsafe.Pointer, size C.int) []byte { return unsafe.Slice((*byte)(data), size) }
