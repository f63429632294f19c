package simulation

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// lossModel checks invariant I2: an open or a read transaction sees every earlier acknowledged commit, unless a
// permittedLoss has followed the loss of all copies of that commit. It uses neither epochs nor history positions, since it checks those.
//
// A nil lossModel checks nothing.
type lossModel struct {
	cluster *cluster

	mutex sync.Mutex
	// attempts is indexed by database.
	attempts map[string][]*commitAttempt
	copies   map[recordKey][]recordCopy
	// replacementTimes holds the times at which each node has lost its disk.
	replacementTimes map[placement.NodeID][]time.Time
	// givenUpTimes holds the time at which a recovery has given up each node's current disk.
	givenUpTimes map[placement.NodeID]time.Time
	// tombstoneTimes holds the times at which a node has listed the tombstone of each database. Such a list precedes each purge.
	tombstoneTimes map[string][]time.Time
	losses         []*permittedLoss
}

// commitAttempt is a commit or a delete.
type commitAttempt struct {
	session       *session
	state, parent history.State
	// lastState is the database's highest state at the start. It orders an attempt without content among the others.
	lastState history.State
	// end is zero unless the attempt has been acknowledged.
	start, end time.Time
	copies     []recordCopy
}

// recordCopy is a node's acknowledgement of a record.
type recordCopy struct {
	node   placement.NodeID
	group  placement.GroupIndex
	joined uint64
	time   time.Time
}

// permittedLoss is a restore of the monitors, a recovery, or the delete of a damaged database.
type permittedLoss struct {
	// database, if set, loses everything. Otherwise all databases lose the copies on absentNodes and on replaced disks.
	database    string
	absentNodes []placement.NodeID
	start       time.Time
	// end and endMap are zero while the loss lasts.
	end    time.Time
	endMap *placement.Map
}

func newLossModel(c *cluster) *lossModel {
	return &lossModel{
		cluster: c, attempts: map[string][]*commitAttempt{}, copies: map[recordKey][]recordCopy{}, replacementTimes: map[placement.NodeID][]time.Time{},
		givenUpTimes: map[placement.NodeID]time.Time{}, tombstoneTimes: map[string][]time.Time{},
	}
}

func isDamageError(err error) bool {
	return errors.Is(err, commitlog.ErrBrokenChain) || errors.Is(err, quorum.ErrNoCopy)
}

// observeMessage is a simnet.Filter.
func (m *lossModel) observeMessage(message *simnet.Message) simnet.Action {
	if message.Reply != nil {
		if list, isList := message.Reply.Body.(*wire.LockList); isList {
			m.addTombstones(list)
		}
	}
	frame, isAppend := message.Request.(*wire.Append)
	if !isAppend || message.Reply == nil || message.Reply.Status != wire.StatusOK {
		return simnet.Deliver
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, sent := range frame.Records {
		if !isRefused(message.Reply, index) {
			key, group := recordKey{message.Client, sent.Name, sent.Record.LSN}, m.cluster.Layout.ResolveLogGroup(sent.Name, sent.Group)
			m.copies[key] = append(m.copies[key], recordCopy{m.cluster.findNode(message.Server).id, group, sent.Joined, message.HandledAt})
		}
	}
	return simnet.Deliver
}

func (m *lossModel) addTombstones(list *wire.LockList) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, state := range list.Locks {
		if state.IsTombstone() {
			m.tombstoneTimes[state.Name] = append(m.tombstoneTimes[state.Name], time.Now())
		}
	}
}

func (m *lossModel) addAttempt(s *session, state history.State) {
	if m == nil {
		return
	}
	s.model.mutex.Lock()
	attempt := &commitAttempt{session: s, state: state, parent: s.state, lastState: s.model.lastState, start: time.Now()}
	s.model.mutex.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.attempts[s.model.name] = append(m.attempts[s.model.name], attempt)
}

// acknowledgeAttempt applies to the session's last attempt with state.
func (m *lossModel) acknowledgeAttempt(s *session, state history.State) {
	if m == nil {
		return
	}
	m.cluster.commitCount.Add(1)
	key := recordKey{s.client.name, s.model.name, s.volume.GetStatus().LSN}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, attempt := range slices.Backward(m.attempts[key.name]) {
		if attempt.session == s && attempt.state == state {
			attempt.end = time.Now()
			attempt.copies = slices.DeleteFunc(slices.Clone(m.copies[key]), func(stored recordCopy) bool { return stored.time.Before(attempt.start) })
			isKept := func(stored recordCopy) bool {
				givenUpTime, isGivenUp := m.givenUpTimes[stored.node]
				return !isGivenUp || !givenUpTime.Before(attempt.start)
			}
			if len(attempt.copies) >= placement.ReplicaCount && !slices.ContainsFunc(attempt.copies, isKept) {
				m.cluster.reportFailure("%s has committed state %d of %s only on disks that were given up (I2)", key.client, state, key.name)
			}
			return
		}
	}
}

func (m *lossModel) giveUpDisk(node placement.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.givenUpTimes[node] = time.Now()
}

func (m *lossModel) addReplacement(node placement.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.givenUpTimes, node)
	m.replacementTimes[node] = append(m.replacementTimes[node], time.Now())
}

func (m *lossModel) beginLoss(loss permittedLoss) (endLoss func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	loss.start, m.losses = time.Now(), append(m.losses, &loss)
	return func() {
		endMap := m.cluster.monitors.getMap()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		loss.end, loss.endMap = time.Now(), endMap
	}
}

// checkState returns an error if state, which an operation that began at start has seen, lacks a commit that must survive.
func (m *lossModel) checkState(name string, state history.State, start time.Time) error {
	if m == nil {
		return nil
	}
	currentMap := m.cluster.monitors.getMap()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// root is the first state with content since the database was last empty.
	isAncestor, root, next := map[history.State]bool{}, history.State(math.MaxInt), state
	for _, attempt := range slices.Backward(m.attempts[name]) {
		if attempt.state == next && next > history.Empty {
			isAncestor[next], root, next = true, next, attempt.parent
		}
	}
	lastRemovedState := history.Empty
	for _, attempt := range m.attempts[name] {
		if attempt.state <= history.Empty && attempt.lastState < root {
			lastRemovedState = max(lastRemovedState, attempt.lastState)
		}
	}
	for _, attempt := range slices.Backward(m.attempts[name]) {
		isIncluded := isAncestor[attempt.state] || attempt.state <= lastRemovedState
		if attempt.state <= history.Empty {
			isIncluded = attempt.lastState < root
		}
		if isIncluded || attempt.end.IsZero() || !attempt.end.Before(start) ||
			slices.ContainsFunc(m.losses, func(loss *permittedLoss) bool { return m.coversAttemptLocked(*loss, attempt, currentMap) }) {
			continue
		}
		var holders []placement.NodeID
		for _, stored := range attempt.copies {
			holders = append(holders, stored.node)
		}
		return fmt.Errorf("%w: state %d lacks state %d, which %s committed at %s on the nodes %v (I2)",
			history.ErrWrongState, state, attempt.state, attempt.session.client.name, formatTime(attempt.end), holders)
	}
	return nil
}

func (m *lossModel) coversAttemptLocked(loss permittedLoss, attempt *commitAttempt, currentMap *placement.Map) bool {
	if loss.end.IsZero() {
		loss.end, loss.endMap = time.Now(), currentMap
	}
	if loss.end.Before(attempt.start) {
		return false
	}
	if loss.database != "" {
		return loss.database == attempt.session.model.name
	}
	// A purge leaves no trace of the database, or of its delete.
	name := attempt.session.model.name
	mayBePurged := slices.ContainsFunc(m.attempts[name], func(other *commitAttempt) bool {
		return other.state == history.Absent && !other.start.Before(attempt.start) && containsTimeBetween(m.tombstoneTimes[name], other.start, loss.end)
	})
	return mayBePurged || !slices.ContainsFunc(attempt.copies, func(stored recordCopy) bool {
		replacementTimes := m.replacementTimes[stored.node]
		isAbsent := slices.Contains(loss.absentNodes, stored.node) && !containsTimeBetween(replacementTimes, loss.start, stored.time)
		member, _ := loss.endMap.Groups[stored.group].FindMember(stored.node)
		return !isAbsent && !containsTimeBetween(replacementTimes, stored.time, loss.end) && member.Joined == stored.joined
	})
}

func containsTimeBetween(times []time.Time, first, last time.Time) bool {
	return slices.ContainsFunc(times, func(instant time.Time) bool { return !instant.Before(first) && !instant.After(last) })
}

func TestLossModelExcusesNoCommitBeforeAFailedDelete(t *testing.T) {
	const committed = history.Empty + 1
	m, owner, now := newLossModel(nil), &session{model: &database{name: "db"}}, time.Now()
	commit := &commitAttempt{session: owner, state: committed, start: now, end: now, copies: []recordCopy{{node: 1, joined: 1, time: now}}}
	m.attempts["db"] = []*commitAttempt{commit, {session: owner, state: history.Absent, start: now}}
	loss := permittedLoss{start: now, end: now.Add(time.Hour), endMap: &placement.Map{Groups: []*placement.Group{{Members: []placement.Member{{Node: 1, Joined: 1}}}}}}
	m.addTombstones(&wire.LockList{Locks: []wire.LockState{{Name: "db", Last: wire.Position{Exists: true}}, {Name: "other"}}})
	require.False(t, m.coversAttemptLocked(loss, commit, nil), "without a tombstone")
	m.addTombstones(&wire.LockList{Locks: []wire.LockState{{Name: "db"}}})
	require.True(t, m.coversAttemptLocked(loss, commit, nil), "with a tombstone")
}
