package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestRefusedReadingIsReplacedWithoutADelay(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		queue := f.NewQueue("orders")
		for lsn := uint64(1); lsn <= 2; lsn++ {
			network.mutex.Lock()
			network.receipt = &wire.ForwardReceipt{ProcessID: lsn}
			network.mutex.Unlock()
			commitTime := time.Now()
			addRecord(queue, lsn, 10)
			queue.StartFlush()
			queue.AwaitFlush(t.Context())
			require.Zero(t, time.Since(commitTime))
			advanceClock(time.Second)
			require.WithinDuration(t, commitTime, network.recordTimes[lsn], 10*time.Millisecond)
		}
		require.Empty(t, network.lateLSNs)
	})
}

// The process may exit when AwaitFlush returns.
func TestFlushSendsALateCopyIfTheClockMeasurementIsSlow(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		queue, commitTime := f.NewQueue("orders"), time.Now()
		network.healTime = commitTime.Add(2 * flushTimeout)
		addRecord(queue, 1, 10)
		queue.StartFlush()
		queue.AwaitFlush(t.Context())
		network.mutex.Lock()
		lateLSNs := network.lateLSNs
		network.mutex.Unlock()
		require.Equal(t, []uint64{1}, lateLSNs)
		advanceClock(time.Second)
		require.WithinDuration(t, commitTime, network.recordTimes[1], 0, "expected an exact copy from a process that continues")
	})
}
