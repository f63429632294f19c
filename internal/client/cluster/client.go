// Package cluster is the base of the client's protocol packages: the cluster map, what the client
// has observed of each node, requests, retries, hedged reads and transfer windows. It knows no lease and no log.
package cluster

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// Options configure a Client.
type Options struct {
	Network transport.Network
	Clock   clock.Clock
	// Seeds are the servers from which the first cluster map is fetched, and a later one if no node of the map answers.
	Seeds []transport.Endpoint
	// ReloadSeeds may be nil. Unless it fails, its result replaces Seeds for one pass.
	ReloadSeeds func() ([]transport.Endpoint, error)
	// Seed initializes the generator of delays and node ranks. It should differ between processes.
	Seed uint64
	// GenerateToken returns an identifier that no other process has. If it is nil, tokens follow from Seed.
	GenerateToken func() uint64
	// ChooseLogGroup returns the group for the record that follows a commit to the database called name,
	// whose log is in current. If it is nil, the busy databases of the process share a group with a low load.
	ChooseLogGroup func(name string, current placement.GroupIndex) placement.GroupIndex
	// BusyRecordCount is the number of records in flight to one group from which the next ones share a frame. 0 selects the default.
	BusyRecordCount int
	// Zone is the zone of this machine, or empty.
	Zone string
	// Host and ProcessID describe this process to operators.
	Host      string
	ProcessID int
	Logger    *slog.Logger
}

// Client is one process's access to the nodes of one cluster. It is safe for concurrent use.
type Client struct {
	// Options does not change after NewClient.
	Options
	// StripeTransfers limits checkpoints and large reads. CommitTransfers limits large records and chunks, so that they never wait for those.
	StripeTransfers, CommitTransfers TransferLimiter
	// RecoveryTransfers limits the reads of log records.
	RecoveryTransfers TransferLimiter
	// JitterMargins delays the hedges of writes, by traffic class.
	JitterMargins [transport.ClassCount]JitterMargin
	// BackupNode is the ID of the first node that has set wire.Reply.HasBackupService since the value was last 0.
	BackupNode atomic.Uint32
	// SelectedReplicas has the shards whose pinned blocks are read from only one node. It does not change during a read.
	SelectedReplicas map[placement.ShardIndex]placement.NodeID
	// IsAdministrative exempts the client from suspensions, and from the reservation that ends a move. It does not change after the first open.
	IsAdministrative bool

	view atomic.Pointer[View]
	// seedLock is held by the caller that fetches the first view, and by a fetch in the background.
	seedLock    *semaphore.Weighted
	startTime   time.Time
	readLatency medianLatency
	asyncReads  asyncReads
	// retryCount is the number of operations that pause between two attempts.
	retryCount atomic.Int64

	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup

	mutex  sync.Mutex
	random *rand.Rand
	zones  map[string]*zone
	// The backoffs are separate, so that requests to random nodes never delay one that is certain to succeed.
	newerMapBackoff, anyNodeBackoff mapRequestBackoff
	// unansweredRequestTime is zero if a server has returned a map since the last request to a node.
	unansweredRequestTime time.Time
	comparisonTime        time.Time
}

// NewClient returns a client that uses the network and the clock of options. It contacts no server yet.
func NewClient(options Options) *Client {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	c := &Client{Options: options, startTime: time.Now(), random: rand.New(rand.NewPCG(options.Seed, 0)), seedLock: semaphore.NewWeighted(1), zones: map[string]*zone{}}
	c.StripeTransfers.listAnswering, c.CommitTransfers.listAnswering = c.listAnsweringNodes, c.listAnsweringNodes
	c.RecoveryTransfers.listAnswering = c.listAnsweringNodes
	if c.GenerateToken == nil {
		c.GenerateToken = c.GenerateRandom
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// GetContext returns the context that CancelBackground ends.
func (c *Client) GetContext() context.Context { return c.ctx }

// CancelBackground ends all retries, and makes StartBackground ignore further tasks.
func (c *Client) CancelBackground() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancel()
}

// AwaitBackground returns when every task of StartBackground has ended.
func (c *Client) AwaitBackground() { c.background.Wait() }

// StartBackground runs task on a goroutine that Close waits for, unless the client is closed.
func (c *Client) StartBackground(task func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() == nil {
		c.background.Go(task)
	}
}

// GenerateRandom returns the next value of the generator that Options.Seed has initialized.
func (c *Client) GenerateRandom() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.random.Uint64()
}

// DrawFraction returns a random number in [0, 1).
func (c *Client) DrawFraction() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.random.Float64()
}

// DrawDuration returns a random duration in [0, limit], or 0 if limit is negative.
func (c *Client) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.GenerateRandom() % uint64(max(limit, 0)+1))
}

// AddJitter returns a random duration in [duration/2, duration].
func (c *Client) AddJitter(duration time.Duration) time.Duration {
	return duration/2 + c.DrawDuration(duration/2)
}
