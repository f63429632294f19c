package wire

import (
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Owner identifies one open of a database.
type Owner struct {
	// Token is random and distinguishes contenders that chose the same epoch.
	Token     uint64
	Host      string
	ProcessID int
	// Address tells other processes where to send their requests for the database. It is opaque, and may be empty.
	Address string
}

// MaxOwnerTextSize is the limit in bytes of Owner.Host and of Owner.Address.
const MaxOwnerTextSize = 255

// CodeFields implements codec.Value.
func (o *Owner) CodeFields(c *codec.Codec) {
	codec.CodeFixed64(c, &o.Token)
	codec.CodeString(c, &o.Host)
	codec.CodeInteger(c, &o.ProcessID)
	codec.CodeString(c, &o.Address)
}

// Lock is the durable part of a lease on one member.
type Lock struct {
	// Epoch is the highest epoch granted. The member rejects lower ones.
	Epoch      uint64
	Owner      Owner
	IsReleased bool
}

// CodeFields implements codec.Value.
func (l *Lock) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &l.Epoch)
	l.Owner.CodeFields(c)
	codec.CodeBool(c, &l.IsReleased)
}

// LockState is one member's view of a database. Outside the home group, Lock has only
// an epoch, and Checkpoint only the position up to which the log is trimmed.
type LockState struct {
	Name       string
	Lock       Lock
	Checkpoint Checkpoint
	// Last is the position of the member's highest record, or that of Checkpoint if it has none.
	Last Position
	// LastEpoch is the epoch under which the member accepted the record at Last. A checkpoint is final, and has the highest value.
	LastEpoch uint64
	// RemainingLease is 0 if the member would grant a new epoch.
	RemainingLease time.Duration
	// RenewalCount counts the renewals that this process of the member has accepted.
	RenewalCount uint64
	// Floors is set by a home member that has no database of that name, except in a LockList.
	Floors Floors
	// Reservation, unless its epoch is 0, names a party to a running handover. The member then refuses an Acquire without a HandoverToken.
	Reservation Lock
	// RemainingUnknownLease is that of a LockList. Only the answer to a Probe has it.
	RemainingUnknownLease time.Duration
	// StartLSN, unless it is 0, bounds the LSNs that were committed before LockList.StartGeneration. Only a LockList has it.
	StartLSN uint64
	// RequiredLSN is an LSN above Checkpoint that a recovery has found to be committed, or 0. A log that ends below it is damaged.
	RequiredLSN uint64
	// AbsentLSN is that of the latest checkpoint without a database that this process of the member has stored or replayed, or 0.
	// The database at any lower LSN has been deleted. No protocol decision depends on it.
	AbsentLSN uint64
	// ChunkLSN is the highest LSN of a stored chunk, or 0. Only a LockList has it.
	ChunkLSN uint64
	// MoveReservation, unless its epoch is 0, has the Release.NextAddress for which the member reserves the lease.
	MoveReservation Lock
	// Evictions lists the tokens that the member refuses.
	Evictions []Eviction
}

// CodeFields implements codec.Value.
func (l *LockState) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &l.Name)
	l.Lock.CodeFields(c)
	l.Checkpoint.CodeFields(c)
	l.Last.CodeFields(c)
	codec.CodeInteger(c, &l.RemainingLease)
	codec.CodeInteger(c, &l.RenewalCount)
	l.Floors.CodeFields(c)
	codec.CodeInteger(c, &l.LastEpoch)
	if c.HasVersion(version4) {
		l.Reservation.CodeFields(c)
		codec.CodeInteger(c, &l.RemainingUnknownLease)
		codec.CodeInteger(c, &l.RequiredLSN)
		codec.CodeInteger(c, &l.AbsentLSN)
	}
	if c.HasVersion(version5) {
		codec.CodeInteger(c, &l.ChunkLSN)
		codec.CodeInteger(c, &l.StartLSN)
	}
	if c.HasVersion(version6) {
		l.MoveReservation.CodeFields(c)
		codec.CodeValues(c, &l.Evictions)
	}
}

// GetType implements Message.
func (*LockState) GetType() Type { return 10 }

// Route addresses a database on one node of a group.
type Route struct {
	Name string
	// Generation is the group's generation in the sender's map.
	Generation uint64
	// Joined is the receiver's placement.Member.Joined in the sender's map. Shard requests leave it 0.
	Joined uint64
	// Group is placement.HomeGroup, except in a request for a part of the log that is stored elsewhere.
	Group placement.LogGroup
	// Reading is the receiver's clock, as the sender learned it before it sent a request that a majority
	// of the home group accepted. Outside the home group, each seal, write and log read needs a recent one.
	Reading NodeTime
}

// CodeFields implements codec.Value.
func (r *Route) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &r.Name)
	codec.CodeInteger(c, &r.Generation)
	codec.CodeInteger(c, &r.Joined)
	codec.CodeInteger(c, &r.Group)
	if r.Group != placement.HomeGroup {
		r.Reading.CodeFields(c)
	}
}

// GetRoute gives access to the route of any request that embeds one.
func (r *Route) GetRoute() *Route { return r }

// Claim is the sender's statement that it owns a database under Epoch.
type Claim struct {
	Route
	Epoch uint64
	Token uint64
}

// CodeFields implements codec.Value.
func (v *Claim) CodeFields(c *codec.Codec) {
	v.Route.CodeFields(c)
	codec.CodeInteger(c, &v.Epoch)
	codec.CodeFixed64(c, &v.Token)
}

// Guard is the part of every write that the receiver checks before it applies the write.
type Guard struct {
	Claim
	// Deadline is the end of the sender's lease on the receiver's clock.
	Deadline NodeTime
}

// CodeFields implements codec.Value.
func (g *Guard) CodeFields(c *codec.Codec) {
	g.Claim.CodeFields(c)
	g.Deadline.CodeFields(c)
}

// Probe reads a LockState without side effects.
type Probe struct {
	Route
}

// CodeFields implements codec.Value.
func (p *Probe) CodeFields(c *codec.Codec) {
	p.Route.CodeFields(c)
}

// GetType implements Message.
func (*Probe) GetType() Type { return 11 }

// Acquire asks for an epoch. The reply is a LockState, sent once the epoch is durable.
type Acquire struct {
	Route
	Epoch uint64
	Owner Owner
	// HandoverToken is the Token of the sender's Handover. Without one it is any other number, but 0 for an open that requests no handover.
	HandoverToken uint64
	// WatchID is that of the sender's WatchLeases.
	WatchID uint64
	// IsAdministrative exempts the request from a Release.NextAddress.
	IsAdministrative bool
}

// CodeFields implements codec.Value.
func (a *Acquire) CodeFields(c *codec.Codec) {
	a.Route.CodeFields(c)
	codec.CodeInteger(c, &a.Epoch)
	a.Owner.CodeFields(c)
	codec.CodeInteger(c, &a.HandoverToken)
	if c.HasVersion(version6) {
		codec.CodeFixed64(c, &a.WatchID)
		codec.CodeBool(c, &a.IsAdministrative)
	}
}

// GetType implements Message.
func (*Acquire) GetType() Type { return 12 }

// Release ends the lease of Token. Epoch is the last one that the sender has won,
// or 0. A grant of a higher epoch only expires, and its lock is not marked as released.
type Release struct {
	Claim
	// IsFailedOpen says that the sender has not finished its takeover, so an earlier owner may continue.
	IsFailedOpen bool
	// NextAddress, unless it is empty, reserves the lease for an Acquire with that Owner.Address, for one lease duration.
	NextAddress string
}

// CodeFields implements codec.Value.
func (r *Release) CodeFields(c *codec.Codec) {
	r.Claim.CodeFields(c)
	if c.HasVersion(version4) {
		codec.CodeBool(c, &r.IsFailedOpen)
	}
	if c.HasVersion(version6) {
		codec.CodeString(c, &r.NextAddress)
	}
}

// GetType implements Message.
func (*Release) GetType() Type { return 13 }

// Renew extends all leases that one process holds on the receiver. The reply is a RenewResult.
type Renew struct {
	Claims []Claim
	// BootID, unless it is 0, is the only process that may adopt a claim whose grant it lacks. Any other refuses it with StatusStaleReading.
	BootID uint64
	// UnverifiedIndexes lists, in ascending order, the claims that this process must not adopt either.
	UnverifiedIndexes []uint32
	// MovedLogs names the logs whose next record the receiver stores outside their home group. It renews nothing.
	MovedLogs []Claim
	// CommittedLSNs has the owner's last commit for each of Claims, and then for each of MovedLogs.
	CommittedLSNs []uint64
	// WatchID is that of the sender's WatchLeases.
	WatchID uint64
}

// CodeFields implements codec.Value.
func (r *Renew) CodeFields(c *codec.Codec) {
	codec.CodeValues(c, &r.Claims)
	codec.CodeFixed64(c, &r.BootID)
	codec.CodeSlice(c, &r.UnverifiedIndexes, codec.CodeInteger)
	if c.HasVersion(version5) {
		codec.CodeValues(c, &r.MovedLogs)
		codec.CodeSlice(c, &r.CommittedLSNs, codec.CodeInteger)
	}
	if c.HasVersion(version6) {
		codec.CodeFixed64(c, &r.WatchID)
	}
}

// GetType implements Message.
func (*Renew) GetType() Type { return 14 }

// RenewResult has one status for each claim of a Renew.
type RenewResult struct {
	Statuses []Status
	// CheckpointLSNs has the member's checkpoint for each claim that it has granted, and 0 for the others.
	// A higher element of Renew.CommittedLSNs that the member has received under the claim's epoch replaces the checkpoint.
	CheckpointLSNs []uint64
	// HandoverIndexes lists the claims whose owner is asked for a Handover.
	HandoverIndexes []uint32
	// LogEnds lists the logs that continue beyond their element of Renew.CommittedLSNs, under the owner's epoch.
	LogEnds []LogEnd
}

// LogEnd is the last position of the member's log for the element of Renew.CommittedLSNs at Index.
type LogEnd struct {
	Index uint32
	Last  Position
}

// CodeFields implements codec.Value.
func (e *LogEnd) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &e.Index)
	e.Last.CodeFields(c)
}

// CodeFields implements codec.Value.
func (r *RenewResult) CodeFields(c *codec.Codec) {
	codec.CodeSlice(c, &r.Statuses, codec.CodeInteger)
	codec.CodeSlice(c, &r.CheckpointLSNs, codec.CodeInteger)
	codec.CodeSlice(c, &r.HandoverIndexes, codec.CodeInteger)
	if c.HasVersion(version5) {
		codec.CodeValues(c, &r.LogEnds)
	}
}

// GetType implements Message.
func (*RenewResult) GetType() Type { return 15 }

// ListLocks reads the lock objects of a group in name order. The reply is a LockList.
type ListLocks struct {
	Group placement.GroupIndex
	// Generation is the minimum generation of the group in the receiver's map.
	Generation uint64
	// AfterName is the last name of the previous page.
	AfterName string
	// AwaitsFlush delays the reply until all that it lists is durable.
	AwaitsFlush bool
	// BootID, unless it is 0, is the sending node's process. A receiver whose map has not registered it answers StatusNotReady.
	BootID uint64
	// AcceptsBlank is set by a node during MergeLogs. The receiver then answers from an empty or old disk too, and for a group that it has left.
	AcceptsBlank bool
	// DiskTick, unless it is 0, is the history position of the sender's disk at its start. It selects LockList.StartGeneration.
	DiskTick uint64
}

// CodeFields implements codec.Value.
func (l *ListLocks) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &l.Group)
	codec.CodeInteger(c, &l.Generation)
	codec.CodeString(c, &l.AfterName)
	codec.CodeBool(c, &l.AwaitsFlush)
	codec.CodeFixed64(c, &l.BootID)
	if c.HasVersion(version4) {
		codec.CodeBool(c, &l.AcceptsBlank)
	}
	if c.HasVersion(version5) {
		codec.CodeInteger(c, &l.DiskTick)
	}
}

// GetType implements Message.
func (*ListLocks) GetType() Type { return 16 }

// LockList is one page of a group's lock objects.
type LockList struct {
	Locks      []LockState
	IsLastPage bool
	// IsVoter is false if the member answers from its disk and has not caught up since its restart.
	IsVoter bool
	// WasVoter says that the node has been swapped out of the group, and that this process has voted until then.
	WasVoter bool
	// Disks is set in the answer to a node.
	Disks DiskEvidence
	// Generation is that of the group in the member's map.
	Generation uint64
	Floors     Floors
	// RemainingUnknownLease is the time for which the member still refuses every new owner, after a restart of its group.
	RemainingUnknownLease time.Duration
	// StartGeneration is that of the earliest catch-up after ListLocks.DiskTick whose log ends the member has, or 0.
	StartGeneration uint64
	// DiskTick, unless it is 0, says that Locks is what the member's disk had at its start, at that history position.
	DiskTick uint64
}

// FindState returns the member's state of name, with its floors. The list must have all pages.
func (l *LockList) FindState(name string) LockState {
	state := LockState{Name: name}
	if index, isFound := slices.BinarySearchFunc(l.Locks, name, func(listed LockState, name string) int { return strings.Compare(listed.Name, name) }); isFound {
		state = l.Locks[index]
	}
	state.Floors = l.Floors
	return state
}

// CodeFields implements codec.Value.
func (l *LockList) CodeFields(c *codec.Codec) {
	codec.CodeValues(c, &l.Locks)
	codec.CodeBool(c, &l.IsLastPage)
	codec.CodeBool(c, &l.IsVoter)
	l.Disks.CodeFields(c)
	codec.CodeInteger(c, &l.Generation)
	l.Floors.CodeFields(c)
	codec.CodeBool(c, &l.WasVoter)
	if c.HasVersion(version4) {
		codec.CodeInteger(c, &l.RemainingUnknownLease)
	}
	if c.HasVersion(version5) {
		codec.CodeInteger(c, &l.StartGeneration)
		codec.CodeInteger(c, &l.DiskTick)
	}
}

// GetType implements Message.
func (*LockList) GetType() Type { return 17 }

func init() {
	registerMessage[LockState]()
	registerMessage[Probe]()
	registerMessage[Acquire]()
	registerMessage[Release]()
	registerMessage[Renew]()
	registerMessage[RenewResult]()
	registerMessage[ListLocks]()
	registerMessage[LockList]()
}
