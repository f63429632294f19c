package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestBatchOfReadsDoesNotSplitTheFlushOfCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		locks, err := logstore.Open(memdisk.New(memdisk.Options{}), "locks", logstore.Options{SegmentSize: 64 << 10})
		require.NoError(t, err)
		defer func() { require.NoError(t, locks.Close()) }()
		n := &Node{locks: locks, options: Options{ID: 1, Clock: func() time.Duration { return time.Second }}}
		n.clusterMap.Store(&placement.Map{})
		commitLog, _ := locks.GetLogs()
		countFlushesOfEntry := func(class transport.TrafficClass) uint64 {
			synctest.Wait()
			earlierCount := commitLog.GetStatistics().FlushCount
			_, err := locks.SetCatchUpGeneration(0, 1)
			require.NoError(t, err)
			n.FinishBatch(class)
			synctest.Wait()
			return commitLog.GetStatistics().FlushCount - earlierCount
		}
		n.HandleRequest(&transport.Peer{Role: transport.RoleAdmin}, &wire.Append{}, make(channelResponder, 1))
		require.Zero(t, countFlushesOfEntry(transport.ClassRead))
		require.EqualValues(t, 1, countFlushesOfEntry(transport.ClassCommit))
		require.EqualValues(t, 1, countFlushesOfEntry(transport.ClassRead))
	})
}
