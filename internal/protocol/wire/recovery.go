package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Recover asks the leading monitor to continue from the disks that answer, which can lose commits. It needs
// the admin role. The reply is a RecoveryReport, and the sender repeats the request until that is finished.
type Recover struct {
	// Token is random. The leader starts one attempt for each value.
	Token uint64
	// OldNodes count as restored, even if they have not noticed that.
	OldNodes []placement.NodeID
	// AbandonedNodes are the only ones that may be absent.
	AbandonedNodes []placement.NodeID
	// IsForced makes the change. Without it the reply only predicts the result.
	IsForced bool
}

// CodeFields implements codec.Value.
func (r *Recover) CodeFields(c *codec.Codec) {
	codec.CodeFixed64(c, &r.Token)
	codec.CodeSlice(c, &r.OldNodes, codec.CodeInteger)
	codec.CodeSlice(c, &r.AbandonedNodes, codec.CodeInteger)
	codec.CodeBool(c, &r.IsForced)
}

// GetType implements Message.
func (*Recover) GetType() Type { return 80 }

// RecoveryReport answers Recover.
type RecoveryReport struct {
	// IsFinished is false, and the other fields are empty, while the attempt runs.
	IsFinished bool
	// IsNeeded is false if the recovery has nothing to change.
	IsNeeded       bool
	AffectedGroups []placement.GroupIndex
	// AbsentNodes can return only on empty directories.
	AbsentNodes []placement.NodeID
	// DamagedNames has the lock names of the databases that have lost a record, a chunk or a block, in ascending order.
	DamagedNames []string
}

// CodeFields implements codec.Value.
func (r *RecoveryReport) CodeFields(c *codec.Codec) {
	codec.CodeBool(c, &r.IsFinished)
	codec.CodeBool(c, &r.IsNeeded)
	codec.CodeSlice(c, &r.AffectedGroups, codec.CodeInteger)
	codec.CodeSlice(c, &r.AbsentNodes, codec.CodeInteger)
	codec.CodeSlice(c, &r.DamagedNames, codec.CodeString)
}

// GetType implements Message.
func (*RecoveryReport) GetType() Type { return 81 }

// MergeLogs makes a member of each of Groups store the union of the logs that Participants have there. It needs the
// monitor role. The node works in the background, and answers StatusNotReady until the union is durable.
type MergeLogs struct {
	// Generation is the map version that has fenced the earlier owners.
	Generation   uint64
	Groups       []placement.GroupIndex
	Participants []placement.NodeID
	// AwaitsVotes extends the wait until the node has seen the recovery's commit, and votes in those groups.
	AwaitsVotes bool
	// FormerHolders are the sources beyond placement.Group.ListLogHolders.
	FormerHolders []FormerHolder
}

// FormerHolder is a node with logs of a group that the map no longer names it in, as after a restore of its disk.
type FormerHolder struct {
	Group placement.GroupIndex
	Node  placement.NodeID
}

// CodeFields implements codec.Value.
func (f *FormerHolder) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &f.Group)
	codec.CodeInteger(c, &f.Node)
}

// CodeFields implements codec.Value.
func (m *MergeLogs) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &m.Generation)
	codec.CodeSlice(c, &m.Groups, codec.CodeInteger)
	codec.CodeSlice(c, &m.Participants, codec.CodeInteger)
	codec.CodeBool(c, &m.AwaitsVotes)
	if c.HasVersion(version5) {
		codec.CodeValues(c, &m.FormerHolders)
	}
}

// GetType implements Message.
func (*MergeLogs) GetType() Type { return 82 }

// Requirement is what the data of a name on all disks implies for its lock object.
type Requirement struct {
	Name string
	// LSN is LockState.RequiredLSN.
	LSN uint64
	// Epoch, unless it is 0, is one that the next owner must exceed.
	Epoch uint64
}

// CodeFields implements codec.Value.
func (r *Requirement) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &r.Name)
	codec.CodeInteger(c, &r.LSN)
	codec.CodeInteger(c, &r.Epoch)
}

// StoreRequirements makes a node store Requirements in their home groups, and then RecoveryID. It needs the monitor role.
type StoreRequirements struct {
	// Generation is that of MergeLogs.
	Generation   uint64
	Requirements []Requirement
	// RecoveryID is 0 if a further request follows.
	RecoveryID uint64
}

// CodeFields implements codec.Value.
func (s *StoreRequirements) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &s.Generation)
	codec.CodeValues(c, &s.Requirements)
	codec.CodeFixed64(c, &s.RecoveryID)
}

// GetType implements Message.
func (*StoreRequirements) GetType() Type { return 83 }

func init() {
	registerMessage[Recover]()
	registerMessage[RecoveryReport]()
	registerMessage[MergeLogs]()
	registerMessage[StoreRequirements]()
}
