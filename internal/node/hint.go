package node

import (
	"cmp"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	hintDirectory          = "hints"
	defaultHintSegmentSize = 4 << 20
	hintLoadRetryDelay     = time.Second
)

// loadHints runs in the background, so that a long log delays no commit.
func (n *Node) loadHints() {
	options := wal.Options{
		SegmentSize: cmp.Or(n.options.SegmentSize, defaultHintSegmentSize), ErasureInterval: n.options.ErasureInterval,
		Logger: n.options.Logger, OnFatalError: n.options.OnFatalError,
	}
	for {
		err := n.openPastBadSectors(func(discardsBadSectors bool) error {
			options.DiscardsBadSectors = discardsBadSectors
			return n.hints.Load(hintDirectory, options)
		})
		if err != nil && n.ctx.Err() == nil && !wire.IsDiskFullError(err) {
			n.options.OnFatalError(err)
		}
		if !wire.IsDiskFullError(err) || clock.Sleep(n.ctx, hintLoadRetryDelay) != nil {
			return
		}
	}
}

// writeHint needs no fence. A batch holds only committed changes, and a replica that missed the fence would accept it too.
func (n *Node) writeHint(request *wire.WriteHint) error {
	return n.storePart(&request.WriteShard, func() error {
		if err := checkPayloadSize(request.Part.Deltas); err != nil {
			return err
		}
		return n.hints.WriteHint(&wire.Hint{Name: request.Name, Shard: request.Shard, Epoch: request.Epoch, Part: request.Part})
	})
}
