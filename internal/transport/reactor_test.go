package transport_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// pipeReactor is a Handler that answers its request once a byte is in its pipe.
type pipeReactor struct {
	handlerFunc
	pipe       [2]int
	descriptor int
	wakePoller func()
	responder  transport.Responder
	// waiting is closed by the first Poll that leaves the request running.
	waiting   chan struct{}
	hasWaited bool
	isClosed  atomic.Bool
}

func (r *pipeReactor) OpenReactor(wakePoller func()) transport.Reactor {
	r.wakePoller = wakePoller
	return r
}

func (r *pipeReactor) HandleRequest(_ *transport.Peer, _ wire.Message, responder transport.Responder) {
	if responder.(transport.ReactorResponder).GetReactor(r) == nil {
		responder.QueueReply(&wire.Reply{Status: wire.StatusNotFound})
	} else {
		r.responder = responder
	}
}

func (r *pipeReactor) Poll() bool {
	if size, _ := unix.Read(r.pipe[0], make([]byte, 1)); size == 1 {
		transport.SendReply(r.responder, &wire.Reply{})
		r.responder = nil
	} else if !r.hasWaited {
		r.hasWaited = true
		close(r.waiting)
	}
	return r.responder != nil
}

func (r *pipeReactor) GetDescriptor() int { return r.descriptor }
func (r *pipeReactor) Close()             { r.isClosed.Store(true) }

func TestReactorRunsAfterItsDescriptorOrWakeUp(t *testing.T) {
	for _, hasDescriptor := range []bool{true, false} {
		f, reactor := newFixture(t), &pipeReactor{descriptor: -1, waiting: make(chan struct{})}
		require.NoError(t, unix.Pipe2(reactor.pipe[:], unix.O_NONBLOCK|unix.O_CLOEXEC))
		if hasDescriptor {
			reactor.descriptor = reactor.pipe[0]
		}
		server, endpoint := f.startServer(reactor)
		client := f.createClient()
		require.ErrorIs(t, receiveValue(f, startCall(client, endpoint, transport.ClassCommit, createChunk(1, 0))), wire.StatusNotFound)
		result := startCall(client, endpoint, transport.ClassRead, createChunk(1, 0))
		receiveValue(f, reactor.waiting)
		_, err := unix.Write(reactor.pipe[1], []byte{1})
		require.NoError(t, err)
		if !hasDescriptor {
			reactor.wakePoller()
		}
		require.NoError(t, receiveValue(f, result))
		server.Close()
		require.True(t, reactor.isClosed.Load())
		for _, descriptor := range reactor.pipe {
			require.NoError(t, unix.Close(descriptor))
		}
	}
}
