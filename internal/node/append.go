package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/prefetch"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// appendRecords stores each record of a frame that passes its own checks.
func (n *Node) appendRecords(c *call, peer *transport.Peer, request *wire.Append) {
	var lastSequence wal.Sequence
	var refusals []wire.Refusal
	var handoverIndexes []uint32
	var lastErr error
	n.prefetchLogs(request.Records)
	now := n.options.Clock()
	for index := range request.Records {
		sequence, hasHandoverRequest, err := n.appendRecord(peer, &request.Records[index], now)
		if err != nil {
			refusals, lastErr = append(refusals, wire.Refusal{Index: uint32(index), Status: wire.GetStatus(err), Detail: err.Error()}), err
		} else if hasHandoverRequest {
			handoverIndexes = append(handoverIndexes, uint32(index))
		}
		lastSequence = max(lastSequence, sequence)
	}
	n.counters.countFrame(len(request.Records), len(refusals))
	hasOtherStatus := func(refusal wire.Refusal) bool { return refusal.Status != refusals[0].Status }
	if handoverIndexes != nil || len(refusals) > 0 && (len(refusals) < len(request.Records) || slices.ContainsFunc(refusals, hasOtherStatus)) {
		c.body, lastErr = &wire.AppendResult{Refusals: refusals, HandoverIndexes: handoverIndexes}, nil
	}
	c.replyWhenDurable(lastSequence, lastErr)
}

func (n *Node) appendRecord(peer *transport.Peer, request *wire.GuardedRecord, now time.Duration) (sequence wal.Sequence, hasHandoverRequest bool, err error) {
	record := &request.Record
	if err := cmp.Or(authorizeName(peer, request.Name), checkPayloadSize(record.Payload)); err != nil {
		return 0, false, err
	}
	if checksum := record.ComputeChecksum(); checksum != record.Checksum {
		return 0, false, fmt.Errorf("%w: record at LSN %d has checksum %016x, expected %016x", wire.StatusInvalid, record.LSN, checksum, record.Checksum)
	}
	if record.Next != request.Group {
		if _, err := n.resolveGroup(&wire.Route{Name: request.Name, Group: record.Next}); err != nil {
			return 0, false, err
		}
	}
	sequence, err = n.applyGuarded(&request.Guard, now, func(l *lease) (wal.Sequence, error) {
		if err := acceptor.CheckConflict(request.Name, l.database.GetSlot(record.LSN), request.Epoch, record.Position); err != nil {
			return 0, err
		}
		if err := n.checkSizeLimit(peer, request, l.database); err != nil {
			return 0, err
		}
		hasHandoverRequest = l.HasHandoverRequest(request.Epoch, now)
		if record.OriginEpoch < request.Epoch {
			return l.database.PutRecoveredRecord(request.Epoch, record)
		}
		return l.database.PutRecord(request.Epoch, record)
	})
	return sequence, hasHandoverRequest, err
}

// prefetchLogs overlaps the cache misses of a frame's records. Each record alone would wait for a chain of them.
func (n *Node) prefetchLogs(records []wire.GuardedRecord) {
	if len(records) < 2 {
		return
	}
	groupIndex, err := n.resolveGroup(&records[0].Route)
	if err != nil {
		return
	}
	g, leases := &n.groups[groupIndex], make([]*lease, 0, 128)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for index := range records {
		if l := g.leases[records[index].Name]; l != nil {
			prefetch.LoadValue(l)
			leases = append(leases, l)
		}
	}
	for _, l := range leases {
		prefetch.LoadValue(l.database)
	}
	for _, l := range leases {
		l.database.PrefetchNextRecord()
	}
}
