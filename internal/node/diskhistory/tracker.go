// Package diskhistory decides what a storage node's data directory may be trusted with; see Disk and State.
package diskhistory

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
)

var (
	// ErrLostHistory is the fatal error of a process whose disk may have commits that the cluster has given up.
	ErrLostHistory = errors.New("the data directory may have lost commits, which would replace newer ones")
	// ErrHistoryChanged ends a process that has followed another history than the monitors do now. It has written nothing, so a new one can join.
	ErrHistoryChanged = errors.New("the monitors have changed to another history")
	// ErrPositionHeld refuses a later position after Tracker.HoldPosition.
	ErrPositionHeld = errors.New("it keeps its history position for a `picket monitor restore-map`")

	errUnverified = errors.New("the monitors have not accepted its data directory yet")
)

// State is the relation of a process and its disk to the monitors' history. It only ever advances:
//
//	Unverified --Join--> Joined --AllowWrites--> Writable --first write--> Written --Disk.BeginIncarnation--> Voting
type State uint32

const (
	// Unverified has no history. The process only sends heartbeats, and serves its report and its stored map. One whose disk
	// conflicts with the monitors stays here, and leaves the disk unchanged.
	Unverified State = iota
	// Joined follows the monitors' history in memory, and accepts no data. The stores only reorganize what they have.
	Joined
	// Writable is registered. The disk still has its earlier position, so it can join another history after a restart.
	Writable
	// Written has stored its position no later than each write, and stores every later position too.
	Written
	// Voting has logs whose positions follow its flushes. Until then they are frozen, so that new writes cannot hide that the disk is old.
	Voting
)

// Tracker is the state machine of State, and the transport.HistoryKeeper of a node. It is safe for concurrent use.
//
// Invariant: from Joined on, current covers every position on the disk, and has no recovery that the disk has missed.
type Tracker struct {
	fileSystem disk.FileSystem
	// initial is what the disk had at the start.
	initial placement.History
	// storeInLog is the argument of UseCommitLog, or nil.
	storeInLog func() error
	// written is closed in the state Written, and storeRequest wakes RunStores.
	written, storeRequest chan struct{}

	// mutex orders the changes of the next fields. It is never held during I/O.
	mutex   sync.Mutex
	state   atomic.Uint32
	current atomic.Pointer[placement.History]
	key     placement.HistoryKey
	// holdTime is that of the last HoldPosition, and isHeld is cleared by the next answer of the monitors.
	holdTime time.Time
	isHeld   bool

	// storeLock is held while the position file is renamed. It guards fileName and the markerNames of stores.
	storeLock chan struct{}
	fileName  string
	stores    []*storeDirectory
	stored    atomic.Pointer[storedPosition]
	// markedPosition is the last argument with which storePositionMarkers has succeeded.
	markedPosition placement.HistoryPosition
}

// GetState returns the current state.
func (t *Tracker) GetState() State { return State(t.state.Load()) }

// GetHistory returns that of the process, which is nil in the state Unverified.
func (t *Tracker) GetHistory() *placement.History { return t.current.Load() }

// GetDiskHistory returns the history on which the disk's content depends. Its position decides the node's registration.
func (t *Tracker) GetDiskHistory() *placement.History {
	if t.GetState() >= Written {
		return t.current.Load()
	}
	return &t.initial
}

// GetInitialPosition returns that of the disk at the start.
func (t *Tracker) GetInitialPosition() placement.HistoryPosition { return t.initial.GetPosition() }

// GetRecoveryID returns the last recovery attempt in which the disk has taken part. Before the first, it matches no attempt.
func (t *Tracker) GetRecoveryID() uint64 { return t.stored.Load().recoveryID }

// Join takes the history of the process's first map. It wraps placement.ErrHistoryConflict
// if the process must wait for monitors that cover the disk, and ErrLostHistory if it must end.
func (t *Tracker) Join(history *placement.History) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.GetState(); state != Unverified {
		panic(fmt.Sprintf("diskhistory: Join in state %d", state))
	}
	position := t.initial.GetPosition()
	if !history.CoversPosition(position) {
		return fmt.Errorf("%w: the data directory is at position %v, and the monitors are at %v", placement.ErrHistoryConflict, position, history.GetPosition())
	}
	if err := cmp.Or(t.checkRecoveries(history), t.checkStorePositions(history)); err != nil {
		return err
	}
	t.current.Store(history)
	t.state.Store(uint32(Joined))
	return nil
}

func (t *Tracker) checkRecoveries(history *placement.History) error {
	if !history.HasMissedRecovery(t.GetDiskHistory().GetPosition(), t.GetRecoveryID()) {
		return nil
	}
	return fmt.Errorf("%w: it has missed a `picket node abandon` or `accept-old-disk`; start the node on the disk that it had then, or on an empty directory", ErrLostHistory)
}

// AdoptHistory advances to the history of a server if that is later. It does no I/O.
func (t *Tracker) AdoptHistory(other *placement.History) error { return t.adoptHistory(other, false) }

// AdoptClientHistory is AdoptHistory for a sender that could have invented the history.
func (t *Tracker) AdoptClientHistory(other *placement.History) error {
	return t.adoptHistory(other, true)
}

func (t *Tracker) adoptHistory(other *placement.History, needsSignature bool) error {
	if current := t.current.Load(); current == nil {
		return errUnverified
	} else if current.CoversPosition(other.GetPosition()) {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if needsSignature {
		other = new(other.GetAnnouncement()) // The signature covers no earlier timeline.
	}
	merged, err := t.current.Load().MergeHistory(other)
	if err != nil || merged == t.current.Load() {
		return err
	}
	if t.isHeld && time.Since(t.holdTime) < servertiming.PositionHoldTimeout {
		return ErrPositionHeld
	}
	if needsSignature && (t.key == placement.HistoryKey{} || t.key.ComputeSignature(other) != other.Signature) {
		return fmt.Errorf("position %v does not have the monitors' signature", other.GetPosition())
	}
	if err := t.checkRecoveries(merged); err != nil {
		return err
	}
	t.current.Store(merged)
	channels.Notify(t.storeRequest)
	return nil
}

// FollowMonitors is AdoptHistory for the answer to a heartbeat. Its errors are those of Join, and ErrHistoryChanged.
func (t *Tracker) FollowMonitors(history *placement.History) error {
	err := t.AdoptHistory(history)
	if errors.Is(err, placement.ErrHistoryConflict) && t.GetState() < Written {
		return fmt.Errorf("%w: they are at position %v", ErrHistoryChanged, history.GetPosition())
	}
	return err
}

// HoldPosition keeps the process at its position, which the caller reports to `restore-map`. The restored history branches off there,
// so a later position of the lost monitors, from a delayed reply or a paused client, would make the node conflict with it.
func (t *Tracker) HoldPosition() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.holdTime, t.isHeld = time.Now(), true
}

// ReleasePosition takes the time at which an answered heartbeat was sent. It returns false if that answer predates the hold, and must be ignored.
func (t *Tracker) ReleasePosition(sendTime time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isCurrent := sendTime.After(t.holdTime)
	t.isHeld = t.isHeld && !isCurrent
	return isCurrent
}

// SetKey sets the key of AdoptClientHistory.
func (t *Tracker) SetKey(key placement.HistoryKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.key = key
}

// AllowWrites must precede the first write of data that depends on the process's history.
func (t *Tracker) AllowWrites() {
	if !t.state.CompareAndSwap(uint32(Joined), uint32(Writable)) && t.GetState() == Unverified {
		panic("diskhistory: AllowWrites before Join")
	}
}

func (t *Tracker) beginVoting() {
	if t.BeginWrite() == nil {
		panic("diskhistory: a vote before AllowWrites")
	}
	t.state.Store(uint32(Voting))
}

// BeginWrite returns the history that must be durable no later than the caller's write, or nil before AllowWrites. It does no I/O.
func (t *Tracker) BeginWrite() *placement.History {
	state := t.GetState()
	if state < Writable {
		return nil
	}
	if state == Writable {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.state.CompareAndSwap(uint32(Writable), uint32(Written)) {
			close(t.written)
		}
	}
	return t.current.Load()
}
