package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// The early chunks are on A, B and C. D and E stay outside the transaction until A and B have stopped.
func TestRegressionCommitRestoresCopiesOfEarlyChunks(t *testing.T) {
	for name, stoppedMembers := range map[string]string{"no fault": "", "two holders stop": "AB"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.blockCheckpoints()
				limits := volume.ComputeLimits(smallMemoryBudget)
				limits.TransferBlockCount = int(s.Layout.StripeBlockCount)
				owner := s.startClient("owner", limits, s.random, func(*client) {}).requireSession(s.model)
				unblockStandbys := s.blockMessages(selectTypes("DE", &wire.WriteChunk{}))
				_, writeCount := s.addFilter(simnet.Deliver, selectTypes("C", &wire.WriteChunk{}))
				transaction := owner.beginTransaction()
				for index := range 200 {
					transaction.writeBytes(bytes.Repeat([]byte{byte(index + 1)}, blockSize), index*blockSize)
				}
				time.Sleep(3 * time.Second)
				unblockStandbys()
				earlyChunkCount := writeCount.Swap(0)
				s.requireEqual("presence of early chunks", earlyChunkCount > 4, true)
				reconnect := func() {}
				if stoppedMembers != "" {
					reconnect = s.blockMessages(selector{members: stoppedMembers})
				}
				s.requireSuccess("commit", transaction.commitWrites(nil))
				owner.client.killProcess()
				if stoppedMembers == "" {
					s.requireEqual("repetition of the early chunks", writeCount.Load() >= earlyChunkCount, false)
					return
				}
				s.blockMessages(selectTypes("ABC", &wire.ReadChunk{}))
				reconnect()
				s.verifyOn(memberLetters, owner)
			})
		})
	}
}
