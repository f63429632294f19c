package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// openFollowerPool returns count readers in one process.
func (s *scenario) openFollowerPool(count int) []*follower {
	pool := []*follower{s.openFollowerOn(memberLetters, "")}
	for len(pool) < count {
		f, err := pool[0].client.openFollower(s.model)
		s.requireSuccess("open a reader", err)
		pool = append(pool, f)
	}
	return pool
}

func TestReadersOfAProcessShareCachedBlocks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		owner, pool := s.openOn(memberLetters), s.openFollowerPool(2)
		owner.requireCommit(5, "first")
		s.requireRead(pool[0], owner.state)
		s.requireRead(pool[1], owner.state)
		owner.requireCommit(5, "second")
		s.requireRead(pool[1], owner.state)
		s.requireEqual("blocks that the second reader has fetched", pool[1].volume.GetStatus().FetchedBlockCount, uint64(0))
	})
}

func TestReaderKeepsUnchangedBlocksAcrossACheckpoint(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Layout.StripeBlockCount = 16 }, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.requireSuccess("commit", owner.fillBlocks(0, 32, 'a'))
		reader := s.openFollowerOn(memberLetters, "")
		s.requireRead(reader, owner.state)
		countFetchedBlocks := func(value string) uint64 {
			owner.requireCommit(21, value+" in a stripe")
			s.requireSuccess("close", owner.closeSession())
			defer s.blockCheckpoints()()
			owner = s.openOn(memberLetters)
			owner.requireCommit(6, value+" in the log")
			previousCount := reader.volume.GetStatus().FetchedBlockCount
			s.requireRead(reader, owner.state)
			return reader.volume.GetStatus().FetchedBlockCount - previousCount
		}
		// Each commit changes block 0, whose fetch has four blocks.
		s.requireEqual("fetched blocks", countFetchedBlocks("first"), uint64(6))
		s.blockMessages(selectTypes("", &wire.ListChecksums{}))
		s.requireEqual("all blocks are fetched without checksums", countFetchedBlocks("second") >= 32, true)
	})
}

func TestReaderKeepsUnchangedBlocksIfOneReplicaDoesNotAnswer(t *testing.T) {
	runScenarioWith(t, func(changed *settings) { changed.Layout.StripeBlockCount = 16 }, func(s *scenario) {
		owner := s.openOn(memberLetters)
		s.requireSuccess("commit", owner.fillBlocks(0, 32, 'a'))
		reader := s.openFollowerOn(memberLetters, "")
		s.requireRead(reader, owner.state)
		var heldRequestCount int64
		for _, letter := range memberLetters {
			owner.requireCommit(21, string(letter))
			s.requireSuccess("close", owner.closeSession())
			owner = s.openOn(memberLetters)
			release, matchCount := s.addFilter(simnet.Hold, selectTypes(string(letter), &wire.ListChecksums{}))
			previousCount := reader.volume.GetStatus().FetchedBlockCount
			s.requireRead(reader, owner.state)
			// The commit changes block 21, and block 0, whose fetch has four blocks.
			s.requireEqual("fetched blocks", reader.volume.GetStatus().FetchedBlockCount-previousCount, uint64(5))
			heldRequestCount += matchCount.Load()
			release()
		}
		s.requireEqual("a request was held", heldRequestCount > 0, true)
	})
}

func TestOverlappingReadersKeepTheirOwnStates(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		owner, pool := s.openOn(memberLetters), s.openFollowerPool(3)
		random, expectedStates := rand.New(rand.NewPCG(1, 1)), make([]history.State, len(pool))
		for step := range 150 {
			switch index := random.IntN(len(pool) + 1); {
			case index == len(pool):
				owner.requireCommit(1+random.IntN(7), fmt.Sprint(step))
			case expectedStates[index] == history.Empty:
				s.requireSuccess("begin a read", pool[index].beginRead())
				expectedStates[index] = owner.state
			default:
				s.requireEqual("state of a read", pool[index].requireState(), expectedStates[index])
				expectedStates[index] = history.Empty
			}
		}
	})
}
