package status

import (
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Health is the state of a group, or the worst state in a cluster.
type Health string

// The health values, from best to worst.
const (
	// Healthy means that every member votes and has free space, and that an audit has found three copies of all data,
	// each of which its node has written or verified since its start.
	Healthy Health = "healthy"
	// Rebalancing means that data is moving and has all its copies.
	Rebalancing Health = "rebalancing"
	// Degraded means that every operation works, with less redundancy than configured.
	Degraded Health = "degraded"
	// Unavailable means that a group lacks the members for a commit, a majority of its replicas, every copy of some data,
	// or a node that the first opens after a loss need.
	Unavailable Health = "unavailable"
)

// NodeState is the state of a node as an operator sees it.
type NodeState string

// The node states.
const (
	NodeUp         NodeState = "up"
	NodeSlow       NodeState = "slow"
	NodeCatchingUp NodeState = "catching_up"
	NodeDraining   NodeState = "draining"
	NodeDrained    NodeState = "drained"
	NodeDown       NodeState = "down"
	NodeLost       NodeState = "lost"
)

// ListNodeStates returns every NodeState.
func ListNodeStates() []NodeState {
	return []NodeState{NodeUp, NodeSlow, NodeCatchingUp, NodeDraining, NodeDrained, NodeDown, NodeLost}
}

// Cluster is the output of `picket status --json`.
type Cluster struct {
	Health       Health       `json:"health"`
	MapVersion   uint64       `json:"map_version"`
	LeaseSeconds float64      `json:"lease_seconds"`
	StripeSize   uint64       `json:"stripe_size"`
	ShardCount   uint8        `json:"shard_count"`
	Groups       GroupSummary `json:"groups"`
	// StaleShardCount counts the shard copies that repair has yet to bring up to date.
	StaleShardCount uint64 `json:"stale_shard_count"`
	// IsAudited says that the leading monitor has counted the copies. The next three counts are from that audit.
	IsAudited bool `json:"is_audited"`
	// UnderReplicatedShardCount and UnderReplicatedLogCount count those with fewer than three current, intact copies.
	UnderReplicatedShardCount int `json:"under_replicated_shard_count"`
	UnderReplicatedLogCount   int `json:"under_replicated_log_count"`
	// DamagedDatabaseCount counts the databases with data of which no reachable node has a copy, or with conflicting commits.
	DamagedDatabaseCount int `json:"damaged_database_count"`
	// DiskCapacity and DiskAvailable are sums in bytes over the nodes that answer.
	DiskCapacity  uint64    `json:"disk_capacity"`
	DiskAvailable uint64    `json:"disk_available"`
	Monitors      []Monitor `json:"monitors"`
	Nodes         []Node    `json:"nodes"`
	// HostCount counts the hosts that have an active node.
	HostCount int `json:"host_count"`
	// Zones lists the zones that have nodes. UsesZones says that placement follows them.
	Zones     []Zone `json:"zones"`
	UsesZones bool   `json:"uses_zones"`
	// UsableCapacity is the total size in bytes of the databases at which the first disk is full, with the present placement.
	UsableCapacity uint64 `json:"usable_capacity"`
	// Map is the map that the status describes.
	Map          *placement.Map `json:"-"`
	hosts, zones placement.HostTable
	copyRule     *placement.CopyRule
	// lacksIntactReplica says that some group has wire.Finding.LacksIntactReplica.
	lacksIntactReplica bool
}

// GroupSummary counts the groups by Health, and those with a particular problem.
type GroupSummary struct {
	Total       int `json:"total"`
	Healthy     int `json:"healthy"`
	Rebalancing int `json:"rebalancing"`
	Degraded    int `json:"degraded"`
	Unavailable int `json:"unavailable"`
	// Changing counts the groups with an unfinished member change.
	Changing int `json:"changing"`
	// Waiting counts the groups with a member that cannot catch up; see Node.AwaitedByCount.
	Waiting int `json:"waiting"`
	// TwoCopy counts the three-member groups that commit on two copies.
	TwoCopy int `json:"two_copy"`
	// WithoutStandby counts the three-member groups of a larger cluster, which commit only while all three run.
	WithoutStandby int `json:"without_standby"`
	// Colocated counts the groups that have too many copies on one host.
	Colocated int `json:"colocated"`
	// SharedZone counts the groups that have too many copies in one zone.
	SharedZone int `json:"shared_zone"`
	// Unverified counts the groups whose copies no audit could count.
	Unverified int `json:"unverified"`
	// Verifying counts the groups that are degraded only because a holder has Node.UnverifiedSize.
	Verifying int `json:"verifying"`
	// ColocatedCommits counts the groups that would be healthy, rebalancing or verifying without their wire.Finding.ColocatedLogCount.
	ColocatedCommits int `json:"colocated_commits"`
	// Unsearched counts the groups that wait for the recovery that follows a loss of an earlier release.
	Unsearched int `json:"unsearched"`
	// FirstOpenBlocked counts those that are unavailable only because a node has Node.BlocksFirstOpens.
	FirstOpenBlocked int `json:"first_open_blocked"`
}

// Monitor is the status of one monitor.
type Monitor struct {
	Address     string `json:"address"`
	IsReachable bool   `json:"is_reachable"`
	IsLeader    bool   `json:"is_leader"`
	// HasMap is false for a monitor that has yet to join.
	HasMap bool `json:"has_map"`
	// IsDamaged says that the monitor's own copy of the map fails its checks.
	IsDamaged bool `json:"is_damaged,omitempty"`
	// LacksQuorum says that the monitor answers, but is not in contact with a majority of the monitors.
	LacksQuorum bool `json:"lacks_quorum,omitempty"`
	// MapVersion is known for the leader only.
	MapVersion uint64 `json:"map_version,omitempty"`
	// IsMapObsolete says that the nodes hold a newer map than the leader, or that there are ConflictingNodes.
	IsMapObsolete bool `json:"is_map_obsolete,omitempty"`
	// ConflictingNodes lists the running nodes whose disks are of another history than the leader.
	ConflictingNodes []placement.NodeID `json:"conflicting_nodes,omitempty"`
	// Zone and Version, which is its release, are known for a reachable monitor.
	Zone    string `json:"zone,omitempty"`
	Version string `json:"version,omitempty"`
}

// Node is the status of one storage node.
type Node struct {
	ID           placement.NodeID `json:"id"`
	Address      string           `json:"address"`
	Zone         string           `json:"zone"`
	Weight       uint32           `json:"weight"`
	Rack         string           `json:"rack"`
	Host         string           `json:"host"`
	State        NodeState        `json:"state"`
	IsReachable  bool             `json:"is_reachable"`
	MemberCount  int              `json:"member_count"`
	ReplicaCount int              `json:"replica_count"`
	// LeavingCount counts the groups whose data the node keeps until a successor has copied it.
	LeavingCount int `json:"leaving_count"`
	// StoredCount counts the groups of which the node has shards. It drops a shard once three replicas have it.
	StoredCount int `json:"stored_count"`
	// CatchUpCount counts the groups in which the node is a member and does not vote.
	CatchUpCount int `json:"unmerged_count"`
	// HasOldDisk says that the disk has gone back in time, and that the node has not caught up since.
	HasOldDisk bool `json:"has_old_disk"`
	// AwaitedByCount counts the groups that wait for this node's disk.
	AwaitedByCount  int           `json:"awaited_by_count"`
	StaleShardCount uint64        `json:"stale_shard_count"`
	Uptime          time.Duration `json:"uptime_nanoseconds"`
	// RemainingUnknownLease is how long the node still refuses new owners after a restart of its groups.
	RemainingUnknownLease time.Duration     `json:"-"`
	FlushLatency          time.Duration     `json:"flush_latency_nanoseconds"`
	DiskCapacity          uint64            `json:"disk_capacity"`
	DiskAvailable         uint64            `json:"disk_available"`
	IsDiskFull            bool              `json:"is_disk_full"`
	Counters              map[string]uint64 `json:"counters,omitempty"`
	// UnverifiedSize is the bytes of blocks that the node has yet to read since its start.
	UnverifiedSize uint64 `json:"unverified_bytes"`
	// IsUnreachableByPeer says that another node could not compare its shards with this one.
	IsUnreachableByPeer bool `json:"is_unreachable_by_peer"`
	// BlocksFirstOpens says that the opens in GroupSummary.Unsearched need the node, and that it does not answer.
	BlocksFirstOpens bool `json:"blocks_first_opens"`
	// HasMissedAudit says that the node is up, and did not answer the leading monitor.
	HasMissedAudit bool `json:"has_missed_audit"`
	ClientView
	// Version, BootID and Activity are from the report of a reachable node.
	Version  string            `json:"version,omitempty"`
	BootID   uint64            `json:"-"`
	Activity wire.NodeActivity `json:"-"`
}

// ClientView is what the client processes that have recently sent commits to a node have measured.
type ClientView struct {
	ClientCount int `json:"client_count"`
	// SlowClientCount counts the processes for which the node is far slower than their other nodes.
	SlowClientCount int `json:"slow_client_count"`
	// ClientLatency is the mean of the processes' median latencies of an append, the network included.
	ClientLatency time.Duration `json:"client_latency_nanoseconds"`
}

// AreMonitorsHealthy reports whether every monitor is in the quorum, and one of them leads.
func (c *Cluster) AreMonitorsHealthy() bool {
	return slices.ContainsFunc(c.Monitors, func(monitor Monitor) bool { return monitor.IsLeader && !monitor.IsMapObsolete }) &&
		!slices.ContainsFunc(c.Monitors, func(monitor Monitor) bool { return !monitor.HasMap || monitor.IsDamaged || monitor.LacksQuorum })
}

// GetNode returns the status of node id, or nil if the cluster has no such node.
func (c *Cluster) GetNode(id placement.NodeID) *Node {
	for index := range c.Nodes {
		if c.Nodes[index].ID == id {
			return &c.Nodes[index]
		}
	}
	return nil
}

// CountNodesByState returns the number of nodes in each state.
func (c *Cluster) CountNodesByState() map[NodeState]int {
	counts := map[NodeState]int{}
	for _, state := range ListNodeStates() {
		counts[state] = 0
	}
	for _, node := range c.Nodes {
		counts[node.State]++
	}
	return counts
}
