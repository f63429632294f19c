package agent

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

const (
	noHandle  = -1
	futexWake = 1
	// maxReadGap is how long the agent spins for the next miss of a lone query. A wake-up on each side would double the time of each.
	maxReadGap = 200 * time.Microsecond
)

// busyCount is the number of running calls, apart from waits for locks.
var busyCount atomic.Int32

// channel serves the requests of one connection at a time. Each of its requests has a goroutine from its first use on.
type channel struct {
	session *session
	index   uint32
	memory  *engineabi.ChannelMemory
	// handle is that of the open file, or noHandle. A message names a file by the index of its channel.
	handle      atomic.Int64
	submissions [engineabi.RequestsPerChannel]chan struct{}
}

// awaitRequests returns only with an error.
func (s *session) awaitRequests() error {
	notifications, err := s.notifications.SyscallConn()
	if err != nil {
		return err
	}
	// The runtime's poller is edge-triggered, so it reports each write without a read.
	readErr := notifications.Read(func(uintptr) (isDone bool) {
		err = s.dispatchRequests()
		return err != nil
	})
	return errors.Join(err, readErr)
}

func (s *session) dispatchRequests() error {
	const maxNumber = engineabi.MaxChannelCount * engineabi.RequestsPerChannel
	indexes := make([]uint32, 0, 32)
	for number := s.memory.State.NewestRequest.Swap(0); number != 0; {
		if number > maxNumber || len(indexes) == maxNumber {
			return fmt.Errorf("the queue has request %d after %d others, expected at most %d", number, len(indexes), maxNumber)
		}
		index := number - 1
		indexes = append(indexes, index)
		if err := s.memory.mapChannel(index / engineabi.RequestsPerChannel); err != nil {
			return err
		}
		number = s.memory.channels[index/engineabi.RequestsPerChannel].Requests[index%engineabi.RequestsPerChannel].Next.Load()
	}
	for _, index := range slices.Backward(indexes) {
		if !s.getChannel(index / engineabi.RequestsPerChannel).startRequest(index % engineabi.RequestsPerChannel) {
			return fmt.Errorf("the queue has request %d twice", index+1)
		}
	}
	return nil
}

func (s *session) getChannel(index uint32) *channel {
	for channels := *s.channels.Load(); len(channels) <= int(index); channels = *s.channels.Load() {
		added := &channel{session: s, index: uint32(len(channels)), memory: s.memory.channels[len(channels)]}
		added.handle.Store(noHandle)
		s.channels.Store(new(append(channels, added)))
	}
	return (*s.channels.Load())[index]
}

func (c *channel) startRequest(requestIndex uint32) (isStarted bool) {
	if c.submissions[requestIndex] == nil {
		c.submissions[requestIndex] = make(chan struct{}, 1)
		c.session.servers.Go(func() { c.runServer(requestIndex) })
	}
	select {
	case c.submissions[requestIndex] <- struct{}{}:
		return true
	default:
		return false
	}
}

// stopServers follows the revocation of the session.
func (c *channel) stopServers() {
	for _, submissions := range c.submissions {
		if submissions != nil {
			close(submissions)
		}
	}
}

func (c *channel) runServer(requestIndex uint32) {
	s, request := c.session, &c.memory.Requests[requestIndex]
	call := engine.Call{Message: new(engineabi.Message), Queue: c.memory.Queue[:], State: &c.memory.File}
	var readEndTime time.Time
	for range c.submissions[requestIndex] {
		// After a revocation, the worker may have reported a failure already.
		for isSubmitted := true; isSubmitted && s.memory.State.Status.Load() >= engineabi.SessionDraining; {
			isChained := request.Message.Operation == engineabi.OpRead && time.Since(readEndTime) < maxReadGap
			if err := c.serveRequest(requestIndex, &call); err != nil {
				s.cancel(err)
				break
			}
			spins := isChained && busyCount.Load() == 0 && runtime.GOMAXPROCS(0) > 1 && s.ctx.Err() == nil
			if spins {
				request.IsPolled.Store(1)
			}
			if request.State.Swap(engineabi.AgentRequestComplete) == engineabi.AgentRequestAwaited {
				_, _, _ = syscall.RawSyscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&request.State)), futexWake, 1)
			}
			if call.Operation == engineabi.OpRead {
				readEndTime = time.Now()
			}
			isSubmitted = spins && pollRequest(request)
		}
	}
	if handle := c.handle.Load(); requestIndex == engineabi.CallRequestIndex && handle != noHandle {
		c.handle.Store(noHandle)
		s.worker.AbortFile(uint32(handle))
	}
}

func pollRequest(request *engineabi.AgentRequest) (isSubmitted bool) {
	for startTime := time.Now(); request.IsPolled.Load() != 0 && time.Since(startTime) < maxReadGap; {
		_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
	}
	return request.IsPolled.Swap(0) == 0
}

func getRequestIndex(operation engineabi.Operation) uint32 {
	switch operation {
	case engineabi.OpReportScan:
		return engineabi.ScanRequestIndex
	case engineabi.OpWaitForLock:
		return engineabi.WaitRequestIndex
	default:
		return engineabi.CallRequestIndex
	}
}

// serveRequest reuses the buffers of call. It returns an error for an invalid request.
func (c *channel) serveRequest(requestIndex uint32, call *engine.Call) (err error) {
	defer panics.Capture(&err)
	if requestIndex != engineabi.WaitRequestIndex {
		busyCount.Add(1)
		defer busyCount.Add(-1)
	}
	request, payload, handle := &c.memory.Requests[requestIndex], c.memory.Payload[:], c.handle.Load()
	if *call.Message = request.Message; requestIndex == engineabi.ScanRequestIndex {
		payload = c.memory.ScanPayload[:]
	}
	operation, size := call.Operation, int(call.PayloadSize)
	if request.LogSize = 0; operation == engineabi.OpWaitForLock && handle == noHandle {
		request.Code = engineabi.SQLiteNotFound
		return nil
	}
	if size < 0 || size > len(payload) || getRequestIndex(operation) != requestIndex || (handle == noHandle) != (operation == engineabi.OpOpen) {
		return fmt.Errorf("invalid message %+v in request %d of a channel with handle %d", *call.Message, requestIndex, handle)
	}
	if operation == engineabi.OpOpen && call.Argument&engineabi.OpenHasMain != 0 {
		if channels := *c.session.channels.Load(); int(call.Handle) < len(channels) {
			handle = channels[call.Handle].handle.Load()
		}
		if handle == noHandle {
			return fmt.Errorf("channel %d has no main database", call.Handle)
		}
	}
	isRead := operation == engineabi.OpRead || operation == engineabi.OpReadWAL
	if call.Handle, call.Payload = uint32(handle), slices.Grow(call.Payload[:0], size)[:size]; !isRead {
		copy(call.Payload, payload)
	}
	reply, err := c.session.worker.ServeCall(*call)
	if err != nil {
		return err
	}
	if request.Code, request.Message.Result = int32(reply.Code), call.Result; reply.Cause != nil && requestIndex == engineabi.CallRequestIndex {
		request.LogSize = int32(reply.EncodeLog(c.memory.Log[:]))
	}
	switch {
	case isRead || operation == engineabi.OpRunPragma:
		copy(payload, call.Payload)
	case operation == engineabi.OpClose:
		c.handle.Store(noHandle)
	case operation == engineabi.OpOpen && reply.Code == engineabi.SQLiteOK:
		c.handle.Store(call.Result)
		return sendPacket(c.session.socket, c.index, c.session.worker.GetMemoryFile(uint32(call.Result)))
	}
	return nil
}
