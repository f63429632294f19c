// Package servertiming is the table of the protocol durations of nodes and monitors. None of them affects
// safety, which rests on generations, on epochs, and on the lease duration in the cluster map.
//
// The waits nest, so that a cheap remedy has time to work before a costly one starts:
//
//	HeartbeatInterval < HeartbeatTimeout < DefaultDownTimeout < DefaultLostTimeout
//
// Every request timeout is below transport.CallTimeout. timing_test.go checks these relations, and the others that the comments state.
package servertiming

import "time"

// Heartbeats and failure detection.
const (
	HeartbeatInterval = 500 * time.Millisecond
	// MinHeartbeatInterval limits the rate of heartbeats that progress or an error triggers. MinHeartbeatIntervalPerNode
	// raises it in a large cluster, up to HeartbeatInterval, so that the leader receives at most 4,000 per second.
	MinHeartbeatInterval        = 25 * time.Millisecond
	MinHeartbeatIntervalPerNode = 250 * time.Microsecond
	// FollowerHeartbeatInterval is the time between two heartbeats to each monitor that does not lead.
	FollowerHeartbeatInterval = 10 * time.Second
	// MonitorListInterval is the period at which a node reads the monitors' addresses from its configuration.
	MonitorListInterval = 2 * time.Second
	// HeartbeatTimeout is the wait before a node tries the next monitor. Two silent monitors do not make it count as down.
	HeartbeatTimeout = time.Second
	// SecondProcessDelay is the wait of a new process whose predecessor may still run. That one sends a heartbeat meanwhile, and the
	// leader takes it as proof of life if it arrives more than MaxHeartbeatTransitTime after the new process's start.
	SecondProcessDelay      = 2 * HeartbeatInterval
	MaxHeartbeatTransitTime = HeartbeatInterval / 2
	// TickInterval is the period of a monitor's leadership and timeout checks, and is below HeartbeatInterval.
	TickInterval = 100 * time.Millisecond
	// DiskStallTimeout is the wait for a write after which a node withholds its heartbeats. The monitors' timeouts follow it.
	DiskStallTimeout = 2 * time.Second
	// These are the defaults of monitor.Timeouts.
	DefaultDownTimeout = 3 * time.Second
	DefaultLostTimeout = 5 * time.Minute
	// DefaultPromoteTimeout concerns only groups whose shards serve nothing until the promotion, so it adds no wait.
	DefaultPromoteTimeout = DefaultDownTimeout
)

// New versions of the cluster map.
const (
	// MapBatchDelay is the minimum time between two versions; it batches registrations and progress.
	MapBatchDelay = 20 * time.Millisecond
	// MapBatchDelayPerGroup lengthens that time for a large map, which every node and client copies for each version.
	MapBatchDelayPerGroup = 12 * time.Microsecond
	// ChecksPerDownTimeout limits it, because the failure detector runs between two versions.
	ChecksPerDownTimeout = 8
	// ReplanInterval is the period of planning when nothing but free space and time has changed.
	ReplanInterval = 5 * time.Second
	// StoreTimeout bounds the etcd calls of one operation.
	StoreTimeout = 5 * time.Second
)

// The distribution of the cluster map.
const (
	// The leader's window of large updates grows with each one that is confirmed within TimelyConfirmationDelay,
	// which allows for the receiver's HeartbeatInterval. It shrinks with each later one, before HeartbeatTimeout is reached.
	TimelyConfirmationDelay = 650 * time.Millisecond
	// MapContentionPeriod is the time after a refusal for which other nodes count as waiting. They ask again within HeartbeatInterval.
	MapContentionPeriod = time.Second
	// MapTransferTimeout is the time after which an unconfirmed update counts as lost. A node accepts one after HeartbeatTimeout too.
	MapTransferTimeout = 5 * time.Second
	// MapBackupInterval is the minimum time between a node's backups of the map.
	MapBackupInterval = time.Second
	// Each process delays a backup by a random multiple of MapBackupSpacing, below the node count. A restore
	// takes the newest backup of all nodes, so few need to write a large map at once, or every second.
	MapBackupSpacing = 20 * time.Millisecond
)

// Contact between monitors.
const (
	JoinRetryInterval = 100 * time.Millisecond
	// MonitorReportTimeout is the time after which a silent monitor counts as unreachable for one that joins.
	MonitorReportTimeout = 2 * time.Second
	// MonitorStartSpacing separates the first starts of the members. A new etcd member asks
	// each peer for its members, and waits 1 s for a peer that is doing the same.
	MonitorStartSpacing = 150 * time.Millisecond
	// MonitorContactInterval bounds the time until a monitor has connected to a restarted one.
	MonitorContactInterval = time.Second
	// LeaderSearchGap bounds the time between two heartbeats to one monitor from a node that searches for the leader
	// among five monitors. It is below FollowerHeartbeatInterval.
	LeaderSearchGap = 5 * time.Second
	// TakeoverDelay is the time for which a follower must find the leader unusable before it takes the leadership.
	TakeoverDelay = 3 * time.Second
	// StoreCheckInterval is the time between two checks of a monitor's own copy.
	StoreCheckInterval = 10 * time.Second
)

// Catch-up and anti-entropy.
const (
	// CatchUpRequestTimeout bounds one request, after which the catch-up starts again with the sources that answer.
	CatchUpRequestTimeout = 3 * time.Second
	// The pause between two attempts doubles from FirstMaintenanceDelay to MaxMaintenanceDelay.
	FirstMaintenanceDelay = 5 * time.Millisecond
	MaxMaintenanceDelay   = 500 * time.Millisecond
	// UrgentCopyPollInterval is the period at which a copy checks whether those of unavailable groups have ended.
	UrgentCopyPollInterval = 20 * time.Millisecond
	// MinHeaderTimeout is the shortest wait for the headers of a log that can only save copying.
	MinHeaderTimeout = 20 * time.Millisecond
	// Until MemberStartupTimeout after its start, a node in an unavailable group polls for such headers from a member that may be starting too.
	MemberStartupTimeout      = 3 * time.Second
	MemberStartupPollInterval = 100 * time.Millisecond
	// MissingVoterTimeout bounds the wait for a voter that a catch-up needs only for its leases. It allows several retries.
	MissingVoterTimeout    = 200 * time.Millisecond
	MissingVoterRetryDelay = 20 * time.Millisecond
	// LateProbeTimeout is the wait of a trim, within CatchUpRequestTimeout, for the home members outside the first majority.
	LateProbeTimeout = 50 * time.Millisecond
	// DefaultAntiEntropyInterval can exceed MinAuditInterval, because an audit that finds a missing record starts a pass.
	DefaultAntiEntropyInterval = time.Minute
	// WitnessSaveInterval is the minimum time between two writes of other nodes' disk positions.
	WitnessSaveInterval = time.Second
)

// The repair of shards.
const (
	// DefaultRepairInterval is the minimum time between rounds that nothing has requested. The
	// other two lengthen it, so that idle rounds take a constant share of a core.
	DefaultRepairInterval  = 3 * time.Second
	RepairIntervalPerShard = 500 * time.Microsecond
	RepairIntervalPerPeer  = 250 * time.Millisecond
	// DownShardListTimeout is below ShardListTimeout, because every round waits for the nodes that are down.
	ShardListTimeout     = 3 * time.Second
	DownShardListTimeout = 300 * time.Millisecond
	// CheckpointArrivalDelay is the time that a checkpoint in flight gets to reach a replica before that copies it from a peer.
	CheckpointArrivalDelay = 200 * time.Millisecond
	// SourceBatchDelay is the wait for a source to finish the batch that the copying replica has refused.
	SourceBatchDelay = 20 * time.Millisecond
	// RelativePollInterval is the period at which a copy checks whether the replica whose files it may share has caught up.
	RelativePollInterval = 100 * time.Millisecond
)

// Audits.
const (
	// The time between two audits grows with the numbers of nodes and of list entries, so that audits take a constant share of a core.
	MinAuditInterval      = 10 * time.Second
	AuditIntervalPerNode  = 50 * time.Millisecond
	AuditIntervalPerEntry = 40 * time.Microsecond
	// InventoryPageTimeout is the time after which a node counts as silent for the rest of the audit.
	InventoryPageTimeout = 3 * time.Second
	// A node that lacks a copy is read again after delays that grow by RecheckDelayFactor, because that
	// copy may be in flight. The last one exceeds CheckpointArrivalDelay.
	FirstRecheckDelay  = 50 * time.Millisecond
	LastRecheckDelay   = 800 * time.Millisecond
	RecheckDelayFactor = 4
)

// MaxAdmissionWait is the time after which a node drops a request that has not started. By then the callers of reads and batches have timed out.
const MaxAdmissionWait = 5 * time.Second

// RecordRateInterval is the minimum time over which a node averages the rate that it reports. It is below the client's timing.SelectionInterval.
const RecordRateInterval = 200 * time.Millisecond

// Recoveries.
const (
	// RecoveryTimeout aborts an attempt. It allows for copying logs of several GiB, and a repeated attempt keeps those copies.
	RecoveryTimeout = 5 * time.Minute
	// PositionFileInterval separates the renames of a position file while the commit log stores the ticks.
	PositionFileInterval = 30 * time.Second
	// PositionHoldTimeout bounds the time for which a node keeps the history position that it has reported to `restore-map`.
	PositionHoldTimeout = time.Minute
	// RecoveryStartTimeout bounds the wait for a node that is starting, or that has stopped and is not marked down yet.
	RecoveryStartTimeout = 30 * time.Second
	RecoveryPollInterval = 100 * time.Millisecond
	// LossMigrationInterval separates the attempts of the recovery that follows a loss of release 0.2.1.
	LossMigrationInterval = 2 * time.Second
)
