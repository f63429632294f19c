// Package timing is the table of the client's protocol durations. None of them affects safety, which
// rests on epochs and on the lease duration in the cluster map. They decide how soon a fault is noticed.
//
// The waits nest, so that each remedy has time to work before the next one starts:
//
//	hedge delays < TwoCopyTimeout, LateReplicaTimeout < FirstAttemptTimeout < TransferResendTimeout < OperationTimeout < stall durations
//
// timing_test.go checks this order, and those of the retries, renewals and checkpoints.
package timing

import "time"

// Operations and their retries.
const (
	// OperationTimeout bounds every operation that needs a majority.
	OperationTimeout = 10 * time.Second
	// FirstAttemptTimeout doubles with each attempt that reaches it. Three such attempts fit in OperationTimeout.
	FirstAttemptTimeout = time.Second
	// The pause between two attempts doubles from FirstRetryDelay to MaxRetryDelay.
	FirstRetryDelay = time.Millisecond
	MaxRetryDelay   = 250 * time.Millisecond
	// RetrySpacing for each operation of the process that pauses raises that limit, up to MaxSpacedRetryDelay.
	RetrySpacing        = 16 * time.Millisecond
	MaxSpacedRetryDelay = 2 * time.Second
)

// The cluster map.
const (
	// The wait for a seed, before the next one is asked too, doubles from FirstSeedInterval to
	// MaxSeedInterval. Each answer is a whole map, so extra requests slow down a busy process.
	FirstSeedInterval = 100 * time.Millisecond
	MaxSeedInterval   = 500 * time.Millisecond
	// The wait for a map update, before another node is asked, doubles from FirstMapRequestInterval to MaxRetryDelay.
	FirstMapRequestInterval = 10 * time.Millisecond
)

// Leases. Each count is a divisor of the lease duration.
const (
	// RenewalsPerLease is the number of rounds of renewals in one lease duration.
	RenewalsPerLease = 5
	// IdleRenewalsPerLease applies to a process with many leases and no commits, because its rounds
	// are most of an idle node's work. More than half of the lease remains when such a round is repeated.
	IdleRenewalsPerLease = 3
	// A round is not repeated before its timeout, because that adds to the overload that has delayed it.
	RoundTimeoutsPerLease = 10
	// AttemptsPerLease is the number of attempts in one lease duration after that timeout.
	AttemptsPerLease = 40
	// MinRenewalInterval limits the rate of renewals that refusals request.
	MinRenewalInterval = 10 * time.Millisecond
	// LeaseWaitTimeout bounds the wait, within an operation, for a lapsed lease to be regained.
	LeaseWaitTimeout = 3 * time.Second
	// LateProbeTimeout is the wait, within an attempt to regain a lease, for the members outside the first majority.
	LateProbeTimeout = 50 * time.Millisecond
	// FullDiskProbeTimeout is the wait for the members outside the first majority if that has no space for its last record.
	FullDiskProbeTimeout = 250 * time.Millisecond
	// ReleaseTimeout bounds a release that only saves the next owner a wait.
	ReleaseTimeout = 200 * time.Millisecond
	// FailedCloseTimeout bounds the release after a close has failed to write the memtable, or its context has ended.
	FailedCloseTimeout = time.Second
)

// Opens that wait for another owner. Each count is a divisor of the lease duration.
const (
	// PollsPerLease is the rate to which one contender's polls slow down.
	PollsPerLease = 40
	// ProcessPollsPerLease is shared by the contenders of a process, but each has at least RenewalsPerLease.
	ProcessPollsPerLease = 640
	// A renewal within one RenewalDelaysPerLease-th of a lease after the first probe may have been
	// sent before it, by an owner that has died since: a member reads transport.ClassRenewal late.
	RenewalDelaysPerLease = 25
	// The read of a silent owner's log is scheduled to end one PrefetchMarginsPerLease-th of a lease before the expiry.
	PrefetchMarginsPerLease = 20
)

const (
	// RetentionPeriod is how long a running worker of an agent keeps a database after a close, so that a connection for each request needs no new lease.
	RetentionPeriod = time.Second
	// LiveOwnerTimeout is the least wait of an open without a lock timeout. It covers RetentionPeriod and the release that follows.
	LiveOwnerTimeout = 2 * RetentionPeriod
)

// Handovers. Package wire has the durations that the nodes share.
const (
	// HandoverPrefetchTimeout bounds the requester's read of the log before its first request.
	HandoverPrefetchTimeout = 200 * time.Millisecond
	// AcceptedHandoverTimeout is the requester's wait after a refused withdrawal. It covers the owner's
	// acceptance, the move of its log and its release, each with a round trip of up to wire.HandoverLifetime.
	AcceptedHandoverTimeout = 4 * time.Second
	// HandoverGracePeriod is the time from the owner's release to its first attempt to regain the lease. It outlasts
	// the reservation, so that a slow requester gets the lease too. The owner looks for a successor every SuccessorPollInterval.
	HandoverGracePeriod   = 4 * time.Second
	SuccessorPollInterval = 20 * time.Millisecond
	// HandoverPollInterval separates two checks for a running transaction.
	HandoverPollInterval = 2 * time.Millisecond
	// HandoverNoticeLifetime is how long they continue without another report of the request.
	HandoverNoticeLifetime = 4 * time.Second
	// At the start of each HandoverDrainPeriod, new transactions wait for the running ones. That wait grows by HandoverDrainStep each time.
	HandoverDrainPeriod = time.Second
	HandoverDrainStep   = 50 * time.Millisecond
)

// Evictions, and the watches that tell an idle owner of a request.
const (
	// EvictionDelay is the time that an owner has for a handover.
	EvictionDelay = time.Second
	// WatchInterval separates a process's watches on one node. It is below wire.WatchTimeout, so that they overlap.
	WatchInterval = 6 * time.Second
	// WatchRetryDelay follows a watch that has failed.
	WatchRetryDelay = time.Second
)

// The commit log.
const (
	// A replica is late when it has taken twice as long as the write's latest
	// acknowledgement, plus HedgeMargin. That adapts to load and record size.
	HedgeMargin = 500 * time.Microsecond
	// MaxHedgeWait bounds the time from that acknowledgement to the hedge.
	MaxHedgeWait = 2 * time.Second
	// PollInterval is the longest wait between two examinations of a recent write.
	// A node that was late by less than that does not count as slow.
	PollInterval = 10 * time.Millisecond
	// TwoCopyTimeout is how long a three-node cluster waits for the third copy, and three members in one rack for another rack.
	TwoCopyTimeout = 500 * time.Millisecond
	// OwnRecordTimeout bounds the wait for a record that no commit depends on yet. It exceeds TwoCopyTimeout.
	OwnRecordTimeout = time.Second
	// LogRequestTimeout bounds a seal or the read of one log page. The open then has time to start again with another majority.
	LogRequestTimeout = 4 * time.Second
	// RecoveryRetention is how long a process keeps the records that a failed open has read, for the next open.
	RecoveryRetention = 30 * time.Second
)

// The choice of nodes and groups for records.
const (
	// ProbeInterval is the minimum time between probes of an avoided node.
	ProbeInterval = 20 * time.Millisecond
	// SelectionInterval lets the nodes' rates reflect one move before the next.
	SelectionInterval = 240 * time.Millisecond
	// A process leaves a group whose members all work once per OptionalMoveInterval, or per UrgentMoveInterval if its commits wait for a slow member.
	OptionalMoveInterval = 2 * time.Minute
	UrgentMoveInterval   = 30 * time.Second
	// FailurePenalty ranks a node that failed behind every node that is merely slow.
	FailurePenalty = OperationTimeout
	// PenaltyLifetime is the time without a probe after which the groups of an avoided node can be chosen again.
	PenaltyLifetime = time.Minute
)

// Reads of blocks and chunks.
const (
	// A read goes to the next replica too after ReadHedgeDelay plus ReadHedgeDelayPerBlock for each block.
	ReadHedgeDelay         = 3 * time.Millisecond
	ReadHedgeDelayPerBlock = 100 * time.Microsecond
	ChunkHedgeDelay        = 50 * time.Millisecond
	// SpeculativeHedgeDelay is added to the hedge delay of a speculative read, which may wait behind others.
	SpeculativeHedgeDelay = 50 * time.Millisecond
	// SpeculativeRetryDelay is the least pause after a node has refused a speculative read.
	SpeculativeRetryDelay = 20 * time.Millisecond
	// RecentBlocksTimeout is the wait for a replica's list of recent blocks, after which reads continue and the next replica is asked.
	RecentBlocksTimeout = 30 * time.Millisecond
	// RevalidationTimeout is a reader's wait for the digests of its earlier blocks of a stripe, after which it fetches those again.
	RevalidationTimeout = 30 * time.Millisecond
	// ChunkReadSlotTimeout is how long a read waits for those of other databases before it downloads a chunk.
	ChunkReadSlotTimeout = 2 * time.Second
	// MaxMedianReadLatency bounds the estimate that lengthens those delays while all reads are slow.
	MaxMedianReadLatency = 150 * time.Millisecond
	// ReadAvoidanceDuration bounds the time for which reads prefer other replicas to one whose reads hedges keep superseding.
	ReadAvoidanceDuration = time.Second
)

// Transfers in the bulk class.
const (
	// TargetTransferLatency is the latency above which a node's transfer window shrinks, well before TransferResendTimeout.
	TargetTransferLatency = time.Second
	// TransferResendTimeout is the wait for replies before further copies are sent, which add to the load that has delayed them.
	TransferResendTimeout = OperationTimeout / 2
	// A transfer outlasts OperationTimeout if its nodes answer in the control class within PingTimeout, and
	// so are overloaded rather than lost. It ends when none has succeeded for MaxTransferStallDuration.
	PingTimeout              = 2 * time.Second
	MaxTransferStallDuration = 2 * OperationTimeout
)

// The schedule of checkpoints. Its timers vary by up to half their value, so that volumes do not checkpoint in step.
const (
	// CheckpointIdleInterval is the time without a commit after which a memtable of volume.Limits.IdleCheckpointSize is written.
	CheckpointIdleInterval = 2 * time.Second
	// CheckpointIntervalCount is the mean age, in idle intervals, at which any memtable is written.
	CheckpointIntervalCount = 30
	// CheckpointAlignment is the period at which a process starts the checkpoints that are due to age.
	CheckpointAlignment = 500 * time.Millisecond
	// The pause after a failed checkpoint doubles from FirstCheckpointRetryDelay to MaxCheckpointRetryDelay.
	FirstCheckpointRetryDelay = 20 * time.Millisecond
	MaxCheckpointRetryDelay   = 2 * time.Second
	// BackPressureTimeout is how long a commit waits while checkpoints fail. It outlasts the longest pause between them.
	BackPressureTimeout = 4 * time.Second
	// MaxCheckpointStallDuration is the time for which a commit or a close waits while the process writes no part of any batch.
	MaxCheckpointStallDuration = 2 * OperationTimeout
)

// The batches of a checkpoint.
const (
	// CopySpacing separates the copies of a routine checkpoint, so that a commit
	// waits behind at most one of them; see journal/commit-latency.md.
	CopySpacing = 2 * time.Millisecond
	// LateReplicaTimeout, plus twice the majority's latency, is the wait for the other replicas once a majority has a part.
	LateReplicaTimeout = 400 * time.Millisecond
	// KnownLateTimeout replaces LateReplicaTimeout for a node that has exceeded it before.
	KnownLateTimeout = 5 * time.Millisecond
)
