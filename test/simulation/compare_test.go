package simulation

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta/deltatest"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// createDivergence appends a block to the large shard, and gives it another content with the same checksum on B and C.
func (s *scenario) createDivergence(databases operator) {
	s.databases = nil
	kept, other := bytes.Repeat([]byte{'k'}, blockSize), bytes.Repeat([]byte{'k'}, blockSize)
	deltatest.SetCollidingFields(kept[deltatest.FieldOffset:], 1)
	deltatest.SetCollidingFields(other[deltatest.FieldOffset:], 2)
	owner := s.requireOpen(databases, s.model.name)
	transaction := owner.Begin()
	_, err := transaction.WriteAt(kept, sharedBlockCount*blockSize)
	s.requireSuccess("append a block", errors.Join(err, transaction.Commit(), owner.Close(s.ctx)))
	time.Sleep(time.Second)
	s.applyToMembers("BC", func(host *nodeHost) {
		host.changeDisk(func(current *memdisk.FileSystem) {
			names, err := current.ListDirectory("shards/files")
			s.requireSuccess("list the shard files", err)
			file, err := current.OpenFile("shards/files/"+names[0], 0)
			s.requireSuccess("open the shard file", err)
			size, sizeErr := file.GetSize()
			_, err = file.WriteAt(other, size-blockSize)
			s.requireSuccess("replace the last block", errors.Join(sizeErr, err, file.Close()))
		})
	})
}

// A node of release 0.3.0 could leave such replicas. The restart verifies only their checksums.
func TestKnownBugHealthyWithReplicasThatDiffer(t *testing.T) {
	runWithLargeShard(t, func(s *scenario) {
		databases := s.startOperator()
		defer databases.Close()
		s.createDivergence(databases)
		s.applyToMembers("BC", func(host *nodeHost) {
			host.shutDownMachine()
			host.startProcess()
		})
		time.Sleep(time.Minute)
		divergences, err := databases.CompareReplicas(s.ctx, "")
		s.requireSuccess("compare the replicas", err)
		damages, err := databases.FindDamage(s.ctx)
		s.requireSuccess("check the databases", err)
		isHidden := len(divergences) > 0 && len(damages) == 0 && s.checkHealth() == nil
		knownbug.ExpectFailure(t, "the status is healthy although replicas differ", checkEqual(isHidden, false))
	})
}

func TestComparisonContinuesAfterAShardHasFailed(t *testing.T) {
	runWithLargeShard(t, func(s *scenario) {
		databases := s.startOperator()
		defer databases.Close()
		s.createDivergence(databases)
		owner := s.requireOpen(databases, "a-unreadable")
		s.requireSuccess("create another database", errors.Join(commitBlock(owner, 'u'), owner.Close(s.ctx)))
		s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if request, isRead := message.Request.(*wire.ReadChanges); isRead && request.Name != s.model.name {
				return simnet.Reset
			}
			return simnet.Deliver
		})
		divergences, err := databases.CompareReplicas(s.ctx, "")
		s.requireEqual("the error names one failed shard", err != nil && strings.Contains(err.Error(), "1 of 2 shards"), true)
		s.requireEqual("shards that differ", len(divergences), 1)
	})
}

// Two passes over the shard take longer than the command waits for repair.
func TestKeptReplicaReplacesABlockOfALargeShard(t *testing.T) {
	runWithLargeShard(t, func(s *scenario) {
		databases := s.startOperator()
		defer databases.Close()
		s.createDivergence(databases)
		s.network.SetServerDelay(s.getMember('B').name, 400*time.Millisecond)
		start := time.Now()
		blockCount, err := databases.KeepReplica(s.ctx, catalog.Reference{Name: s.model.name}, 0, s.getMember('A').id)
		s.requireSuccess("keep the replica", err)
		s.requireEqual("replaced blocks", blockCount, 1)
		s.requireEqual("a pass takes over half of that time", time.Since(start) > 150*time.Second, true)
	})
}
