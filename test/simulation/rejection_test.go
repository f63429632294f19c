package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// distrustMembers fails every handshake between process and members.
func (s *scenario) distrustMembers(process *client, members string) (trust func()) {
	trust, _ = s.addFilter(simnet.Distrust, selector{client: process.name, members: members})
	return trust
}

// The successor must read block 1 to resolve its copies. A is corrupt, B fails the handshake, and C is silent for a while.
func TestRegressionOneCorruptCopyIsNoLostBlock(t *testing.T) {
	runScenarioWith(t, foldImmediately, func(s *scenario) {
		s.createStripes()
		owner, text := s.openOn(memberLetters), fmt.Sprintf("%d", []byte("an array of cell pointers"))
		owner.requireCommit(1, text)
		time.Sleep(checkpointDelay)
		owner.requireCommit(1, "ab"+text)
		owner.client.killProcess()
		unblockRepair := s.blockMessages(selectTypes("", &wire.ReadChanges{}, &wire.ReadHint{}, &wire.ReadBlocks{}))
		s.getMember('A').changeDisk(func(fileSystem *memdisk.FileSystem) { s.corruptPayload(fileSystem, []byte(text)) })
		unblockRepair()

		successor := s.openOn(memberLetters)
		trust := s.distrustMembers(successor.client, "B")
		resume, _ := s.addFilter(simnet.Drop, selectTypes("BC", &wire.ReadBlocks{}, &wire.ReadChanges{}, &wire.ReadHint{}))
		waitForClose := startOperation(successor.closeSession)
		time.Sleep(2 * time.Second)
		resume()
		s.requireSuccess("close", waitForClose())
		trust()
		s.verifyOn(memberLetters, owner)
	})
}

func TestRegressionOneUntrustedMemberFailsNoOpen(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		contender := s.startLimitedClient(memberLetters)
		s.distrustMembers(contender, "A")
		time.AfterFunc(time.Second, s.blockMessages(selectTypes("BC", &wire.Probe{})))
		contender.requireSession(s.model).requireCommit(1, "beside an untrusted member")
	})
}

func TestUntrustedMajorityFailsOpenAtOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		contender := s.startLimitedClient(memberLetters)
		s.requireSuccess("close", contender.requireSession(s.model).closeSession())
		s.blockMessages(selector{client: contender.name, members: "A"})
		s.distrustMembers(contender, "BCDE")
		_, _, err := contender.quorumClient.Open(s.ctx, s.model.name, quorum.OpenOptions{})
		s.requireError("open", err, transport.ErrUntrusted)
		s.requireEqual("the open has timed out", errors.Is(err, quorum.ErrUnavailable), false)
	})
}

// With all members, the owner's own key has been revoked, and is then replaced.
func TestRegressionRejectedCommitIsSettled(t *testing.T) {
	for _, members := range []string{"A", memberLetters} {
		t.Run(members, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				owner := s.openOn(memberLetters)
				trust := s.distrustMembers(owner.client, members)
				s.failCommit(owner, memberLetters, 1)
				trust()
				s.requireSettlement(owner, false)
				owner.requireCommit(1, "after the outage")
			})
		})
	}
}
