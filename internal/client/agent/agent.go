// Package agent is a prototype of the second transport. It trusts its workers, which map all of its shared memory for writing.
// Each thread of a worker has a socket, on which a request has its payload and the file's write queue.
package agent

import (
	"bufio"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/sharedmemory"
)

// sqlitevfs/agent.c has the same two structures.
type requestHeader struct {
	message              engineabi.Message
	queueSize, inputSize int32
}

type replyHeader struct {
	result        int64
	code, logSize int32
	memoryOffsets [7]uint64
}

type worker struct {
	session engine.Session
	// callMutex is shared by the running calls.
	callMutex sync.RWMutex
	hasExited bool
}

func viewBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// ServeWorkers listens at socketPath until an error.
func ServeWorkers(socketPath string) error {
	memoryDescriptor, err := sharedmemory.Enable()
	if err != nil {
		return err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socketPath})
	if err != nil {
		return err
	}
	var workersByProcessID sync.Map
	for {
		socket, err := listener.AcceptUnix()
		if err != nil {
			return err
		}
		var peer *unix.Ucred
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				peer, _ = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
			})
		}
		if peer == nil || peer.Pid == 0 || int(peer.Uid) != os.Getuid() {
			_ = socket.Close()
			continue
		}
		value, exists := workersByProcessID.LoadOrStore(peer.Pid, new(worker))
		if !exists {
			go func() {
				waitForExit(int(peer.Pid))
				workersByProcessID.Delete(peer.Pid)
				value.(*worker).abortSession()
			}()
		}
		go value.(*worker).serveSocket(socket, memoryDescriptor)
	}
}

func waitForExit(processID int) {
	descriptor, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return
	}
	for readyCount := 0; readyCount <= 0; {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, -1)
	}
	_ = unix.Close(descriptor)
}

// abortSession lets a submitted commit finish first.
func (w *worker) abortSession() {
	w.callMutex.Lock()
	defer w.callMutex.Unlock()
	w.hasExited = true
	w.session.AbortFiles()
}

func (w *worker) serveSocket(socket *net.UnixConn, memoryDescriptor int) {
	defer func() { _ = socket.Close() }()
	_, _, err := socket.WriteMsgUnix([]byte{0}, unix.UnixRights(memoryDescriptor), nil)
	input, request, reply := bufio.NewReaderSize(socket, 64<<10), new(requestHeader), new(replyHeader)
	var body, output []byte
	for err == nil {
		if _, err := io.ReadFull(input, viewBytes(request)); err != nil {
			return
		}
		size := int(request.queueSize + request.message.PayloadSize)
		body = slices.Grow(body[:0], size)[:size]
		if _, err := io.ReadFull(input, body[:request.queueSize+request.inputSize]); err != nil {
			return
		}
		call := engine.Call{Message: &request.message, Queue: body[:request.queueSize], Payload: body[request.queueSize:]}
		log := w.serveCall(call, reply)
		if request.inputSize == call.PayloadSize {
			call.Payload = nil
		}
		output = append(append(append(output[:0], viewBytes(reply)...), call.Payload...), log...)
		_, err = socket.Write(output)
	}
}

func (w *worker) serveCall(call engine.Call, reply *replyHeader) (log string) {
	w.callMutex.RLock()
	defer w.callMutex.RUnlock()
	if w.hasExited {
		*reply = replyHeader{code: engineabi.SQLiteIOErr}
		return ""
	}
	outcome := w.session.ServeCall(call)
	if outcome.Cause != nil {
		log = outcome.Cause.Error()
		log = log[:min(len(log), engineabi.TextCapacity-1)] + "\x00"
	}
	*reply = replyHeader{result: call.Result, code: int32(outcome.Code), logSize: int32(len(log))}
	if call.Operation == engineabi.OpOpen && outcome.Code == engineabi.SQLiteOK {
		memory := w.session.GetSharedMemory(uint32(call.Result))
		reply.memoryOffsets = [...]uint64{
			sharedmemory.FindOffset(memory.File), sharedmemory.FindOffset(memory.Database), sharedmemory.FindOffset(memory.Volume.Cache), sharedmemory.FindOffset(memory.Volume.CacheNamespace),
			sharedmemory.FindOffset(memory.Volume.CacheHitCount), sharedmemory.FindOffset(memory.Volume.Size), sharedmemory.FindOffset(memory.Volume.LeaseDeadline),
		}
	}
	return log
}
