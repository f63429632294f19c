package node

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore/shardtest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

type reactorResponder struct {
	transport.Responder
	reactor            transport.Reactor
	hasBlocks, wasSent bool
}

func (r *reactorResponder) QueueReply(reply *wire.Reply)                         { r.hasBlocks = reply.GetError() == nil }
func (r *reactorResponder) FlushReplies()                                        { r.wasSent = r.hasBlocks }
func (*reactorResponder) IsAbandoned() bool                                      { return false }
func (r *reactorResponder) GetReactor(transport.ReactorOpener) transport.Reactor { return r.reactor }

func TestStalledReadDelaysNoOtherRequestOfItsPoller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, layout := memdisk.New(memdisk.Options{}), placement.Layout{GroupCount: 1, ShardCount: 1, StripeBlockCount: 16}
		shards, err := shardstore.Open(fileSystem, "shards", shardstore.Options{Layout: layout, BulkBlockCount: 1})
		require.NoError(t, err)
		defer func() { require.NoError(t, shards.Close()) }()
		history := shardtest.NewHistory(shardstore.Key{Name: "orders"}, layout, 1)
		history.Commit(4)
		require.NoError(t, history.WriteBatch(shards, 0))
		locks, err := logstore.Open(memdisk.New(memdisk.Options{}), "locks", logstore.Options{})
		require.NoError(t, err)
		defer func() { require.NoError(t, locks.Close()) }()
		n := &Node{ctx: t.Context(), startTime: time.Now(), locks: locks, shards: shards, options: Options{Clock: func() time.Duration { return 0 }}}
		n.admission.MaxWait, n.admission.StartGoroutine = time.Minute, n.startTask
		n.isRegistered.Store(true)
		reactor := n.OpenReactor(func() {})
		startRead := func(reactor transport.Reactor, block uint64) *reactorResponder {
			responder := &reactorResponder{reactor: reactor}
			request := &wire.ReadBlocks{Route: wire.Route{Name: "orders"}, FirstBlock: block, BlockCount: 1, MaxVersion: math.MaxUint64}
			n.startBlockRead(&call{node: n, responder: responder, request: request, startUptime: time.Since(n.startTime)}, request)
			synctest.Wait()
			return responder
		}
		require.True(t, startRead(reactor, 0).wasSent, "a goroutine opens the files")
		require.True(t, startRead(nil, 1).wasSent)

		resumed := make(chan struct{})
		fileSystem.SetFaultHook(func(memdisk.Operation) error {
			<-resumed
			return nil
		})
		miss := startRead(reactor, 2)
		require.True(t, reactor.Poll())
		hit := startRead(reactor, 0)
		require.True(t, reactor.Poll())
		require.Equal(t, []bool{false, true}, []bool{miss.wasSent, hit.wasSent})

		// The reader takes 4 MiB of reads. The others wait until their callers have given up.
		const runningCount = 4 << 20 / (2 * placement.BlockSize)
		for range runningCount + 9 {
			startRead(reactor, 2)
		}
		time.Sleep(servertiming.MaxAdmissionWait + 1)
		latest := startRead(reactor, 3)
		require.True(t, reactor.Poll())
		require.EqualValues(t, 10, n.counters.droppedRequests.Load())
		close(resumed)
		for reactor.Poll() {
			synctest.Wait()
		}
		require.Equal(t, []bool{true, true}, []bool{miss.wasSent, latest.wasSent})
	})
}
