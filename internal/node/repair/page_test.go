package repair_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const pageBlockCount = 256

// rebuildOnNode4 gives node 4 the role of node 3, which has failed. readChanges answers its requests.
func (c *testCluster) rebuildOnNode4(readChanges func(*testNode, *wire.ReadChanges) (*wire.ChangePage, error)) (generation uint64) {
	c.nodes[4].readChanges.Store(&readChanges)
	c.nodes[3].isUnreachable.Store(true)
	return c.setGroup([]placement.NodeID{1, 2, 4}, 0, 3)
}

func TestMissingCopyHasSeveralPagesInFlight(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(t *testing.T, c *testCluster) {
		const pageCount, roundTrip = 13, 100 * time.Millisecond
		c.commitTo(pageCount*pageBlockCount, 0, 1, 2, 3)
		var requestCount, inFlightCount, overlapCount atomic.Int64
		generation := c.rebuildOnNode4(func(source *testNode, request *wire.ReadChanges) (*wire.ChangePage, error) {
			requestCount.Add(1)
			if inFlightCount.Add(1) == 4 {
				overlapCount.Add(1)
			}
			defer inFlightCount.Add(-1)
			time.Sleep(roundTrip)
			return source.store.ReadChanges(request)
		})
		c.requireProgress(4, generation, 0)
		c.requireSuccess(c.VerifyCurrent(c.nodes[4].store))
		require.EqualValues(t, pageCount, requestCount.Load())
		require.Positive(t, overlapCount.Load(), "requests that were the fourth in flight")
	})
}

// The source reads the third page before a batch, and the second after it.
func TestPageThatIsOlderThanItsPredecessorIsReadAgain(t *testing.T) {
	runWithCluster(t, repair.Options{}, func(t *testing.T, c *testCluster) {
		c.commitTo(3*pageBlockCount, 0, 1, 2, 3)
		isSecondPageAwaited, isBatchWritten := make(chan struct{}), make(chan struct{})
		var thirdPageCount atomic.Int64
		generation := c.rebuildOnNode4(func(source *testNode, request *wire.ReadChanges) (*wire.ChangePage, error) {
			if request.Since == 0 && request.FirstBlock == pageBlockCount {
				close(isSecondPageAwaited)
				<-isBatchWritten
			} else if request.Since == 0 && request.FirstBlock == 2*pageBlockCount {
				thirdPageCount.Add(1)
			}
			return source.store.ReadChanges(request)
		})
		<-isSecondPageAwaited
		time.Sleep(10 * time.Millisecond)
		c.commitTo(3*pageBlockCount, 2*pageBlockCount, 1, 2)
		close(isBatchWritten)
		c.requireProgress(4, generation, 0)
		c.requireSuccess(c.VerifyCurrent(c.nodes[4].store))
		require.EqualValues(t, 2, thirdPageCount.Load())
	})
}

func TestCountersShowTheProgressOfARebuild(t *testing.T) {
	const pageSize = pageBlockCount * placement.BlockSize
	runWithCluster(t, repair.Options{RepairRate: pageSize}, func(t *testing.T, c *testCluster) {
		const pageCount = 16
		c.commitTo(pageCount*pageBlockCount, 0, 1, 2, 3)
		generation := c.rebuildOnNode4(func(source *testNode, request *wire.ReadChanges) (*wire.ChangePage, error) {
			return source.store.ReadChanges(request)
		})
		time.Sleep(12 * time.Second)
		require.InDelta(t, 6*pageSize, c.getCounter(4, wire.MissingSizeCounter), 2*pageSize)
		require.InEpsilon(t, pageSize, c.getCounter(4, wire.RebuildRateCounter), 0.25)
		c.requireProgress(4, generation, 0)
		require.Zero(t, c.getCounter(4, wire.MissingSizeCounter))
		require.Zero(t, c.getCounter(4, wire.RebuildRateCounter))
	})
}
