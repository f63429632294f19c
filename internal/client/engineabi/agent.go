package engineabi

import "sync/atomic"

// This file has the transport between a worker, which is a process with share=host, and the agent. See docs/design/agent.md.

const (
	// MaxChannelCount limits the connections of a session.
	MaxChannelCount = 8192
	// ChannelQueueCapacity is the size in bytes of a write queue.
	ChannelQueueCapacity = 256 << 10
	// LockTableOffset is a multiple of every page size. It locates the LockTable in a memory file that starts with the DatabaseState.
	LockTableOffset = 64 << 10
	// DatabaseMemorySize is the size in bytes of that file.
	DatabaseMemorySize = 2 * LockTableOffset
	// HeartbeatMilliseconds is the interval of both sides' heartbeats.
	HeartbeatMilliseconds = 200
	// RequestDescriptorCount is the number of descriptors of a SessionRequest.
	RequestDescriptorCount = 1
	// SessionDescriptorCount is the number of descriptors of a SessionReply.
	SessionDescriptorCount = 3
	// AgentTimeoutSeconds is how long a worker waits for an agent that is stopped, starting or exiting.
	AgentTimeoutSeconds = 30
	// DrainTimeoutSeconds is how long an exiting agent waits for a running transaction.
	DrainTimeoutSeconds = 5
)

// SessionRequest and the absolute path of client.json are a worker's first packet. In every version it starts with Version,
// and an answer without descriptors is the text of an error, unless it starts with a NUL.
// The packet has the descriptor of a file that the worker has locked until its exit. See agent/claim_files.go.
//
// That NUL is followed by the paths of the authority's certificate, the certificate and the key, each with a final NUL.
// The worker opens them, and sends one byte with the three descriptors.
type SessionRequest struct {
	Version                   uint64
	ConfigDevice, ConfigInode uint64
}

// SessionReply has three descriptors: the SessionMemory, an eventfd for notifications, and the block cache.
// Each later packet precedes the completion of an OpOpen, and has a channel's index and the database's memory file.
type SessionReply struct {
	CacheSize, CacheIndexOffset int64
	// BootTime is the agent's CLOCK_BOOTTIME in nanoseconds, after the worker's last packet. That clock differs between time namespaces.
	BootTime int64
}

// The values of SessionState.Status, which only falls.
const (
	// SessionClosed means that the agent will complete no more requests.
	SessionClosed uint32 = iota
	// SessionRevoked precedes the release of the session's locks. What the glue copies afterwards is invalid.
	SessionRevoked
	// SessionDraining lets the running transactions end. The next one needs a new session.
	SessionDraining
	SessionActive
)

// The values of SessionState.DrainPhase. They say what a thread without a transaction does while another thread of its process has one.
const (
	// DrainNone means that the agent is not exiting. If the session is draining, the thread starts a new one.
	DrainNone uint32 = iota
	// DrainStarting makes the thread wait, so that short transactions stop overlapping.
	DrainStarting
	// DrainAdmitting lets the thread use the session, because the transaction may be waiting for it.
	DrainAdmitting
	// DrainEnding makes the thread wait for the next agent.
	DrainEnding
)

// SessionState is the part of a session that all its connections use.
type SessionState struct {
	Status, DrainPhase atomic.Uint32
	// HasAdmittedThread is 1 once a thread has used DrainAdmitting. Its transaction gets a full timeout too.
	HasAdmittedThread atomic.Uint32
	// ErrorCodes has the result code of each operation that fails because the session has ended.
	ErrorCodes                                [OperationCount]int32
	WorkerHeartbeatCount, AgentHeartbeatCount atomic.Uint32
	// NewestRequest is 0, or the number of the last submitted request: 1 plus its index among those of all channels.
	NewestRequest atomic.Uint32
	// PresentsRenewals asks the worker to repeat its packet with the credentials whenever those files change.
	PresentsRenewals bool
}

// The indexes of Channel.Requests. OpReportScan and OpWaitForLock have their own, because they overlap other calls.
const (
	CallRequestIndex = iota
	ScanRequestIndex
	WaitRequestIndex
	RequestsPerChannel
)

// The values of AgentRequest.State.
const (
	AgentRequestPending uint32 = iota
	AgentRequestAwaited
	AgentRequestComplete
)

// AgentRequest is a call in progress.
type AgentRequest struct {
	Message Message
	// Next is the number of the request that was submitted before, or 0.
	Next atomic.Uint32
	// State is a futex word.
	State atomic.Uint32
	// IsPolled is 1 while the agent spins for the next call. A worker that clears it has submitted that call, without the queue.
	IsPolled      atomic.Uint32
	Code, LogSize int32
}

// ChannelMemory belongs to one connection.
type ChannelMemory struct {
	Requests    [RequestsPerChannel]AgentRequest
	File        FileState
	ScanPayload [4 * PrefetchedReadCapacity]uint8
	Log         [TextCapacity]uint8
	Payload     [MaxPageSize]uint8
	Queue       [ChannelQueueCapacity]uint8
}

// SessionMemory is the memory file that the agent shares with one worker. The agent validates a copy of whatever it reads there.
type SessionMemory struct {
	State    SessionState
	Channels [MaxChannelCount]ChannelMemory
}
