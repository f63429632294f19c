package simnet

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

type countingHandler struct{ requestCount atomic.Int64 }

func (h *countingHandler) HandleRequest(_ *transport.Peer, _ wire.Message, responder transport.Responder) {
	h.requestCount.Add(1)
	responder.QueueReply(&wire.Reply{})
}

func (*countingHandler) FinishBatch(transport.TrafficClass) {}

func addAction(network *Network, action Action) (removeFilter func()) {
	return network.AddFilter(func(*Message) Action { return action })
}

func TestFaultsReachCalls(t *testing.T) {
	const faultDuration = time.Second
	for _, testCase := range []struct {
		name                 string
		startFault           func(network *Network, server *Process)
		expectedErr          error
		expectedRequestCount int64
		minDuration          time.Duration
	}{
		{"none", func(*Network, *Process) {}, nil, 1, 2 * delayUnit},
		{"drop", func(n *Network, _ *Process) { addAction(n, Drop) }, ErrTimeout, 0, transport.CallTimeout},
		{"reset", func(n *Network, _ *Process) { addAction(n, Reset) }, ErrReset, 0, connectionErrorDelay},
		{"hold", func(n *Network, _ *Process) { time.AfterFunc(faultDuration, addAction(n, Hold)) }, nil, 1, faultDuration},
		{"loss", func(n *Network, _ *Process) { n.SetConditions(Conditions{LossRate: 1}) }, ErrTimeout, 0, transport.CallTimeout},
		{"duplication", func(n *Network, _ *Process) { n.SetConditions(Conditions{DuplicationRate: 1}) }, nil, 2, 0},
		{"expedite", func(n *Network, _ *Process) { addAction(n, Expedite); addAction(n, Drop) }, nil, 1, 0},
		{"crash", func(_ *Network, server *Process) { server.Crash() }, ErrReset, 0, connectionErrorDelay},
		{"pause", func(_ *Network, server *Process) { server.Pause(); time.AfterFunc(faultDuration, server.Resume) }, nil, 1, faultDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, handler, start := New(1), &countingHandler{}, time.Now()
			server := network.StartProcess("server", transport.Peer{})
			server.Serve(handler)
			testCase.startFault(network, server)
			client := network.StartProcess("client", transport.Peer{})
			_, err := transport.Call(t.Context(), client, transport.Endpoint{Address: "server"}, transport.ClassControl, &wire.GetMap{})
			if duration := time.Since(start); !errors.Is(err, testCase.expectedErr) || duration < testCase.minDuration {
				t.Errorf("%s: call returned %v after %v, expected %v after at least %v", testCase.name, err, duration, testCase.expectedErr, testCase.minDuration)
			}
			time.Sleep(3 * transport.CallTimeout)
			if count := handler.requestCount.Load(); count != testCase.expectedRequestCount {
				t.Errorf("%s: server handled %d requests, expected %d", testCase.name, count, testCase.expectedRequestCount)
			}
		})
	}
}
