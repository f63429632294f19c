package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// keepAliveSeconds is the idle time before a TCP probe. With Go's 15 s, probes are most of a large idle cluster's packets.
const keepAliveSeconds = 300

// userTimeout is the time after which the kernel breaks a connection whose output stays unacknowledged, or unsent
// because the peer does not read. It exceeds CallTimeout, so that a server's backpressure fails no call early.
const userTimeout = 3 * CallTimeout

// errWouldBlock means that no input is available. It is a temporary net.Error,
// after which crypto/tls resumes a partially received record.
var errWouldBlock error = unix.EAGAIN

// trafficCounters counts ciphertext bytes and system calls after the handshake.
type trafficCounters struct {
	receivedBytes, sentBytes, readCalls, writeCalls atomic.Uint64
}

// socket is the net.Conn below crypto/tls. During the handshake it forwards to
// the embedded connection. After detachDescriptor, Read and Write only access memory, and
// the stream decides when to make the non-blocking system calls.
type socket struct {
	net.Conn
	counters   *trafficCounters
	buffers    *bufferPool
	isDetached bool
	// handshakeSize is the number of bytes that were read before detachDescriptor. maxHandshakeSize bounds it, unless it is 0.
	handshakeSize, maxHandshakeSize int

	// descriptorMutex keeps descriptor from being closed, and reused, during a system call.
	descriptorMutex sync.RWMutex
	descriptor      int

	// input is ciphertext that crypto/tls has not read. stream.readMutex guards it.
	input []byte
	// receivedSize is the total size of all input. stream.readMutex guards it.
	receivedSize int64

	// outputMutex is needed because crypto/tls also writes alerts from within its Read.
	outputMutex  sync.Mutex
	output       *[]byte
	outputOffset int
}

// detachDescriptor takes the descriptor away from the Go runtime's poller, which would
// otherwise wake a second thread for every packet.
func (s *socket) detachDescriptor(buffers *bufferPool) error {
	connection, hasDescriptor := s.Conn.(syscall.Conn)
	if !hasDescriptor {
		return fmt.Errorf("connection of type %T has no file descriptor", s.Conn)
	}
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	var socketErr error
	err = rawConnection.Control(func(descriptor uintptr) {
		socketErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds()))
		socketErr = errors.Join(socketErr, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepAliveSeconds))
		if socketErr == nil {
			s.descriptor, socketErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	if err := errors.Join(err, socketErr); err != nil {
		return fmt.Errorf("detach socket: %w", err)
	}
	s.isDetached, s.buffers = true, buffers
	return nil
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.readHandshake(buffer)
	}
	if len(s.input) == 0 {
		return 0, errWouldBlock
	}
	size := copy(buffer, s.input)
	s.input = s.input[size:]
	return size, nil
}

func (s *socket) readHandshake(buffer []byte) (int, error) {
	if s.maxHandshakeSize > 0 && s.handshakeSize >= s.maxHandshakeSize {
		return 0, fmt.Errorf("handshake exceeds the limit of %d bytes", s.maxHandshakeSize)
	}
	size, err := s.Conn.Read(buffer)
	s.handshakeSize += size
	return size, err
}

// Write implements net.Conn.
func (s *socket) Write(ciphertext []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(ciphertext)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = s.buffers.getBuffer()
	}
	*s.output = append(*s.output, ciphertext...)
	return len(ciphertext), nil
}

// receiveInput makes one system call that fills input, which then aliases buffer.
func (s *socket) receiveInput(buffer []byte) error {
	size, err := s.transferBytes(unix.SYS_RECVFROM, buffer)
	if err != nil {
		return err
	}
	if size == 0 {
		return io.EOF
	}
	s.counters.readCalls.Add(1)
	s.counters.receivedBytes.Add(uint64(size))
	s.input, s.receivedSize = buffer[:size], s.receivedSize+int64(size)
	return nil
}

// sendOutput makes one system call, and returns errWouldBlock if output remains.
func (s *socket) sendOutput() error {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		return nil
	}
	size, err := s.transferBytes(unix.SYS_SENDTO, (*s.output)[s.outputOffset:])
	if err != nil {
		return err
	}
	s.counters.writeCalls.Add(1)
	s.counters.sentBytes.Add(uint64(size))
	if s.outputOffset += size; s.outputOffset < len(*s.output) {
		return errWouldBlock
	}
	s.buffers.putBuffer(s.output)
	s.output, s.outputOffset = nil, 0
	return nil
}

// transferBytes calls recvfrom or sendto. Neither can block, so the call bypasses
// the Go scheduler. MSG_NOSIGNAL keeps SIGPIPE away from a host application's threads.
func (s *socket) transferBytes(systemCall uintptr, buffer []byte) (int, error) {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	size, _, errno := unix.RawSyscall6(systemCall, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
		uintptr(len(buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

// isPeerClosed confirms an epoll event, which may be that of an earlier socket with the same descriptor.
func (s *socket) isPeerClosed() bool {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	count, err := unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLRDHUP}}, 0)
	return err == nil && count > 0
}

func (s *socket) getTCPInfo() (*unix.TCPInfo, error) {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	return unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
}

// shutDown ends the connection, even if a forked child shares the descriptor.
// Input that has already arrived stays readable.
func (s *socket) shutDown() {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	// The call fails only if the connection has already ended.
	_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR)
}

// closeDescriptor releases a detached socket.
func (s *socket) closeDescriptor() {
	s.shutDown()
	s.descriptorMutex.Lock()
	defer s.descriptorMutex.Unlock()
	// close releases a descriptor even if it reports an error.
	_ = unix.Close(s.descriptor)
	s.descriptor = -1
}
