package simulation

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// checkErasureOfCopiedClone creates two clones, writes secretByte to the first, replaces A's disk and deletes that clone.
// A copies the other clone last, and with delaysSource the source too.
func (s *scenario) checkErasureOfCopiedClone(deletesSource, delaysSource bool) error {
	databases, source := s.startOperator(), s.model.name
	defer databases.Close()
	s.databases = nil
	for _, name := range []string{"a-deleted", "b-kept"} {
		_, err := databases.CloneDatabase(s.ctx, catalog.Reference{Name: source}, name)
		s.requireSuccess("clone", err)
	}
	owner := s.requireOpen(databases, "a-deleted")
	s.requireSuccess("commit", errors.Join(commitBlock(owner, secretByte), owner.Close(s.ctx)))
	if deletesSource {
		s.requireSuccess("delete the source", databases.DeleteDatabase(s.ctx, source, false))
	}
	unblock := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if request, isRead := message.Request.(*wire.ReadChanges); isRead && (placement.GetLockName(request.Name) == "b-kept" || delaysSource && request.Name == source) {
			return simnet.Reset
		}
		return simnet.Deliver
	})
	s.restartOnDisk('A', nil)
	time.Sleep(10 * time.Second)
	unblock()
	s.requireHealth()
	if !delaysSource {
		s.requireAtMost("bytes in the shard files of A", int64(s.measureShardFiles('A')), sharedBlockCount*blockSize*3/2)
	}
	s.requireSuccess("delete the clone", databases.DeleteDatabase(s.ctx, "a-deleted", false))
	time.Sleep(erasureDeadline)
	return s.checkErasure()
}

func TestRegressionRepairBasesNoRelativeOnACloneBesideItsSource(t *testing.T) {
	for _, delaysSource := range []bool{false, true} {
		runWithLargeShard(t, func(s *scenario) {
			s.requireSuccess("files with deleted bytes", s.checkErasureOfCopiedClone(false, delaysSource))
		})
	}
}

func TestRegressionDeletedCloneLeavesTheBaseOfItsSibling(t *testing.T) {
	runWithLargeShard(t, func(s *scenario) {
		s.requireSuccess("files with deleted bytes", s.checkErasureOfCopiedClone(true, false))
	})
}

// The clones share most of their blocks with their parent, and one window with the origin.
func TestRegressionRepairKeepsSharingOfNestedClones(t *testing.T) {
	runWithLargeShard(t, func(s *scenario) {
		databases, origin := s.startOperator(), s.model.name
		defer databases.Close()
		s.databases = nil
		_, err := databases.CloneDatabase(s.ctx, catalog.Reference{Name: origin}, "parent")
		s.requireSuccess("clone the origin", err)
		parent := s.requireOpen(databases, "parent")
		transaction := parent.Begin()
		_, err = transaction.WriteAt(bytes.Repeat([]byte{'p'}, sharedBlockCount*blockSize), sharedBlockCount*blockSize)
		s.requireSuccess("extend the parent", errors.Join(err, transaction.Commit(), parent.Close(s.ctx)))
		for _, name := range []string{"first", "second", "third"} {
			_, err = databases.CloneDatabase(s.ctx, catalog.Reference{Name: "parent"}, name)
			s.requireSuccess("clone the parent", err)
		}
		s.restartOnDisk('A', nil)
		time.Sleep(10 * time.Second)
		s.requireHealth()
		s.requireAtMost("bytes in the shard files of A", int64(s.measureShardFiles('A')), 3*sharedBlockCount*blockSize)
	})
}
