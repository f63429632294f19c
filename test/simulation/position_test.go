package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const (
	provenPositionsName   = "proven positions"
	unprovenPositionsName = "unproven positions"
	// unchangedBlocksName counts the blocks that a search has excluded, although the positions differ.
	unchangedBlocksName = "blocks proven unchanged"
	// comparedPositionCount bounds the proven positions that one check of a random run compares, since each takes requests.
	comparedPositionCount = 3
)

// recordedPosition is a position that any owner or reader of a name has had, in any history, with its immutable content.
type recordedPosition struct {
	position volume.Position
	content  []byte
}

// recordPosition returns all positions of name so far.
func (c *cluster) recordPosition(name string, opened *volume.Volume, content []byte) []recordedPosition {
	current := recordedPosition{opened.GetPosition(), content}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.positions == nil {
		c.positions = map[string][]recordedPosition{}
	}
	if all := c.positions[name]; len(all) == 0 || all[len(all)-1].position != current.position || !bytes.Equal(all[len(all)-1].content, content) {
		c.positions[name] = append(all, current)
	}
	return c.positions[name]
}

// checkPositions requires that each earlier position is unproven, or that every block outside its changes has the same bytes in content.
// It starts at a random position, and ends after maxProvenCount proofs.
func (c *client) checkPositions(name string, opened *volume.Volume, content []byte, maxProvenCount int) (provenCount int) {
	all := c.cluster.recordPosition(name, opened, content)
	first := opened.GetPosition().Checksum % uint64(len(all))
	for _, earlier := range slices.Concat(all[first:], all[:first]) {
		var changes *volume.ChangedBlocks
		err := c.runOperation(name+": find the changed blocks", 0, func() (err error) {
			if changes, err = opened.FindChangedBlocks(c.ctx, earlier.position); errors.Is(err, volume.ErrUnproven) {
				return nil
			} else if err != nil {
				return err
			}
			return c.cluster.compareUnchangedBlocks(changes, earlier, content)
		}, quorum.ErrPinLost)
		if changes != nil {
			provenCount++
		}
		if err != nil || provenCount == maxProvenCount {
			break
		}
	}
	return provenCount
}

func (c *cluster) compareUnchangedBlocks(changes *volume.ChangedBlocks, earlier recordedPosition, content []byte) error {
	getBlock := func(content []byte, offset int) []byte {
		return content[min(offset, len(content)):min(offset+blockSize, len(content))]
	}
	for offset := 0; offset < max(len(content), len(earlier.content)); offset += blockSize {
		if changes.IncludesBlock(uint64(offset / blockSize)) {
			continue
		}
		if !bytes.Equal(getBlock(earlier.content, offset), getBlock(content, offset)) {
			return fmt.Errorf("%w: the unlisted block %d differs between %+v and %+v", errWrongContent, offset/blockSize, earlier.position, changes.Position)
		}
		if earlier.position != changes.Position {
			c.addCount(unchangedBlocksName, 1)
		}
	}
	return nil
}

// countProof counts whether a new owner can prove the last position that anybody has had, as a cache would need. It sends no request.
func (c *cluster) countProof(name string, opened *volume.Volume) {
	c.mutex.Lock()
	all := c.positions[name]
	c.mutex.Unlock()
	if len(all) == 0 {
		return
	}
	if opened.ProvesPosition(all[len(all)-1].position) {
		c.addCount(provenPositionsName, 1)
	} else {
		c.addCount(unprovenPositionsName, 1)
	}
}

func checkPositionCounts(t *testing.T, total *summary) {
	provenCount, unprovenCount := total.counts[provenPositionsName], total.counts[unprovenPositionsName]
	if provenCount <= 2*unprovenCount || total.counts[unchangedBlocksName] < total.passedCount {
		t.Errorf("%d seeds had %d %s, %d %s and %d %s, expected two thirds to be proven, and a block for each seed", total.passedCount,
			provenCount, provenPositionsName, unprovenCount, unprovenPositionsName, total.counts[unchangedBlocksName], unchangedBlocksName)
	}
}

// requireProvenCount compares every recorded position with that of owner.
func (s *scenario) requireProvenCount(owner *session, expected int) {
	s.requireEqual("number of proven positions", owner.client.checkPositions(s.model.name, owner.volume, owner.content, -1), expected)
}

// The list outlasts a catch-up of every member, a rebuild of every replica, and the kill of an owner above its checkpoint.
func TestPositionsSurviveTheLossOfEachDisk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		first := s.openOn(memberLetters)
		first.requireCommit(1, "before the checkpoint")
		time.Sleep(checkpointDelay)
		first.requireCommit(2, "above the checkpoint")
		first.requireCommit(5, "above the checkpoint")
		first.client.killProcess()
		second := s.openOn(memberLetters)
		second.requireCommit(6, "of the second owner")
		s.requireSuccess("close", second.closeSession())
		for _, letter := range memberLetters {
			s.restartOnDisk(letter, nil)
			time.Sleep(registrationDelay)
			s.requireHealth()
		}
		s.requireProvenCount(s.openOn(memberLetters), 6)
	})
}

// A replica that is rebuilt from a snapshot's files has one stamp for all of their blocks.
func TestChangesStayExactAfterARebuildBesideASnapshot(t *testing.T) {
	for _, letter := range "ABC" {
		runScenario(t, func(s *scenario) {
			s.createStripes()
			s.requireSnapshot("nightly")
			first := s.openOn(memberLetters)
			since := first.volume.GetPosition()
			first.requireCommit(5, "after the snapshot")
			s.requireSuccess("close", first.closeSession())
			s.restartOnDisk(letter, nil)
			time.Sleep(registrationDelay)
			s.requireHealth()
			changes, err := s.openOn(memberLetters).volume.FindChangedBlocks(s.ctx, since)
			s.requireSuccess("search", err)
			s.requireEqual("changed blocks", fmt.Sprint(slices.Collect(changes.ListRanges())), "[{0 1} {5 6}]")
		})
	}
}

// Both histories have the same epochs, LSNs and first change.
func TestPositionsOfALostHistoryAreUnproven(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		restoreServers := s.copyServers(memberLetters)
		commitBlocks := func(values string) (positions []volume.Position) {
			process := s.startOperator()
			defer process.Close()
			owner := s.requireOpen(process, s.model.name)
			defer func() { s.requireSuccess("close", owner.Close(s.ctx)) }()
			for _, value := range []byte(values) {
				s.requireSuccess("commit", commitBlock(owner, value))
				positions = append(positions, owner.GetPosition())
			}
			return positions
		}
		lost := commitBlocks("abc")
		restoreServers()
		kept := commitBlocks("axyz")
		s.requireEqual("LSN of the first commit in the second history", kept[0].LSN, lost[0].LSN)
		process := s.startOperator()
		defer process.Close()
		owner := s.requireOpen(process, s.model.name)
		defer func() { s.requireSuccess("close", owner.Close(s.ctx)) }()
		for index, position := range lost {
			_, err := owner.FindChangedBlocks(s.ctx, position)
			s.requireError("search since a lost position", err, volume.ErrUnproven)
			_, err = owner.FindChangedBlocks(s.ctx, kept[index])
			s.requireSuccess("search since a kept position", err)
		}
	})
}

// The owner stands for a process whose memory is restored with all disks. Its clone has continued the ownership in the lost history.
func TestPositionsOfALostCloneAreUnproven(t *testing.T) {
	runScenarioWith(t, useLongLease, func(s *scenario) {
		owner := s.openOn(memberLetters)
		owner.requireCommit(0, "before the snapshot")
		common := owner.volume.GetPosition()
		s.cutPower(s.nodes[:s.NodeCount])()
		s.requireHealth()
		for block := range 5 {
			owner.requireCommit(block, "after the restore")
		}
		_, err := owner.volume.FindChangedBlocks(s.ctx, common)
		s.requireSuccess("search since the snapshot", err)
		for lost := common; lost.LSN < common.LSN+4; {
			lost.LSN++
			_, err := owner.volume.FindChangedBlocks(s.ctx, lost)
			s.requireError("search since a position of the clone", err, volume.ErrUnproven)
		}
	})
}

func listPositionMutations() []mutation {
	return []mutation{
		{"barrier after a restore", harness.Patch{
			Path: "internal/client/logwriter/own_record.go", Function: "prepareNextLSN", Statement: "return w.finishOwnRecord(timeout)",
		}, "TestPositionsOfALostCloneAreUnproven", "search since a position of the clone"},
		{"proof of a position", harness.Patch{
			Path: "internal/protocol/wire/ownership.go", Function: "ProvesPosition", Statement: "return len(l) > 0 && position.LSN <= l[len(l)-1].LastLSN",
		}, "TestPositionsOfALostHistoryAreUnproven", "search since a lost position"},
		{"search of the shards", harness.Patch{
			Path: "internal/client/volume/position.go", Function: "searchShard", Statement: "return nil",
		}, "TestPositionsSurviveTheLossOfEachDisk", "the unlisted block"},
	}
}
