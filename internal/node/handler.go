package node

import (
	"cmp"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

var errNoMap = fmt.Errorf("%w: it has no cluster map yet", wire.StatusNotReady)

// call is a request that awaits its reply. It implements wal.Waiter.
type call struct {
	node      *Node
	responder transport.Responder
	// request is kept for its type. Its content may be transient.
	request wire.Message
	body    wire.Message
	// mapVersion, if set, replaces the node's current one in the reply.
	mapVersion uint64
	// startUptime is the node's uptime when the handler got the request.
	startUptime time.Duration
	// reactor is set for a point read.
	reactor *readReactor
	// reply would otherwise be a second allocation.
	reply wire.Reply
}

// HandleRequest implements transport.Handler.
func (n *Node) HandleRequest(peer *transport.Peer, request wire.Message, responder transport.Responder) {
	c := &call{node: n, responder: responder, request: request, startUptime: time.Since(n.startTime)}
	if n.counters.receivedRequests.Add(1); c.IsAbandoned() || transport.ExceedsWriteBudget(responder) {
		c.dropRequest()
		return
	}
	if n.hasResumed() {
		n.disk.DiscardWatermark()
		n.options.OnFatalError(ErrResumed)
		c.queueReply(nil, fmt.Errorf("%w: %s", wire.StatusNotReady, ErrResumed.Error()))
		return
	}
	if err := authorizeRequest(peer, request); err != nil {
		c.queueReply(nil, err)
		return
	}
	if err := n.checkDiskStall(peer, request); err != nil {
		c.queueReply(nil, err)
		return
	}
	if request, isReport := request.(*wire.GetNodeReport); isReport {
		c.replyInBackground(func() (wire.Message, error) { return n.answerReportRequest(peer, request), nil })
		return
	}
	if request, isHeartbeat := request.(*wire.Heartbeat); isHeartbeat {
		n.disk.Witness.RaisePosition(peer.Node, request.Disks)
		c.queueReply(nil, nil)
		return
	}
	if _, isGetMap := request.(*wire.GetMap); n.clusterMap.Load() == nil && !isGetMap {
		c.queueReply(nil, errNoMap)
		return
	}
	if clusterMap := n.clusterMap.Load(); clusterMap != nil {
		if err := cmp.Or(checkClientVersion(clusterMap, peer), validateRequest(clusterMap.Layout, request), n.checkRegistration(request), n.checkLogsCompared(peer, request)); err != nil {
			c.queueReply(nil, err)
			return
		}
	}
	if listsShards(request) && !n.shards.IsRecovered() {
		c.queueReply(nil, shardstore.ErrRecovering)
		return
	}
	switch request := request.(type) {
	case *wire.Append:
		if responder.GetTrafficClass() == transport.ClassCommit {
			n.isCommitBatchOpen.Store(true)
		}
		n.appendRecords(c, peer, request)
	case *wire.Seal:
		state, sequence, err := n.sealLog(request)
		c.body = state
		c.replyWhenDurable(sequence, err)
	case *wire.TrimLog:
		c.queueReply(nil, n.trimLog(request))
	case *wire.SetCheckpoint:
		c.replyWhenDurable(n.setCheckpoint(request))
	case *wire.Release:
		c.replyWhenDurable(n.releaseLease(request))
	case *wire.Acquire:
		state, sequence, err := n.acquireLease(peer, request)
		c.body = state
		c.replyWhenDurable(sequence, err)
	case *wire.Renew:
		c.queueReply(n.renewLeases(peer, request), nil)
	case *wire.Handover:
		n.handleHandover(c, request)
	case *wire.Evict:
		c.queueReply(nil, n.evictOwner(request))
	case *wire.WatchLeases:
		n.watchLeases(c, request)
	case *wire.Probe:
		n.answerProbe(c, peer, request)
	case *wire.ProbeLog:
		c.queueReply(n.probeLog(request))
	case *wire.PinChunks:
		c.queueReply(nil, n.pinChunks(request))
	case *wire.ConfirmRecord:
		if request.Source == 0 {
			c.replyWhenDurable(n.confirmRecord(request, nil))
		} else {
			c.replyInBackground(func() (wire.Message, error) { return nil, n.copyAndConfirmRecord(request) })
		}
	case *wire.ReportActivity:
		c.queueReply(nil, n.clientReports.AddReport(peer, request, len(n.clusterMap.Load().Nodes)))
	case *wire.AnnounceBackup:
		isRevoked := transport.NewRevocationCheck(c.responder)
		c.replyInBackground(func() (wire.Message, error) { return n.addBackupService(peer, isRevoked, request, c.startUptime) })
	case *wire.ListBackupServices:
		list := n.backupServices.ListServices(peer, c.startUptime)
		list.Time = time.Now().UnixMicro()
		c.queueReply(list, nil)
	case *wire.GetLatencies:
		c.queueReply(new(n.getLatencies()), nil)
	case *wire.GetMap:
		update, err := n.createMapUpdate(request)
		c.queueReply(peer.RestrictMapUpdate(update), err)
	case *wire.ListShards:
		c.replyInBackground(func() (list wire.Message, err error) {
			if err := n.checkRequester(peer, request.BootID, wire.StatusStaleGeneration); err != nil {
				return nil, err
			}
			list, c.mapVersion = n.listShards(peer, request)
			return list, nil
		})
	case *wire.ReadBlocks:
		n.startBlockRead(c, request)
	default:
		c.replyInBackground(func() (wire.Message, error) { return n.handleBlockingRequest(peer, request) })
	}
}

// handleBlockingRequest serves the requests that may wait for the disk.
func (n *Node) handleBlockingRequest(peer *transport.Peer, request wire.Message) (wire.Message, error) {
	switch request := request.(type) {
	case *wire.ListLocks:
		return n.listDurableLocks(peer, request)
	case *wire.ReadLog:
		return n.readLog(peer, request)
	case *wire.WriteChunk:
		return nil, n.writeChunk(request)
	case *wire.ReadChunk:
		return n.readChunk(peer, request)
	case *wire.FenceShard:
		return nil, n.fenceShard(request)
	case *wire.WriteShard:
		return nil, n.writeShard(request)
	case *wire.FinishTakeover:
		return nil, n.finishTakeover(request)
	case *wire.PinShard:
		return n.pinShard(peer, request)
	case *wire.ReadPinnedBlocks:
		return n.readPinnedBlocks(request)
	case *wire.ListChecksums:
		return n.shards.ListChecksums(request)
	case *wire.ListChangedBlocks:
		if err := n.checkShardReads(); err != nil {
			return nil, err
		}
		return n.shards.ListChangedBlocks(request)
	case *wire.ListVersions:
		return n.listVersions(request)
	case *wire.ListRecentBlocks:
		return n.shards.ListRecentBlocks(request)
	case *wire.WriteHint:
		return nil, n.writeHint(request)
	case *wire.ReadHint:
		return n.hints.ReadHint(request)
	case *wire.ListRelatives:
		return n.shards.ListRelatives(shardstore.Key{Name: request.Name, Shard: request.Shard}), nil
	case *wire.MeasureSnapshots:
		return &wire.SnapshotSpace{Size: n.shards.MeasureSnapshots(shardstore.Key{Name: request.Name, Shard: request.Shard})}, nil
	case *wire.ReadChanges:
		return n.repairer.ReadChanges(n.ctx, request)
	case *wire.GetInventory:
		return n.getInventory(request)
	case *wire.SurveyDisk:
		return n.surveyDisk(request)
	case *wire.MergeLogs:
		return nil, n.mergeLogs(request)
	case *wire.StoreRequirements:
		return nil, n.storeRequirements(request)
	case *wire.RepairGroup:
		return nil, n.startRepair(request)
	case *wire.ReportCorruption:
		n.shards.ReportCorruption(request.Name, request.Block)
		return nil, nil
	}
	return nil, fmt.Errorf("%w: a storage node does not serve %T", wire.StatusInvalid, request)
}

// FinishBatch implements transport.Handler. It is the group commit.
func (n *Node) FinishBatch(class transport.TrafficClass) {
	if class == transport.ClassCommit {
		n.isCommitBatchOpen.Store(false)
		n.locks.Flush()
	} else if !n.isCommitBatchOpen.Load() {
		// A flush of the first records of an open batch would make its other records wait for two flushes.
		n.locks.StartFlush()
	}
}

func (c *call) queueReply(body wire.Message, err error) {
	c.reply = wire.NewReply(body, err)
	c.queueBuiltReply()
}

// queueBuiltReply adds the node's state to c.reply.
func (c *call) queueBuiltReply() {
	n, reply := c.node, &c.reply
	reply.Clock = wire.NodeTime{BootID: n.bootID, Time: n.options.Clock()}
	reply.MapVersion = cmp.Or(c.mapVersion, n.clusterMap.Load().GetVersion())
	reply.RecordRate = n.recordRate.updateRate(n.counters.appendedRecords.Load(), reply.Clock.Time)
	reply.IsDiskFull, reply.HasBackupService = n.locks.IsDiskFull(), n.backupServices.HasService(c.startUptime)
	n.requestLatencies[classifyRequest(c.request)].AddSample(time.Since(n.startTime) - c.startUptime)
	c.responder.QueueReply(reply)
}

func (c *call) replyWhenDurable(sequence wal.Sequence, err error) {
	if err != nil {
		c.queueReply(nil, err)
		return
	}
	c.node.locks.AddWaiter(sequence, c)
}

// NotifyDurable implements wal.Waiter.
func (c *call) NotifyDurable(err error) { c.queueReply(c.body, err) }

// FinishNotify implements wal.Waiter.
func (c *call) FinishNotify() { c.responder.FlushReplies() }
