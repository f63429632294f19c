package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

func (s *scenario) sumChunkBytes() (size uint64) {
	for _, letter := range memberLetters {
		size += wire.GetCounterValue(s.getMember(letter).getReport().Counters, "chunk_log_live_bytes")
	}
	return size
}

// The next owner neither commits nor closes.
func TestNextOpenFreesChunksOfKilledOwner(t *testing.T) {
	for name, isCommitted := range map[string]bool{"committed chunks": true, "chunks without a record": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				owner, unblockCheckpoints := s.openOn(memberLetters), s.blockCheckpoints()
				unblockRecords := func() {}
				if !isCommitted {
					unblockRecords, _ = s.addFilter(simnet.Drop, selectTypes("", &wire.Append{}))
				}
				s.requireEqual("success of the commit", owner.fillBlocks(0, chunkedBlockCount, 'c') == nil, isCommitted)
				owner.client.killProcess()
				unblockCheckpoints()
				unblockRecords()
				s.requireEqual("the nodes have chunks", s.sumChunkBytes() > 0, true)
				s.openOn(memberLetters)
				time.Sleep(2 * time.Minute)
				s.requireEqual("bytes of chunks", s.sumChunkBytes(), uint64(0))
			})
		})
	}
}

// Nobody opens the database again.
func TestEndOfOwnerFreesChunksOfUncommittedTransaction(t *testing.T) {
	for name, isKilled := range map[string]bool{"rollback and close": false, "kill": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				limits := volume.ComputeLimits(smallMemoryBudget)
				limits.TransferBlockCount = int(s.Layout.StripeBlockCount)
				owner := s.startClient("owner", limits, s.random, func(*client) {}).requireSession(s.model)
				owner.beginTransaction().writeBytes(bytes.Repeat([]byte{1}, 200*blockSize), 0)
				time.Sleep(3 * time.Second)
				s.requireEqual("the nodes have chunks", s.sumChunkBytes() > 0, true)
				if isKilled {
					owner.client.killProcess()
				} else {
					owner.volume.AbortTransaction()
					s.requireSuccess("close", owner.closeSession())
				}
				time.Sleep(3 * time.Minute)
				knownbug.ExpectFailure(t, "the chunks of an uncommitted transaction stay until the next commit or open", checkEqual(s.sumChunkBytes(), uint64(0)))
			})
		})
	}
}
