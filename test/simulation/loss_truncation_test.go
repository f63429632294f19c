package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
)

// loseSecondShard leaves the model's database with a checkpoint whose version of shard 1 no disk has.
func (s *scenario) loseSecondShard() {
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
}

func (s *scenario) requireDamages(description string, databases operator, expected ...catalog.Damage) {
	damages, err := databases.FindDamage(s.ctx)
	s.requireSuccess("check", err)
	s.requireEqual(description, fmt.Sprintf("%+v", damages), fmt.Sprintf("%+v", expected))
}

// The second shard is lost, and the database then shrinks to its first stripe without a checkpoint.
func TestCheckListsDamagedDatabaseThatHasShrunk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseSecondShard()
		databases := s.startOperator()
		defer databases.Close()
		s.requireDamages("damage before the truncation", databases, catalog.Damage{Name: s.model.name, LostShards: []int{1}})
		unblockCheckpoints := s.blockCheckpoints()
		shrunk := s.requireOpen(databases, s.model.name)
		transaction := shrunk.Begin()
		s.requireSuccess("truncate", transaction.Truncate(4*blockSize))
		s.requireSuccess("commit", transaction.Commit())
		s.requireSuccess("change the first shard", commitBlock(shrunk, 'k'))
		s.requireEqual("the close fails to store a checkpoint", shrunk.Close(s.ctx) != nil, true)
		unblockCheckpoints()
		time.Sleep(2 * s.Lease)
		s.requireEqual("health", s.requireStatus().Health, status.Unavailable)
		s.requireDamages("damage after the truncation", databases, catalog.Damage{Name: s.model.name, UnusedLostShards: []int{1}})
		s.requireEqual("a reader fails", s.checkValueIn(databases, 'k') != nil, true)

		s.requireSuccess("close", s.requireOpen(databases, s.model.name).Close(s.ctx))
		s.requireDamages("damage after a checkpoint", databases)
		s.waitForHealth(status.Healthy)
		s.requireStoredValue('k')
	})
}

// The deletion is committed, and its checkpoint is not.
func TestCheckListsDamagedDatabaseUntilItsDeletionIsComplete(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseSecondShard()
		databases := s.startOperator()
		defer databases.Close()
		unblockCheckpoints := s.blockCheckpoints()
		s.requireEqual("the deletion fails to store a checkpoint", databases.DeleteDatabase(s.ctx, s.model.name, false) != nil, true)
		unblockCheckpoints()
		time.Sleep(2 * s.Lease)
		s.requireEqual("health", s.requireStatus().Health, status.Unavailable)
		s.requireDamages("damage after the interrupted deletion", databases, catalog.Damage{Name: s.model.name, UnusedLostShards: []int{1}})
		s.requireSuccess("delete again", databases.DeleteDatabase(s.ctx, s.model.name, false))
		s.requireDamages("damage after a checkpoint", databases)
		s.waitForHealth(status.Healthy)
	})
}
