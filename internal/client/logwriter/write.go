package logwriter

import (
	"errors"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// write is a frame or a chunk that must reach three members.
type write struct {
	class   transport.TrafficClass
	request wire.Message
	parts   []writePart
	// signal wakes the writer, possibly for an earlier write.
	signal   transport.Signal
	deadline time.Time
	// inFlightCount is the share of stream.inFlightCount that the write releases after its first wait.
	inFlightCount int
	// holders, if not nil, receives the members of the quorum.
	holders *[]placement.NodeID
}

// writePart is one database's record or chunk in a write.
type writePart struct {
	writer *Writer
	group  placement.LogGroup
	// guard points into the request, and is set for each receiver.
	guard *wire.Guard
	// hasQuorum is set by a successful replicateWrite, unless members have refused this part and accepted others.
	hasQuorum bool
}

// replicateLargeWrite is replicateWrite for one part of size bytes, within the members' transfer windows. Only a valid lease lets it outlast a timeout.
func (s *stream) replicateLargeWrite(w write, size int) error {
	nodes := placement.ListNodes(s.client.GetView().Groups[s.groupIndex].Members)
	isRepetition := false
	return s.client.CommitTransfers.RunTransfer(s.client.GetContext(), nodes, size, func() error {
		if isRepetition {
			if err := w.parts[0].writer.lease.CheckLease(); err != nil {
				return err
			}
		}
		isRepetition, w.class, w.deadline = true, transport.ClassBulk, time.Now().Add(timing.OperationTimeout)
		return s.replicateWrite(w)
	})
}

// replicateWrite returns once three members have acknowledged w.
func (s *stream) replicateWrite(w write) error {
	if credit := &s.shared.hedgeCredit; credit.Load() < maxHedgeCredit {
		credit.Add(1)
	}
	for ; ; w.inFlightCount = 0 {
		attempt := s.newRound(w)
		err := attempt.runRound()
		if hasPendingCopy := attempt.finishRound(err == nil); !hasPendingCopy {
			clear(attempt.progress)
			*attempt = round{progress: attempt.progress[:0]}
			roundPool.Put(attempt)
		}
		if !errors.Is(err, errRoundSuperseded) {
			return err
		}
	}
}
