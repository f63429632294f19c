// Package quorum is the client side of the storage protocol: it takes and
// renews leases, recovers and appends to commit logs, and reads and writes
// shards. docs/architecture.md explains the protocol.
package quorum

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

var (
	// ErrLocked reports that another owner holds the lease.
	ErrLocked = errors.New("database is locked by another owner")
	// ErrNotFound reports a database that does not exist.
	ErrNotFound = errors.New("database does not exist")
	// ErrUnavailable reports that there is no reachable majority or no valid
	// lease. Nothing was committed, and a later call may succeed.
	ErrUnavailable = errors.New("cluster is unavailable")
	// ErrFailed reports a session that was fenced, or whose last commit has an
	// unknown outcome. Every later call on it fails too.
	ErrFailed = errors.New("database must be reopened")
)

// Options configure a Client.
type Options struct {
	Network transport.Network
	Clock   clock.Clock
	// Seeds are the servers from which the first cluster map is fetched.
	Seeds []transport.Endpoint
	// Seed initializes the generator of delays and node ranks. It should differ between processes.
	Seed uint64
	// GenerateToken returns an identifier that no other process has. If it is nil, tokens follow from Seed.
	GenerateToken func() uint64
	// ChooseLogGroup returns the group for the record that follows a commit to the database called name,
	// whose log is in current. If it is nil, the busy databases of the process share a group with a low load.
	ChooseLogGroup func(name string, current placement.GroupIndex) placement.GroupIndex
	// BusyRecordCount is the number of records in flight to one group from which the next ones share a frame. 0 selects the default.
	BusyRecordCount int
	// Host and ProcessID describe this process to operators.
	Host      string
	ProcessID int
	Logger    *slog.Logger
}

// Client is one process's access to one cluster. It is safe for concurrent use.
type Client struct {
	options Options
	view    atomic.Pointer[clusterView]
	// firstMapLock is held by the caller that fetches the first view.
	firstMapLock *semaphore.Weighted
	// hedgeCredit is the budget for hedged appends; see hedgeCost.
	hedgeCredit atomic.Int64
	readLatency medianLatency
	selector    groupSelector
	// contenderCount is the number of opens that wait for another owner's lease.
	contenderCount atomic.Int64
	// stripeTransfers limits checkpoints and large reads. commitTransfers limits large records and chunks, so that they never wait for those.
	stripeTransfers, commitTransfers transferLimiter

	ctx            context.Context
	cancel         context.CancelFunc
	background     sync.WaitGroup
	closeNetwork   func()
	renewalRequest chan struct{}

	mutex    sync.Mutex
	random   *rand.Rand
	sessions []*Session
	streams  map[placement.GroupIndex]*stream
	// The backoffs are separate, so that requests to random nodes never delay one that is certain to succeed.
	newerMapBackoff, anyNodeBackoff mapRequestBackoff
}

// Connect returns a client for the configured cluster. It contacts no server yet. logger may be nil.
func Connect(configuration *config.Client, logger *slog.Logger) (*Client, error) {
	host, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	network, err := configuration.NewNetwork()
	if err != nil {
		return nil, err
	}
	seeds := configuration.ListNodeEndpoints()
	rand.Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
	seeds = append(seeds, configuration.ListMonitorEndpoints()...)
	client := NewClient(Options{
		Network: network, Clock: clock.ReadBootTime, Seeds: seeds, Seed: readKernelRandom(), GenerateToken: readKernelRandom,
		Host: host, ProcessID: os.Getpid(), Logger: logger,
	})
	client.closeNetwork = network.Close
	return client, nil
}

// readKernelRandom asks the kernel on each call. Forked workers, and the clones
// of a memory snapshot, share the state of every generator in the process.
func readKernelRandom() uint64 {
	var seed [8]byte
	_, _ = cryptorand.Read(seed[:]) // It never returns an error.
	return binary.LittleEndian.Uint64(seed[:])
}

// NewClient returns a client that uses the network and the clock of options.
func NewClient(options Options) *Client {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.BusyRecordCount = cmp.Or(options.BusyRecordCount, defaultBusyRecordCount)
	client := &Client{
		options:        options,
		random:         rand.New(rand.NewPCG(options.Seed, 0)),
		streams:        map[placement.GroupIndex]*stream{},
		firstMapLock:   semaphore.NewWeighted(1),
		renewalRequest: make(chan struct{}, 1),
	}
	client.stripeTransfers.listAnswering, client.commitTransfers.listAnswering = client.listAnsweringNodes, client.listAnsweringNodes
	if options.GenerateToken == nil {
		client.options.GenerateToken = client.generateRandom
	}
	client.selector.client = client
	client.hedgeCredit.Store(maxHedgeCredit)
	client.ctx, client.cancel = context.WithCancel(context.Background())
	client.background.Go(client.runRenewals)
	return client
}

// Close stops renewing leases. Sessions that are still open fail, without releasing their leases.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	for _, session := range c.listSessions() {
		session.endSession()
	}
	c.background.Wait()
	if c.closeNetwork != nil {
		c.closeNetwork()
	}
}

// GetNetwork returns the client's connections, for requests outside this package.
func (c *Client) GetNetwork() transport.Network { return c.options.Network }

// startBackground runs task on a goroutine that Close waits for, unless the client is closed.
func (c *Client) startBackground(task func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() == nil {
		c.background.Go(task)
	}
}

func (c *Client) generateRandom() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.random.Uint64()
}

// drawFraction returns a random number in [0, 1).
func (c *Client) drawFraction() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.random.Float64()
}

// drawDuration returns a random duration in [0, limit], or 0 if limit is negative.
func (c *Client) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.generateRandom() % uint64(max(limit, 0)+1))
}

// addJitter returns a random duration in [duration/2, duration].
func (c *Client) addJitter(duration time.Duration) time.Duration {
	return duration/2 + c.drawDuration(duration/2)
}
