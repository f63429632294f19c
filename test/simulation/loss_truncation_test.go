package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// The second shard is lost, and the database then shrinks to its first stripe without a checkpoint.
func TestKnownBugCheckOmitsDamagedDatabaseThatHasShrunk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		time.Sleep(witnessDelay)
		restoreDisks := s.copyDisks("ABC")
		s.databases = nil // The model would also change the first shard with each commit.
		writer := s.startOperator()
		changed := s.requireOpen(writer, s.model.name)
		transaction := changed.Begin()
		_, err := transaction.WriteAt([]byte("y"), 5*blockSize)
		s.requireSuccess("change the second shard", errors.Join(err, transaction.Commit(), changed.Close(s.ctx)))
		writer.Close()
		s.acceptRestoredDisks("ABC", restoreDisks)
		s.waitForDamage()
		databases := s.startOperator()
		defer databases.Close()
		countDamages := func() int {
			damages, err := databases.FindDamage(s.ctx)
			s.requireSuccess("check", err)
			return len(damages)
		}
		s.requireEqual("damaged databases before the truncation", countDamages(), 1)
		s.blockCheckpoints()
		shrunk := s.requireOpen(databases, s.model.name)
		transaction = shrunk.Begin()
		s.requireSuccess("truncate", transaction.Truncate(4*blockSize))
		s.requireSuccess("commit", transaction.Commit())
		time.Sleep(2 * s.Lease)
		s.requireEqual("health", s.requireStatus().Health, status.Unavailable)
		knownbug.ExpectFailure(t, "db check omits a database that keeps the status unavailable", checkEqual(countDamages(), 1))
	})
}
