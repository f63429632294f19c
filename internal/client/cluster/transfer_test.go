package cluster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

const testTransferSize = 1 << 20

var errTestTimeout = errors.New("no reply")

func listTestNodes() []placement.NodeID { return []placement.NodeID{1, 2, 3} }

func newTestLimiter(isReachable bool) *TransferLimiter {
	return &TransferLimiter{listAnswering: func(_ context.Context, nodes []placement.NodeID) []placement.NodeID {
		// Nodes 1 and 2 are the silent ones.
		return slices.DeleteFunc(slices.Clone(nodes), func(node placement.NodeID) bool { return !isReachable && node <= 2 })
	}}
}

func runSilentOperation() error {
	time.Sleep(timing.OperationTimeout)
	return errTestTimeout
}

// startTransfers runs count transfers at once. The result waits for them.
func startTransfers(t *testing.T, limiter *TransferLimiter, count int, operation func() error, expected error) (wait func()) {
	var transfers sync.WaitGroup
	for range count {
		transfers.Go(func() {
			if err := limiter.RunTransfer(t.Context(), listTestNodes(), testTransferSize, operation); expected == nil {
				assert.NoError(t, err)
			} else {
				assert.True(t, errors.Is(err, expected) || errors.Is(err, ErrUnavailable), "error is %v", err)
			}
		})
	}
	return transfers.Wait
}

func TestSlowTransfersWaitInTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := make(chan struct{}, 1)
		startTransfers(t, newTestLimiter(true), 50, func() error {
			start := time.Now()
			server <- struct{}{}
			time.Sleep(700 * time.Millisecond)
			if <-server; time.Since(start) > 3*timing.TargetTransferLatency {
				return errTestTimeout
			}
			return nil
		}, nil)()
	})
}

func TestWindowGrowsWhileTransfersAreFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		startTransfers(t, newTestLimiter(true), 63, func() error { time.Sleep(time.Millisecond); return nil }, nil)()
		require.LessOrEqual(t, time.Since(start), 7*time.Millisecond, "round trips for 63 transfers")
	})
}

func TestTransfersToSilentNodesFailTogetherAndDelayNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start := newTestLimiter(false), time.Now()
		wait := startTransfers(t, limiter, 50, runSilentOperation, errTestTimeout)
		synctest.Wait()
		require.NoError(t, limiter.RunTransfer(t.Context(), []placement.NodeID{3, 4, 5}, testTransferSize, func() error { return nil }))
		require.Zero(t, time.Since(start))
		wait()
		require.LessOrEqual(t, time.Since(start), 2*timing.OperationTimeout)
	})
}

func TestTransferWithMajorityIsAdmittedBeforeThoseWithout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start := newTestLimiter(false), time.Now()
		wait := startTransfers(t, limiter, 1, func() error { time.Sleep(time.Minute); return errTestTimeout }, errTestTimeout)
		synctest.Wait()
		require.NoError(t, limiter.RunTransfer(t.Context(), []placement.NodeID{1, 2, 3, 4, 5}, testTransferSize, func() error { return nil }))
		require.LessOrEqual(t, time.Since(start), timing.OperationTimeout)
		wait()
	})
}

func TestTimedOutTransferIsRepeatedWhileNodesAnswer(t *testing.T) {
	for isReachable, expectedCount := range map[bool]int{false: 1, true: int(timing.MaxTransferStallDuration / timing.OperationTimeout)} {
		synctest.Test(t, func(t *testing.T) {
			attemptCount := 0
			err := newTestLimiter(isReachable).RunTransfer(t.Context(), listTestNodes(), 1, func() error {
				attemptCount++
				return runSilentOperation()
			})
			require.ErrorIs(t, err, errTestTimeout)
			require.Equal(t, expectedCount, attemptCount)
		})
	}
}

// Only an expired deadline is a sign of overload. Other refusals would keep the caller's slot from other databases.
func TestRefusedTransferIsNotRepeated(t *testing.T) {
	for _, test := range []struct {
		refusals   []error
		isRepeated bool
	}{
		{[]error{wire.StatusNotReady, syscall.ECONNRESET}, false},
		{[]error{syscall.ECONNRESET}, true},
		{[]error{wire.StatusDeadlineExpired, wire.StatusDeadlineExpired}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			shortfall, attemptCount := &fanout.ShortfallError{RequiredCount: 2}, 0
			for _, refusal := range test.refusals {
				shortfall.Failures = append(shortfall.Failures, fanout.Response{Err: refusal})
			}
			require.Error(t, newTestLimiter(true).RunTransfer(t.Context(), listTestNodes(), 1, func() error {
				attemptCount++
				return errors.Join(runSilentOperation(), shortfall)
			}))
			require.Equal(t, test.isRepeated, attemptCount > 1, "refusals %v", test.refusals)
		})
	}
}
