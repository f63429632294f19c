package transport

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	maxPendingCalls = 16384
	// timeoutCheckCount is the number of timeout checks per CallTimeout while calls are pending.
	timeoutCheckCount = 20
)

var errConnectionClosed = errors.New("connection closed by the server")

type pendingCall struct {
	completion   Completion
	startTime    time.Time
	registration placement.Registration
	history      HistoryKeeper
}

// clientConnection matches the replies on one connection to their requests.
// It is not reused after it fails.
type clientConnection struct {
	stream
	client        *Client
	key           connectionKey
	lastRequestID atomic.Uint64
	// stream.readMutex guards reply.
	reply wire.Reply
	// unacknowledgedTime is the first check since the last TCP acknowledgement that found a packet in flight. Only the timer uses it.
	unacknowledgedTime time.Time

	callsMutex sync.Mutex
	calls      map[uint64]pendingCall
	err        error
	// timer runs checkTimeouts. It is nil once a check has found no pending call.
	timer *time.Timer
	// progressTime is the time of the check that first observed observedProgress.
	observedProgress uint64
	progressTime     time.Time
}

func newClientConnection(client *Client, key connectionKey) *clientConnection {
	c := &clientConnection{client: client, key: key, calls: map[uint64]pendingCall{}}
	c.owner, c.buffers = c, &client.classes[key.class].buffers
	return c
}

// startCall queues request. It calls completion later if, and only if, it returns nil.
func (c *clientConnection) startCall(endpoint Endpoint, request wire.Message, completion Completion) error {
	if queuedSize := c.queuedSize.Load(); queuedSize >= c.client.classes[c.key.class].maxQueuedSize {
		return fmt.Errorf("%w: %d bytes are waiting to be sent", wire.StatusOverloaded, queuedSize)
	}
	requestID := c.lastRequestID.Add(1)
	buffer, err := encodeFrame(c.buffers, requestID, &wire.Request{Body: request})
	if err != nil {
		return err
	}
	if err := c.addCall(requestID, pendingCall{completion, time.Now(), endpoint.Registration, endpoint.History}); err != nil {
		c.buffers.putBuffer(buffer)
		return err
	}
	c.queueFrame(buffer, endpoint.GetHistory())
	return nil
}

func (c *clientConnection) addCall(requestID uint64, call pendingCall) error {
	c.callsMutex.Lock()
	defer c.callsMutex.Unlock()
	if c.err != nil {
		return c.err
	}
	if len(c.calls) >= maxPendingCalls {
		return fmt.Errorf("%w: %d requests are waiting for a reply", wire.StatusOverloaded, len(c.calls))
	}
	c.calls[requestID] = call
	if c.timer == nil {
		c.timer = time.AfterFunc(c.getCheckInterval(), c.checkTimeouts)
	}
	return nil
}

func (c *clientConnection) hasFailed() bool {
	c.callsMutex.Lock()
	defer c.callsMutex.Unlock()
	return c.err != nil
}

func (c *clientConnection) getCheckInterval() time.Duration {
	return c.client.callTimeout / timeoutCheckCount
}

// checkTimeouts fails the calls that would exceed the timeout before the next
// check. The connection survives them if it has made progress recently.
func (c *clientConnection) checkTimeouts() {
	now, timeout := time.Now(), c.client.callTimeout
	c.checkReachability(now)
	var expired []Completion
	c.callsMutex.Lock()
	for requestID, call := range c.calls {
		if now.Sub(call.startTime) >= timeout-c.getCheckInterval() {
			expired = append(expired, call.completion)
			delete(c.calls, requestID)
		}
	}
	if progress := c.progressCount.Load(); progress != c.observedProgress {
		c.observedProgress, c.progressTime = progress, now
	}
	isStalled := now.Sub(c.progressTime) >= timeout/2
	if len(c.calls) > 0 {
		c.timer.Reset(c.getCheckInterval())
	} else {
		c.timer = nil
	}
	c.callsMutex.Unlock()

	if len(expired) == 0 {
		return
	}
	err := fmt.Errorf("no reply within %v: %w", timeout, os.ErrDeadlineExceeded)
	if isStalled {
		c.closeStream(err)
	}
	for _, completion := range expired {
		c.failCall(completion, err)
	}
}

func (c *clientConnection) failCall(completion Completion, err error) {
	defer panics.Recover(c.closeStream)
	completion.Complete(nil, c.client.describeError(c.key, err))
}

func (c *clientConnection) handleFrame(received frame) error {
	defer func() { c.reply = wire.Reply{} }()
	if err := received.decodePayload(&c.reply, c.version, false); err != nil {
		return c.explainMalformed("client", err)
	}
	c.callsMutex.Lock()
	call, isPending := c.calls[received.requestID]
	delete(c.calls, received.requestID)
	c.callsMutex.Unlock()
	if isPending {
		err := EnforceRegistration(call.registration, &c.reply)
		if historyErr := AdoptReplyHistory(call.history, c.peerHistory, &c.reply); historyErr != nil {
			call.completion.Complete(nil, c.client.describeError(c.key, historyErr))
		} else {
			call.completion.Complete(&c.reply, nil)
		}
		return err
	}
	if announcement, isAnnouncement := c.reply.Body.(*wire.Revocations); isAnnouncement {
		return c.client.options.Revocations.Merge(announcement.Encoded)
	}
	if received.requestID == announcementID && c.reply.Status == wire.StatusDenied {
		c.handleRevocationNotice()
	}
	return nil
}

func (c *clientConnection) createOutgoingPayload() codec.Value { return new(wire.Request) }

func (c *clientConnection) handleReadError(error) {}

func (c *clientConnection) isSaturated() bool { return false }

func (c *clientConnection) handleClose(err error) {
	// A completion that retries must get a new connection.
	c.client.removeConnection(c)
	if errors.Is(err, io.EOF) {
		err = errConnectionClosed
	}
	c.failCalls(err)
}

// failCalls fails the pending calls and all later ones.
func (c *clientConnection) failCalls(err error) {
	c.callsMutex.Lock()
	calls := c.calls
	c.calls, c.err = nil, err
	if c.timer != nil {
		c.timer.Stop()
	}
	c.callsMutex.Unlock()
	for _, call := range calls {
		c.failCall(call.completion, err)
	}
}
