package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// The first connection of a pool fills and verifies the database, and changes its journal mode. The others, its peers, are closed
// meanwhile: SQLite leaves WAL mode only with one connection, and an open connection would keep the cache for the verification.
const (
	maxConnectionCount = 1000
	// poolBusyTimeout is long, so that a starved connection raises the latency instead of invalidating the run.
	poolBusyTimeout = time.Hour
)

func (o *Options) hasPools() bool { return o.ConnectionCount > 1 }

// configurePool sets the journal mode of a phase, and opens the peers.
func (d *Database) configurePool() error {
	if err := errors.Join(d.closePeers(), d.setJournalMode()); err != nil {
		return err
	}
	if d.options.WarmsCache {
		if _, err := d.connection.ExecContext(context.Background(), warmCacheScript); err != nil {
			return err
		}
	}
	for range d.options.ConnectionCount - 1 {
		peer := &Database{
			name: d.name, driverName: d.driverName, dataSourceName: d.dataSourceName,
			options: d.options, keys: d.keys, random: d.deriveRandom(), accountHashes: d.accountHashes,
		}
		d.peers = append(d.peers, peer)
		if err := peer.Attach(); err != nil {
			return err
		}
	}
	return nil
}

func (d *Database) deriveRandom() *rand.Rand {
	return rand.New(rand.NewPCG(d.random.Uint64(), d.random.Uint64()))
}

// closePeers also adds their changes to the expected content.
func (d *Database) closePeers() (err error) {
	for _, peer := range d.peers {
		d.attempted.addChanges(peer.attempted)
		d.acknowledged.addChanges(peer.acknowledged)
		err = errors.Join(err, peer.Close())
	}
	d.peers = nil
	return err
}

// runPool calls run for all connections at once. takeArrival returns the start, in seconds, of the first transaction that none has taken.
func (d *Database) runPool(ctx context.Context, arrivals schedule, run func(ctx context.Context, connection *Database, takeArrival func() float64) error) error {
	if len(d.peers) == 0 {
		return run(ctx, d, func() float64 { return arrivals.drawStartSeconds(d.random) })
	}
	var mutex sync.Mutex
	random := d.deriveRandom()
	takeArrival := func() float64 {
		mutex.Lock()
		defer mutex.Unlock()
		return arrivals.drawStartSeconds(random)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, connection := range append([]*Database{d}, d.peers...) {
		group.Go(func() error { return run(ctx, connection, takeArrival) })
	}
	return group.Wait()
}

// hostPool has the threads of one database in a Host.
type hostPool []*HostDatabase

func (h *Host) listPools() (pools []hostPool) {
	for _, connection := range h.ListDatabases() {
		if connection.connectionIndex == 0 {
			pools = append(pools, nil)
		}
		pools[len(pools)-1] = append(pools[len(pools)-1], connection)
	}
	return pools
}

func (h *Host) runPeerTasks(ctx context.Context, task Task) error {
	for _, connection := range h.ListDatabases() {
		if connection.connectionIndex > 0 {
			connection.QueueTask(task)
		}
	}
	return h.WaitForTasks(ctx)
}

// QueueCacheWarming fills the disk cache through the first connection to each database.
func (h *Host) QueueCacheWarming() {
	for _, pool := range h.listPools() {
		pool[0].QueueTask(TaskExecute, warmCacheScript)
	}
}

// QueueScans queues TaskScan for the first connection to each database.
func (h *Host) QueueScans() {
	for _, pool := range h.listPools() {
		pool[0].QueueTask(TaskScan)
	}
}

// ReadPoolLedger is ReadLedger for a result of AddDatabase, with the changes and errors of its peers.
func (d *HostDatabase) ReadPoolLedger() Ledger {
	pools := d.host.listPools()
	return pools[slices.IndexFunc(pools, func(pool hostPool) bool { return pool[0] == d })].mergeLedgers()
}

func (p hostPool) mergeLedgers() Ledger {
	merged := p[0].ReadLedger()
	for _, peer := range p[1:] {
		merged.addPeer(peer.ReadLedger())
	}
	return merged
}
