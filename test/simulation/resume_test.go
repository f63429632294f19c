package simulation

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// C keeps its state, and only gets the hypervisor's signal. It may then lack any commit, of
// which D and E have the other copies. It must neither vote nor take its watermark for a proof, because that was in the snapshot too.
func TestResumedMachineDoesNotVote(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		s.blockCheckpoints()
		time.Sleep(witnessDelay)
		owner := s.commitAndCrash("CDE")
		s.applyToMembers("DE", (*nodeHost).killProcess)
		s.getMember('C').generation.Add(1)
		s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)
		time.Sleep(s.Lease)
		s.requireFailedOpen(memberLetters, quorum.ErrUnavailable)
		s.getMember('D').startProcess()
		s.verifyOn("ABC", owner)
	})
}

// readBesideResumedMember returns the result of a read, on A, B and C, of a commit that C has acknowledged since a snapshot of its memory.
// A second process with the same boot ID, clock and disk stands for C after the snapshot.
func (s *scenario) readBesideResumedMember(hasVMClock bool) error {
	s.createStripes()
	s.databases = nil
	host := s.getMember('C')
	startWithFixedBootID := func() {
		host.random = generator{rand.New(rand.NewPCG(1, 2))}
		host.startProcess()
		time.Sleep(registrationDelay)
		// A process notices its registration only in an update of the map.
		s.setLimit(memberLetters, placement.Limit{Prefix: "other/", MaxSize: s.monitors.getMap().Version << 20})
		s.requireSuccess("catch up", s.waitUntil(func() error { return checkEqual(s.isVoter('C'), true) }))
		time.Sleep(2 * s.Lease)
	}
	host.killProcess()
	startWithFixedBootID()
	diskSnapshot, _ := host.snapshotDisk()
	memorySnapshot := host.detachProcess()
	memorySnapshot.Pause()
	host.replaceDisk(diskSnapshot)
	startWithFixedBootID()
	s.requireEqual("boot ID after the snapshot", host.getReport().BootID, memorySnapshot.bootID)

	s.blockCheckpoints()
	unblock := s.blockMessages(selectTypes("AB", &wire.Append{}))
	writer := s.startOperator()
	defer writer.Close()
	owner := s.requireOpen(writer, s.model.name)
	defer func() { _ = owner.Close(s.ctx) }() // It has lost its lease.
	s.requireSuccess("commit", commitBlock(owner, 'N'))
	s.applyToMembers("CDE", (*nodeHost).cutPower)
	unblock()

	if hasVMClock {
		host.generation.Add(1)
	}
	s.blockHeartbeats('C')
	memorySnapshot.Serve(memorySnapshot.node)
	memorySnapshot.Resume()
	return s.checkValueOn('A', 'N')
}

func TestKnownBugResumedMachineWithoutVMClockHidesCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireError("read with the device", s.readBesideResumedMember(true), quorum.ErrUnavailable)
	})
	runScenario(t, func(s *scenario) {
		err := s.readBesideResumedMember(false)
		if err != nil && !strings.HasSuffix(err.Error(), "expected N") {
			s.requireError("read without the device", err, quorum.ErrUnavailable)
			err = nil
		}
		knownbug.ExpectFailure(t, "a node that resumes from a memory snapshot hides a commit", err)
	})
}
