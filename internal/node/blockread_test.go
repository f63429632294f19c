package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

type laneResponder struct {
	lane       transport.Lane
	isAnswered bool
}

func (r *laneResponder) QueueReply(*wire.Reply)  { r.isAnswered = true }
func (*laneResponder) FlushReplies()             {}
func (r *laneResponder) GetLane() transport.Lane { return r.lane }

func TestOnlyTheReadLaneBatchesPointReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards, err := shardstore.Open(memdisk.New(memdisk.Options{}), "shards", shardstore.Options{
			Layout: placement.Layout{GroupCount: 1, ShardCount: 1, StripeBlockCount: 16},
		})
		require.NoError(t, err)
		defer func() { require.NoError(t, shards.Close()) }()
		n := &Node{ctx: t.Context(), shards: shards, options: Options{Clock: func() time.Duration { return 0 }}}
		startMiss := func(lane transport.Lane) *laneResponder {
			responder := &laneResponder{lane: lane}
			n.startBlockRead(&call{node: n, responder: responder}, &wire.ReadBlocks{Route: wire.Route{Name: "orders"}, BlockCount: 1, MinVersion: 1})
			return responder
		}
		batched := startMiss(transport.LaneRead)
		for _, lane := range []transport.Lane{transport.LaneCommit, transport.LaneControl, transport.LaneBulk, transport.LaneRenewal} {
			unbatched := startMiss(lane)
			n.finishPointReads(lane)
			synctest.Wait()
			require.True(t, unbatched.isAnswered)
			require.False(t, batched.isAnswered, "the poller of lane %d took a read of the read lane", lane)
		}
		n.finishPointReads(transport.LaneRead)
		synctest.Wait()
		require.True(t, batched.isAnswered)
	})
}
