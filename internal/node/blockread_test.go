package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

type classResponder struct {
	class      transport.TrafficClass
	isAnswered bool
}

func (r *classResponder) QueueReply(*wire.Reply)                  { r.isAnswered = true }
func (*classResponder) FlushReplies()                             {}
func (*classResponder) IsAbandoned() bool                         { return false }
func (r *classResponder) GetTrafficClass() transport.TrafficClass { return r.class }

func TestOnlyTheReadClassBatchesPointReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards, err := shardstore.Open(memdisk.New(memdisk.Options{}), "shards", shardstore.Options{
			Layout: placement.Layout{GroupCount: 1, ShardCount: 1, StripeBlockCount: 16},
		})
		require.NoError(t, err)
		defer func() { require.NoError(t, shards.Close()) }()
		locks, err := logstore.Open(memdisk.New(memdisk.Options{}), "locks", logstore.Options{})
		require.NoError(t, err)
		defer func() { require.NoError(t, locks.Close()) }()
		n := &Node{ctx: t.Context(), locks: locks, shards: shards, options: Options{Clock: func() time.Duration { return 0 }}}
		n.isRegistered.Store(true)
		startMiss := func(class transport.TrafficClass) *classResponder {
			responder := &classResponder{class: class}
			n.startBlockRead(&call{node: n, responder: responder}, &wire.ReadBlocks{Route: wire.Route{Name: "orders"}, BlockCount: 1, MinVersion: 1})
			return responder
		}
		batched := startMiss(transport.ClassRead)
		for _, class := range []transport.TrafficClass{transport.ClassCommit, transport.ClassControl, transport.ClassBulk, transport.ClassRenewal} {
			unbatched := startMiss(class)
			n.finishPointReads(class)
			synctest.Wait()
			require.True(t, unbatched.isAnswered)
			require.False(t, batched.isAnswered, "the poller of traffic class %d took a read of the read class", class)
		}
		n.finishPointReads(transport.ClassRead)
		synctest.Wait()
		require.True(t, batched.isAnswered)
	})
}
