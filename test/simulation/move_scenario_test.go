package simulation

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// The groups of a moveScenario, as offsets from the home group.
const (
	homeOffset = iota
	firstOffset
	secondOffset
	moveGroupCount
)

// retentionLeaseCount is the number of leases for which a member keeps a moved log that has no data.
const retentionLeaseCount = 6

// moveScenario is a scenario with three groups on the same five nodes, in which the test decides where the log goes.
type moveScenario struct {
	*scenario
	nextOffset atomic.Uint32
}

func runMoveScenario(t *testing.T, run func(*moveScenario)) {
	runMoveScenarioWith(t, func(*settings) {}, run)
}

func runMoveScenarioWith(t *testing.T, changeSettings func(*settings), run func(*moveScenario)) {
	runScenarioWith(t, func(changed *settings) {
		changed.Layout.GroupCount, changed.AntiEntropyInterval = moveGroupCount, 200*time.Millisecond
		changeSettings(changed)
	}, func(base *scenario) {
		s := &moveScenario{scenario: base}
		s.clientOptions.ChooseLogGroup = func(string, placement.GroupIndex) placement.GroupIndex { return s.getGroupIndex(s.nextOffset.Load()) }
		run(s)
	})
}

func (s *moveScenario) getGroupIndex(offset uint32) placement.GroupIndex {
	return (s.Layout.GetLockGroup(s.model.name) + placement.GroupIndex(offset)) % moveGroupCount
}

func (s *moveScenario) getLogGroup(offset uint32) placement.LogGroup {
	return s.Layout.GetLogGroup(s.model.name, s.getGroupIndex(offset))
}

// commitMove makes a commit whose record moves the log to the group at offset.
func (s *moveScenario) commitMove(owner *session, offset uint32) {
	s.nextOffset.Store(offset)
	owner.requireCommit(1, fmt.Sprintf("move to %d", offset))
}

// openMovedOwner returns an owner whose last commit is in the first group, on the given members.
func (s *moveScenario) openMovedOwner(members string) *session {
	owner := s.openOn(members)
	s.commitMove(owner, firstOffset)
	owner.requireCommit(2, "in the first group")
	return owner
}

// blockAntiEntropy keeps each record on the members that its owner has sent it to.
func (s *moveScenario) blockAntiEntropy() (unblock func()) {
	return s.blockMessages(selectTypes("", &wire.ListLocks{}))
}

// countRecords counts the copies of the matching records that are sent from now on.
func (s *scenario) countRecords(matches func(*wire.GuardedRecord) bool) *atomic.Int64 {
	return s.sumMessages(func(message *simnet.Message) int {
		if frame, isAppend := message.Request.(*wire.Append); isAppend && message.Reply == nil && matches(&frame.Records[0]) {
			return 1
		}
		return 0
	})
}

// captureRequest keeps the latest request of type T.
func captureRequest[T any](s *scenario) *atomic.Pointer[T] {
	captured := new(atomic.Pointer[T])
	s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if request, isMatch := any(message.Request).(*T); isMatch && message.Client != auditorName {
			captured.Store(request)
		}
		return simnet.Deliver
	})
	return captured
}

// readClock returns the clock of a member.
func (s *scenario) readClock(letter rune) wire.NodeTime {
	reply, err := transport.Call(s.ctx, s.auditor, s.getMember(letter).getEndpoint(), transport.ClassControl, &wire.GetMap{})
	s.requireSuccess("read the clock", err)
	return reply.Clock
}

// listStates returns the state of each member in the group at offset.
func (s *moveScenario) listStates(offset uint32) (states []*wire.LockState) {
	_, probes := s.queryMembers(s.model.name, s.getLogGroup(offset), buildProbe)
	s.requireSuccess("probe the members", probes.AwaitSuccesses(s.ctx, len(memberLetters)))
	for _, probe := range probes.Successes {
		states = append(states, probe.Reply.Body.(*wire.LockState))
	}
	return states
}

func (s *moveScenario) hasEpoch(offset uint32) bool {
	return slices.ContainsFunc(s.listStates(offset), func(state *wire.LockState) bool { return state.Lock.Epoch > 0 })
}

func (s *moveScenario) hasMovedRecords() bool {
	return slices.ContainsFunc(s.listStates(firstOffset), func(state *wire.LockState) bool { return state.Last.LSN > state.Checkpoint.LSN })
}

// forceReacquisition gives a contender a higher epoch on E alone, and waits until owner has outbid it.
func (s *scenario) forceReacquisition(owner *session) {
	unblock := s.blockMessages(selectTypes("E", &wire.Renew{}))
	time.Sleep(s.Lease)
	epoch := owner.volume.GetStatus().Epoch + 1
	group := s.monitors.getMap().Groups[s.Layout.GetLockGroup(s.model.name)]
	route := wire.Route{Name: s.model.name, Generation: group.Generation, Joined: placement.InitialVersion}
	s.requireSuccess("grant to a contender", s.callMember('E', &wire.Acquire{Route: route, Epoch: epoch, Owner: wire.Owner{Token: 1}}))
	unblock()
	s.requireSuccess("reacquire", s.waitUntil(func() error { return checkEqual(owner.volume.GetStatus().Epoch > epoch, true) }))
	time.Sleep(100 * time.Millisecond)
}
