// Package quorum is the entry to the client side of the storage protocol. It composes lease, logwriter, logreader
// and shardclient into sessions, and answers queries about all databases. docs/architecture.md explains the protocol.
package quorum

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/activity"
	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/logreader"
	"github.com/pumice-fleetworks/picket/internal/client/logwriter"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

var (
	// ErrLocked reports that another owner holds the lease.
	ErrLocked = lease.ErrLocked
	// ErrNotFound reports a database that does not exist.
	ErrNotFound = lease.ErrNotFound
	// ErrUnavailable reports that there is no reachable majority or no valid
	// lease. Nothing was committed, and a later call may succeed.
	ErrUnavailable = cluster.ErrUnavailable
	// ErrNoCopy reports that every holder has answered, and has a corrupt copy or none.
	ErrNoCopy = cluster.ErrNoCopy
	// ErrFailed reports a session that has ended. Every later call on it fails too. A commit that gets this error may be stored.
	ErrFailed = lease.ErrFailed
	// ErrTakenOver accompanies ErrFailed if another owner has got the database.
	ErrTakenOver = lease.ErrTakenOver
	// ErrHandedOver is ErrTakenOver after Session.HandOver.
	ErrHandedOver = lease.ErrHandedOver
	// ErrUnknownOutcome reports a commit that may be stored. Later calls give ErrUnavailable until SettleCommit succeeds.
	ErrUnknownOutcome = lease.ErrUnknownOutcome
)

// seedCountBeforeMonitors spares the monitors the requests of a starting fleet, and still reaches them in time if no configured node exists any more.
const seedCountBeforeMonitors = 5

// Options configure a Client.
type Options = cluster.Options

// Client is one process's access to one cluster. It is safe for concurrent use.
type Client struct {
	cluster      *cluster.Client
	leases       *lease.Manager
	streams      *logwriter.Streams
	logLoader    *logreader.Loader
	tracker      *activity.Tracker
	access       accessPeriod
	closeNetwork func()
	// isReadOnly is that of the certificate. It only spares Open the wait for a lease that the nodes would refuse.
	isReadOnly bool
}

// NewClient returns a client that uses the network and the clock of options.
func NewClient(options Options) *Client {
	c := &Client{cluster: cluster.NewClient(options)}
	c.logLoader = logreader.NewLoader(c.cluster)
	c.streams = logwriter.NewStreams(c.cluster)
	c.leases = lease.NewManager(c.cluster, c.streams.GetSelector())
	c.tracker = activity.NewTracker(c.cluster)
	return c
}

// GetTracker returns the tracker of the client's databases.
func (c *Client) GetTracker() *activity.Tracker { return c.tracker }

// GetSmallRecordCount returns the number of records that the client's commit streams have sent.
func (c *Client) GetSmallRecordCount() int64 { return c.streams.GetRecordCount() }

// DeprioritizeTransfers is cluster.Client.DeprioritizeTransfers.
func (c *Client) DeprioritizeTransfers() { c.cluster.DeprioritizeTransfers() }

// Close stops renewing leases. Sessions that are still open fail, without releasing their leases.
func (c *Client) Close() {
	c.cluster.CancelBackground()
	c.leases.CloseLeases()
	c.cluster.AwaitBackground()
	if c.closeNetwork != nil {
		c.closeNetwork()
	}
}

// GetNetwork returns the client's connections, for requests outside this package.
func (c *Client) GetNetwork() transport.Network { return c.cluster.Network }

// FetchMap returns the map of the first seed that answers, or a newer one that the client already has.
func (c *Client) FetchMap(ctx context.Context) (*placement.Map, error) {
	return c.cluster.FetchMap(ctx)
}

// Connect returns a client for the configured cluster. It contacts no server yet. logger may be nil.
func Connect(configuration *config.Client, logger *slog.Logger) (*Client, error) {
	return ConnectForCallers(configuration, "", logger, false)
}

// ConnectForCallers is Connect for callers that may be locked to their threads; see transport.Client.ExpectLockedThreads.
// Unless configPath is empty, the client reads the servers' addresses from that file whenever it needs them.
func ConnectForCallers(configuration *config.Client, configPath string, logger *slog.Logger, areThreadsLocked bool) (*Client, error) {
	host, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	network, err := configuration.NewNetwork()
	if err != nil {
		return nil, err
	}
	peer, _ := configuration.LoadPeer() // The servers refuse a certificate without an identity.
	if areThreadsLocked {
		network.ExpectLockedThreads()
	}
	options := Options{
		Network: network, Clock: clock.ReadBootTime, Seeds: listSeeds(configuration), Seed: readKernelRandom(), GenerateToken: readKernelRandom,
		Zone: configuration.Zone, Host: host, ProcessID: os.Getpid(), Logger: logger,
	}
	if configPath != "" {
		options.ReloadSeeds = func() ([]transport.Endpoint, error) { return loadSeeds(configPath) }
	}
	client := NewClient(options)
	network.HandleRevocation(client.handleRevocation)
	client.closeNetwork, client.isReadOnly = network.Close, peer.IsReadOnly
	return client, nil
}

func loadSeeds(configPath string) ([]transport.Endpoint, error) {
	current, err := config.LoadClient(configPath)
	if err != nil {
		return nil, err
	}
	return listSeeds(current), nil
}

func listSeeds(configuration *config.Client) []transport.Endpoint {
	seeds := configuration.ListNodeEndpoints()
	rand.Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
	return slices.Insert(seeds, min(len(seeds), seedCountBeforeMonitors), configuration.ListMonitorEndpoints()...)
}

// readKernelRandom asks the kernel on each call. Forked workers, and the clones
// of a memory snapshot, share the state of every generator in the process.
func readKernelRandom() uint64 {
	var seed [8]byte
	_, _ = cryptorand.Read(seed[:]) // It never returns an error.
	// Unless the hypervisor announces the restore of a snapshot, clones share the kernel's generator until its next reseeding.
	return binary.LittleEndian.Uint64(seed[:]) ^ uint64(time.Now().UnixNano())
}

// FencedCommitError is the ErrUnknownOutcome of a session that has failed.
type FencedCommitError = lease.FencedCommitError
