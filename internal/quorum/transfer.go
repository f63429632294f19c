package quorum

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/placement"
)

const (
	// A node's window, in bytes, grows with each transfer that succeeds within targetTransferLatency, and halves with each slower one.
	minWindowSize         = 512 << 10
	targetTransferLatency = time.Second
	// transferResendTimeout is the wait for replies before further copies are sent, which add to the load that has delayed them.
	transferResendTimeout = operationTimeout / 2
	// maxTransferAttemptCount bounds the attempts of a transfer that times out while others to its nodes succeed.
	maxTransferAttemptCount = 3
)

// transferWindow limits the bytes of transfers in flight to one node.
type transferWindow struct {
	pendingSize, size int
	// progressTime and latency describe the latest successful transfer.
	progressTime time.Time
	latency      time.Duration
}

// transfer is an operation on the bulk lane: a chunk, a large record or read, or a part of a batch.
type transfer struct {
	windows  []*transferWindow
	size     int
	admitted chan struct{}
}

// transferLimiter makes transfers wait in the client while their nodes are overloaded. In a node's
// queue they would outlast their timeout and their lease deadline, and have to be sent again.
type transferLimiter struct {
	mutex   sync.Mutex
	windows map[placement.NodeID]*transferWindow
	// queue holds the transfers that wait for admission, oldest first.
	queue []*transfer
}

// retryTransfer is retryWithLease for an attempt that moves size bytes to or from nodes.
func (s *Session) retryTransfer(ctx context.Context, nodes []placement.NodeID, size int, attempt func(context.Context, *clusterView) error) error {
	return s.client.transfers.runTransfer(ctx, nodes, size, func() error {
		return s.retryWithLease(ctx, func(_ context.Context, view *clusterView) error {
			attemptCtx, cancel := withLazyTimeout(ctx, transferResendTimeout)
			defer cancel()
			return attempt(attemptCtx, view)
		})
	})
}

// getHedgeDelay returns the time after which a transfer is late, judged by the fastest of nodes.
func (l *transferLimiter) getHedgeDelay(nodes []placement.NodeID) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latency := transferResendTimeout / 2
	for _, node := range nodes {
		latency = min(latency, l.getWindowLocked(node).latency)
	}
	return 2 * latency
}

func (l *transferLimiter) getWindowLocked(node placement.NodeID) *transferWindow {
	if l.windows == nil {
		l.windows = map[placement.NodeID]*transferWindow{}
	}
	if l.windows[node] == nil {
		l.windows[node] = &transferWindow{size: minWindowSize}
	}
	return l.windows[node]
}

// runTransfer calls operation, which moves size bytes to or from nodes, once a majority of their windows have capacity.
// It gives up when no transfer to a majority of nodes has succeeded for operationTimeout.
func (l *transferLimiter) runTransfer(ctx context.Context, nodes []placement.NodeID, size int, operation func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		t := l.enqueueTransfer(nodes, size)
		if err := l.awaitAdmission(ctx, t); err != nil {
			return fmt.Errorf("%w: %d bytes wait for earlier transfers to nodes %v: %w", ErrUnavailable, size, nodes, err)
		}
		start := time.Now()
		err := operation()
		latency := time.Since(start)
		l.finishTransfer(t, latency, err == nil)
		if err == nil || latency < operationTimeout || attemptCount == maxTransferAttemptCount || l.getRemainingTime(t) <= 0 {
			return err
		}
	}
}

func (l *transferLimiter) enqueueTransfer(nodes []placement.NodeID, size int) *transfer {
	t := &transfer{size: size, admitted: make(chan struct{})}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, node := range nodes {
		t.windows = append(t.windows, l.getWindowLocked(node))
	}
	if !t.admitLocked() {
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

func (l *transferLimiter) awaitAdmission(ctx context.Context, t *transfer) error {
	for timeout := operationTimeout; timeout > 0 && ctx.Err() == nil; timeout = l.getRemainingTime(t) {
		select {
		case <-t.admitted:
			return nil
		case <-time.After(timeout):
		case <-ctx.Done():
		}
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
	return fmt.Errorf("none has succeeded for %v", operationTimeout)
}

// getRemainingTime returns the time until a majority of the transfer's nodes have made no progress for operationTimeout.
func (l *transferLimiter) getRemainingTime(t *transfer) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latestFirst := slices.SortedFunc(slices.Values(t.windows), func(left, right *transferWindow) int {
		return right.progressTime.Compare(left.progressTime)
	})
	return time.Until(latestFirst[len(latestFirst)/2].progressTime.Add(operationTimeout))
}

func (l *transferLimiter) finishTransfer(t *transfer, latency time.Duration, hasSucceeded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, window := range t.windows {
		// A failure says nothing about the nodes that answered, whose windows other groups share.
		if hasSucceeded {
			window.progressTime, window.latency = time.Now(), latency
			if latency > targetTransferLatency {
				window.size = max(window.size/2, minWindowSize)
			} else if 2*window.pendingSize >= window.size {
				window.size += t.size
			}
		}
		window.pendingSize -= t.size
	}
	l.queue = slices.DeleteFunc(l.queue, (*transfer).admitLocked)
}
