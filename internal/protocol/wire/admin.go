package wire

import (
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// GetMonitorReport asks any monitor for a MonitorReport.
type GetMonitorReport struct{}

// CodeFields implements codec.Value.
func (*GetMonitorReport) CodeFields(*codec.Codec) {}

// GetType implements Message.
func (*GetMonitorReport) GetType() Type { return 50 }

// MonitorReport is a monitor's description of itself.
type MonitorReport struct {
	IsLeader bool
	// HasMap is false until the monitor's own disk holds a map.
	HasMap bool
	// MapVersion is set by the leader only.
	MapVersion uint64
	// Version is the release of the program.
	Version string
	// IsDamaged says that the monitor's own copy fails its checks, so that it does not lead.
	IsDamaged bool
	// LacksQuorum says that the monitor knows of no leader, or that its etcd does not run yet.
	LacksQuorum bool
	// StoreID is etcd's cluster ID, or 0 while etcd does not run.
	StoreID uint64
	// FormationToken is the number from which StoreID was derived, or that a monitor with an empty directory proposes.
	// It matters only without a map. 0 selects the token of release 0.2.0.
	FormationToken uint64
	// HeardNodes lists the nodes whose heartbeats have arrived within servertiming.LeaderSearchGap.
	HeardNodes []placement.NodeID
	// Zone is that of the monitor's configuration.
	Zone string
	// MaxClusterVersion is the program's placement.LatestClusterVersion, or 0 for release 0.2.1.
	MaxClusterVersion uint32
	// ConflictingNodes lists the nodes that send the leader heartbeats from another history.
	ConflictingNodes []placement.NodeID
	// ConflictingAddresses has the addresses in those heartbeats, which the leader's map may lack.
	ConflictingAddresses []string
}

// CodeFields implements codec.Value.
func (m *MonitorReport) CodeFields(c *codec.Codec) {
	codec.CodeBool(c, &m.IsLeader)
	codec.CodeBool(c, &m.HasMap)
	codec.CodeInteger(c, &m.MapVersion)
	codec.CodeString(c, &m.Version)
	codec.CodeBool(c, &m.IsDamaged)
	codec.CodeFixed64(c, &m.StoreID)
	codec.CodeFixed64(c, &m.FormationToken)
	codec.CodeSlice(c, &m.HeardNodes, codec.CodeInteger)
	codec.CodeBool(c, &m.LacksQuorum)
	if c.HasVersion(version4) {
		codec.CodeString(c, &m.Zone)
		codec.CodeInteger(c, &m.MaxClusterVersion)
		codec.CodeSlice(c, &m.ConflictingNodes, codec.CodeInteger)
	}
	if c.HasVersion(version5) {
		codec.CodeSlice(c, &m.ConflictingAddresses, codec.CodeString)
	}
}

// GetType implements Message.
func (*MonitorReport) GetType() Type { return 51 }

// DrainNode asks the leading monitor to move every group off a node. It needs the admin role.
type DrainNode struct {
	Node placement.NodeID
	// Cancels returns the node to service instead.
	Cancels bool
}

// CodeFields implements codec.Value.
func (d *DrainNode) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &d.Node)
	codec.CodeBool(c, &d.Cancels)
}

// GetType implements Message.
func (*DrainNode) GetType() Type { return 52 }

// RestoreMap gives monitors that have lost their disks the whole map that the nodes hold. It needs the admin role.
type RestoreMap struct {
	Update placement.Update
}

// CodeFields implements codec.Value.
func (r *RestoreMap) CodeFields(c *codec.Codec) {
	r.Update.CodeFields(c)
}

// GetType implements Message.
func (*RestoreMap) GetType() Type { return 55 }

// MonitorPeer identifies a member of the monitors' consensus group.
type MonitorPeer struct {
	Name        string
	PeerAddress string
}

// CodeFields implements codec.Value.
func (m *MonitorPeer) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &m.Name)
	codec.CodeString(c, &m.PeerAddress)
}

// JoinMonitors asks the leader to admit a monitor with an empty disk, in place of
// any member with the same name. It needs the monitor role. The reply is a MonitorPeerList.
type JoinMonitors struct {
	Peer MonitorPeer
}

// CodeFields implements codec.Value.
func (j *JoinMonitors) CodeFields(c *codec.Codec) {
	j.Peer.CodeFields(c)
}

// GetType implements Message.
func (*JoinMonitors) GetType() Type { return 56 }

// MonitorPeerList answers JoinMonitors with every member, the new one included.
type MonitorPeerList struct {
	Peers []MonitorPeer
}

// CodeFields implements codec.Value.
func (m *MonitorPeerList) CodeFields(c *codec.Codec) {
	codec.CodeValues(c, &m.Peers)
}

// GetType implements Message.
func (*MonitorPeerList) GetType() Type { return 57 }

func init() {
	registerMessage[GetMonitorReport]()
	registerMessage[MonitorReport]()
	registerMessage[DrainNode]()
	registerMessage[RestoreMap]()
	registerMessage[JoinMonitors]()
	registerMessage[MonitorPeerList]()
}
