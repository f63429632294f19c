package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// saturatedOwner keeps a stream from reading.
type saturatedOwner struct{ streamOwner }

func (saturatedOwner) isSaturated() bool { return true }
func (saturatedOwner) handleClose(error) {}

func TestSendersDoNotSpinWhileCloseWaitsForSystemCall(t *testing.T) {
	const timeout = 10 * time.Second
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	group := newClassGroup(ClassControl)
	defer group.stopPollers(net.ErrClosed)
	s := &stream{owner: saturatedOwner{}, buffers: &group.buffers}
	require.NoError(t, group.attachStream(s, link{socket: &socket{descriptor: descriptor}}))

	// A thread holds this lock during a system call.
	s.socket.descriptorMutex.RLock()
	defer s.socket.descriptorMutex.RUnlock()
	go s.closeStream(net.ErrClosed)
	require.Eventually(t, func() bool { return s.poller.countStreams() == 0 }, timeout, time.Millisecond)
	require.Eventually(t, func() bool {
		s.queueFrame(s.buffers.getBuffer(), nil)
		return true
	}, timeout, time.Millisecond, "queueFrame waits for closeStream")
}
