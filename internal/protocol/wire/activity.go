package wire

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	// ActivityInterval is the time between two reports of a client process that is not idle.
	ActivityInterval = 2 * time.Second
	// ObservationLifetime is the age at which a NodeObservation is dropped. A client that avoids a node gets no newer one.
	ObservationLifetime = 30 * time.Second
	// MaxObservationCount limits ReportActivity.Observations.
	MaxObservationCount = 64
)

// NodeObservation is a client's measurement of the appends to one node.
type NodeObservation struct {
	Node               placement.NodeID
	MedianLatency, Age time.Duration
	// IsSlow says that MedianLatency is far above that of the client's other nodes.
	IsSlow bool
}

// CodeFields implements codec.Value.
func (o *NodeObservation) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &o.Node)
	codec.CodeInteger(c, &o.MedianLatency)
	codec.CodeInteger(c, &o.Age)
	codec.CodeBool(c, &o.IsSlow)
}

// ReportActivity gives any one node the latest interval of a client process, for operators. The reply has no body.
type ReportActivity struct {
	// Process has a token that identifies the sender.
	Process Owner
	// Databases is a result of SelectTopDatabases for MaxRankCount.
	Databases    []DatabaseActivity
	Observations []NodeObservation
}

// CodeFields implements codec.Value.
func (r *ReportActivity) CodeFields(c *codec.Codec) {
	r.Process.CodeFields(c)
	codec.CodeValues(c, &r.Databases)
	codec.CodeValues(c, &r.Observations)
}

// GetType implements Message.
func (*ReportActivity) GetType() Type { return 210 }

// ActivityQuery selects the content of NodeReport.Activity. The zero value selects nothing.
type ActivityQuery struct {
	IncludesLatencies, IncludesObservations bool
	// RankCount, up to MaxRankCount, is the number of the busiest databases and of the slowest, among those whose names start with NamePrefix.
	RankCount  uint16
	NamePrefix string
}

// CodeFields implements codec.Value.
func (q *ActivityQuery) CodeFields(c *codec.Codec) {
	codec.CodeBool(c, &q.IncludesLatencies)
	codec.CodeBool(c, &q.IncludesObservations)
	codec.CodeInteger(c, &q.RankCount)
	codec.CodeString(c, &q.NamePrefix)
}

// ObservationSummary combines the observations of one node by several client processes.
type ObservationSummary struct {
	Node                         placement.NodeID
	ClientCount, SlowClientCount uint32
	// LatencySum is the sum of the processes' median latencies.
	LatencySum time.Duration
}

// CodeFields implements codec.Value.
func (s *ObservationSummary) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &s.Node)
	codec.CodeInteger(c, &s.ClientCount)
	codec.CodeInteger(c, &s.SlowClientCount)
	codec.CodeInteger(c, &s.LatencySum)
}

// OwnedActivity is the activity of a database with the process that has reported it.
type OwnedActivity struct {
	DatabaseActivity
	Process Owner
	// Age is the time since the node has received the report.
	Age time.Duration
}

// CodeFields implements codec.Value.
func (a *OwnedActivity) CodeFields(c *codec.Codec) {
	a.DatabaseActivity.CodeFields(c)
	a.Process.CodeFields(c)
	codec.CodeInteger(c, &a.Age)
}

// Operation is a kind of work whose latency a node measures.
type Operation uint8

// The operations. All but OperationFlush are requests, which count from their handler's start until their reply.
const (
	OperationOther Operation = iota
	OperationAppend
	OperationReadBlocks
	OperationWriteChunk
	OperationWriteShard
	OperationAcquire
	OperationFlush
	OperationCount
)

// NodeActivity answers an ActivityQuery.
type NodeActivity struct {
	// Latencies is indexed by Operation, and counts from the node's start.
	Latencies []latency.Distribution
	// Observations and Databases are from the clients that report to this node.
	Observations []ObservationSummary
	Databases    []OwnedActivity
}

// CodeFields implements codec.Value.
func (a *NodeActivity) CodeFields(c *codec.Codec) {
	codec.CodeSlice(c, &a.Latencies, codeDistribution)
	codec.CodeValues(c, &a.Observations)
	codec.CodeValues(c, &a.Databases)
}

func init() {
	registerMessage[ReportActivity]()
}
