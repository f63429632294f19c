package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

const (
	// A node's window, in bytes, grows with each transfer that succeeds within timing.TargetTransferLatency, and halves with each slower one.
	minWindowSize = 512 << 10
	// maxTransferAttemptCount limits the repetitions of a transfer whose nodes are overloaded.
	maxTransferAttemptCount = 3
)

// transferWindow limits the bytes of transfers in flight to one node.
type transferWindow struct {
	pendingSize, size int
	// progressTime and latency describe the latest successful transfer.
	progressTime time.Time
	latency      time.Duration
}

// transfer is an operation in the bulk class: a chunk, a large record or read, or a part of a batch.
type transfer struct {
	nodes    []placement.NodeID
	windows  []*transferWindow
	size     int
	admitted chan struct{}
}

// TransferLimiter makes transfers wait in the client while their nodes are overloaded. In a node's
// queue they would outlast their timeout and their lease deadline, and have to be sent again.
type TransferLimiter struct {
	// listAnswering returns those of the nodes that answer now.
	listAnswering func(context.Context, []placement.NodeID) []placement.NodeID
	// pacer is nil unless Client.DeprioritizeTransfers was called.
	pacer *transferPacer

	mutex   sync.Mutex
	windows map[placement.NodeID]*transferWindow
	// queue holds the transfers that wait for admission, oldest first.
	queue []*transfer
}

// GetHedgeDelay returns the time after which a transfer is late, judged by the fastest of nodes.
// Its maximum lets a read pass two silent nodes within timing.TransferResendTimeout.
func (l *TransferLimiter) GetHedgeDelay(nodes []placement.NodeID) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latency := timing.TransferResendTimeout / 5
	for _, window := range l.listWindowsLocked(nodes) {
		latency = min(latency, window.latency)
	}
	return 2 * latency
}

func (l *TransferLimiter) listWindowsLocked(nodes []placement.NodeID) []*transferWindow {
	if l.windows == nil {
		l.windows = map[placement.NodeID]*transferWindow{}
	}
	windows := make([]*transferWindow, len(nodes))
	for index, node := range nodes {
		if l.windows[node] == nil {
			l.windows[node] = &transferWindow{size: minWindowSize}
		}
		windows[index] = l.windows[node]
	}
	return windows
}

// RunTransfer calls operation, which moves size bytes to or from nodes, once a majority of their windows have capacity.
// After a timeout it continues only while a majority of nodes is reachable and has not refused it.
func (l *TransferLimiter) RunTransfer(ctx context.Context, nodes []placement.NodeID, size int, operation func() error) error {
	return l.pacer.runTransfer(ctx, nodes, size, func() error { return l.runAttempts(ctx, nodes, size, operation) })
}

func (l *TransferLimiter) runAttempts(ctx context.Context, nodes []placement.NodeID, size int, operation func() error) error {
	for attemptCount, firstTime := 1, time.Now(); ; attemptCount++ {
		t := l.enqueueTransfer(nodes, size)
		if err := l.awaitAdmission(ctx, t, firstTime); err != nil {
			return fmt.Errorf("%w: %d bytes wait for earlier transfers to %s: %w", ErrUnavailable, size, placement.JoinNodeNames(nodes), err)
		}
		start := time.Now()
		err := operation()
		latency := time.Since(start)
		l.finishTransfer(t, latency, err == nil)
		if err == nil || latency < timing.OperationTimeout || attemptCount == maxTransferAttemptCount ||
			2*countRefusals(err) >= len(nodes) || l.listUsableNodes(ctx, t, firstTime) == nil {
			return err
		}
	}
}

// countRefusals returns the number of nodes in err that have failed for a reason other than overload.
func countRefusals(err error) (count int) {
	if shortfall, isShortfall := errors.AsType[*fanout.ShortfallError](err); isShortfall {
		for _, failure := range shortfall.Failures {
			if !errors.Is(failure.Err, wire.StatusDeadlineExpired) {
				count++
			}
		}
	}
	return count
}

func (l *TransferLimiter) enqueueTransfer(nodes []placement.NodeID, size int) *transfer {
	t := &transfer{nodes: nodes, size: size, admitted: make(chan struct{})}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if t.windows = l.listWindowsLocked(nodes); !t.admitLocked() {
		l.queue = append(l.queue, t)
	}
	return t
}

// admitLocked reserves the transfer's size if a majority of its windows have capacity.
func (t *transfer) admitLocked() bool {
	openCount := 0
	for _, window := range t.windows {
		if window.pendingSize < window.size {
			openCount++
		}
	}
	if 2*openCount <= len(t.windows) {
		return false
	}
	for _, window := range t.windows {
		window.pendingSize += t.size
	}
	close(t.admitted)
	return true
}

func (l *TransferLimiter) awaitAdmission(ctx context.Context, t *transfer, firstTime time.Time) error {
	for ctx.Err() == nil {
		select {
		case <-t.admitted:
			return nil
		case <-time.After(timing.OperationTimeout):
		case <-ctx.Done():
		}
		nodes := l.listUsableNodes(ctx, t, firstTime)
		if nodes == nil {
			break
		}
		// Transfers that lack a majority can keep the windows of silent nodes full.
		l.mutex.Lock()
		if slices.Contains(l.queue, t) {
			t.windows = l.listWindowsLocked(nodes)
			l.queue = slices.DeleteFunc(l.queue, (*transfer).admitLocked)
		}
		l.mutex.Unlock()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.queue, t)
	if index < 0 {
		return nil
	}
	l.queue = slices.Delete(l.queue, index, index+1)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return errors.New("no majority of them makes progress")
}

// listUsableNodes returns the nodes with which t may continue after a timeout, or nil if it must fail. It was requested at firstTime.
func (l *TransferLimiter) listUsableNodes(ctx context.Context, t *transfer, firstTime time.Time) []placement.NodeID {
	if min(time.Since(firstTime), time.Since(l.getProgressTime(t))) >= timing.MaxTransferStallDuration {
		return nil
	}
	if nodes := l.listAnswering(ctx, t.nodes); 2*len(nodes) > len(t.nodes) {
		return nodes
	}
	return nil
}

func (c *Client) listAnsweringNodes(ctx context.Context, nodes []placement.NodeID) (answering []placement.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, timing.PingTimeout)
	defer cancel()
	pings := c.PingNodes(c.view.Load(), nodes)
	pings.AwaitAll(ctx)
	for _, success := range pings.Successes {
		answering = append(answering, success.Node)
	}
	return answering
}

// getProgressTime returns the time since which a majority of the transfer's nodes have completed a transfer.
func (l *TransferLimiter) getProgressTime(t *transfer) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latestFirst := slices.SortedFunc(slices.Values(t.windows), func(left, right *transferWindow) int {
		return right.progressTime.Compare(left.progressTime)
	})
	return latestFirst[len(latestFirst)/2].progressTime
}

func (l *TransferLimiter) finishTransfer(t *transfer, latency time.Duration, hasSucceeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, window := range t.windows {
		// A failure says nothing about the nodes that answered, whose windows other groups share.
		if hasSucceeded {
			window.progressTime, window.latency = time.Now(), latency
			if latency > timing.TargetTransferLatency {
				window.size = max(window.size/2, minWindowSize)
			} else if 2*window.pendingSize >= window.size {
				window.size += t.size
			}
		}
		window.pendingSize -= t.size
	}
	l.queue = slices.DeleteFunc(l.queue, (*transfer).admitLocked)
}
