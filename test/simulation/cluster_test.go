package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
	"github.com/pumice-fleetworks/picket/test/simulation/seeded"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

const (
	// maxNodeCount bounds the nodes of a random cluster, including those that are added later.
	maxNodeCount = 8
	auditorName  = "auditor"
	// maxMessageAge bounds the time that a message stays in the network.
	maxMessageAge = 2 * transport.CallTimeout
	// recoveryTimeout bounds each step of the recovery once faults have stopped.
	recoveryTimeout = 2 * time.Minute
)

// settings are the parameters of a cluster.
type settings struct {
	// ScrubPause is that of repair.Options, or 0 for the simulation's default.
	ScrubPause time.Duration
	// HasReaders gives each client of the random workload a reader of each database.
	HasReaders           bool
	NodeCount, RackCount int
	Layout               placement.Layout
	Lease                time.Duration
	Timeouts             monitor.Timeouts
	SegmentSize          int64
	// ShardMemoryBudget and FoldMode are those of shardstore.Options.
	ShardMemoryBudget   int64
	FoldMode            shardstore.FoldMode
	SectorSize          int
	DiskLatency         time.Duration
	NetworkDelay        time.Duration
	AntiEntropyInterval time.Duration
	RepairInterval      time.Duration
	// RepairRate and MinRebuildSize are those of repair.Options.
	RepairRate     int
	MinRebuildSize uint64
	// DiskAuditPeriod is the number of commits for each one whose copies are read from the disks.
	DiskAuditPeriod uint64
	// HasClockFaults waives the checks that depend on accurate lease clocks.
	HasClockFaults bool
	// ZoneCount is the number of zones of the nodes, or 0 for a cluster without zones.
	ZoneCount int
	// Zones and Racks, unless they are empty, have a letter for each node, which names its domain.
	Zones, Racks string
	// HasRelabeling adds the faults of listLabelFaults.
	HasRelabeling bool
	// HasBadSectors adds the fault of addBadLogSector.
	HasBadSectors bool
	// HasPurges adds databases that are often deleted, and then stay unused for about as long as their purge takes.
	HasPurges bool
	// HasDiskCaches gives each client a disk cache on a faulty disk.
	HasDiskCaches bool
	// HasIncidents replaces the checks that assume one history with those of lossModel.
	HasIncidents bool
	// HasCommands allows moves, evictions and suspensions. With HasOldClients, the applications behave like those of release 0.3.1.
	HasCommands, HasOldClients bool
}

// cluster is the processes of one simulation and the model of its databases.
type cluster struct {
	// defersVerification makes the nodes start like ones with far more data than a start verifies.
	defersVerification atomic.Bool
	t                  *testing.T
	// ctx ends at the first failure.
	ctx    context.Context
	cancel context.CancelFunc
	settings
	logger         *slog.Logger
	spillDirectory string
	// clientOptions holds the policies of the clients that start from now on.
	clientOptions quorum.Options
	network       *simnet.Network
	observer      *observer
	// losses is nil without settings.HasIncidents.
	losses *lossModel
	// No network fault affects the auditors.
	admin, auditor, inventoryAuditor *simnet.Process
	monitors                         *monitorSet
	// nodes is indexed by ID-1. Those beyond settings.NodeCount are stopped until they are added.
	nodes []*nodeHost
	// processes counts the goroutines that shut a process down when it ends.
	processes   sync.WaitGroup
	lastInstant atomic.Uint64
	commitCount atomic.Uint64
	// hasDetachedProcess says that a node may have had two processes at a time.
	hasDetachedProcess atomic.Bool
	// hasOneHistory says that the run never restores the monitors.
	hasOneHistory atomic.Bool

	mutex     sync.Mutex
	databases []*database
	counts    map[string]uint64
	positions map[string][]recordedPosition

	cacheDisks cacheDisks
}

// runCluster starts a healthy cluster in a bubble and calls run. It then checks
// the history of every database, and that every goroutine of the product ends.
func runCluster(t *testing.T, seed uint64, createSettings func(generator) settings, run func(*cluster, generator)) {
	spillDirectory := t.TempDir()
	seeded.RunBubble(t, seed, func(t *testing.T, source *rand.Rand) {
		random := generator{source}
		c := &cluster{
			t: t, settings: createSettings(random), logger: newLogger("simulation"), spillDirectory: spillDirectory,
			network: simnet.New(random.Uint64()), counts: map[string]uint64{},
		}
		c.ctx, c.cancel = context.WithCancel(t.Context())
		defer c.shutDown()
		c.startServers(random)
		if run(c, random); c.HasIncidents {
			return
		}
		for _, model := range c.databases {
			c.checkSuccess("history of "+model.name, history.Check(model.opens, !c.HasClockFaults))
			c.checkSuccess("reads of "+model.name, history.CheckReads(model.opens, model.readStates))
			c.checkSuccess("commands on "+model.name, history.CheckCommands(model.commands, model.opens, model.accesses, !c.HasClockFaults))
		}
	})
}

func (c *cluster) startServers(random generator) {
	c.logger.Info("start", "settings", fmt.Sprintf("%+v", c.settings))
	c.network.SetConditions(simnet.Conditions{MaxDelay: c.NetworkDelay})
	c.network.AddFilter(printMessage)
	c.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if message.Client == auditorName {
			return simnet.Expedite
		}
		return simnet.Deliver
	})
	c.observer = newObserver(c)
	if c.HasIncidents {
		c.losses = newLossModel(c)
		c.network.AddFilter(c.losses.observeMessage)
	} else {
		c.network.AddFilter(c.observer.observeMessage)
	}
	if c.HasCommands {
		c.network.AddFilter(c.filterEvictionNotices)
	}
	c.admin = c.network.StartProcess("admin", transport.Peer{Role: transport.RoleAdmin})
	c.auditor = c.network.StartProcess(auditorName, transport.Peer{Role: transport.RoleAdmin})
	c.inventoryAuditor = c.network.StartProcess(auditorName, transport.Peer{Role: transport.RoleMonitor})

	var rows []placement.Node
	for index := range max(maxNodeCount, c.NodeCount) {
		host := newNodeHost(c, placement.NodeID(index+1), random.forkGenerator())
		if c.ZoneCount > 0 {
			host.zone = fmt.Sprint("zone-", int(host.id)%c.ZoneCount)
		}
		if index < len(c.Zones) {
			host.zone = "zone-" + c.Zones[index:index+1]
		}
		if index < len(c.Racks) {
			host.rack = "rack-" + c.Racks[index:index+1]
		}
		c.nodes, rows = append(c.nodes, host), append(rows, placement.Node{Address: host.name, Zone: host.zone, Rack: host.rack})
	}
	initialMap, err := placement.CreateMap(c.Layout, c.Lease, rows[:c.NodeCount])
	c.requireSuccess("create the map", err)
	c.monitors = startMonitors(c, initialMap, random.forkGenerator())
	for _, host := range c.nodes[:c.NodeCount] {
		host.startProcess()
	}
	c.requireSuccess("start the cluster", c.waitUntil(c.checkHealth))
}

func (c *cluster) shutDown() {
	c.cancel()
	c.processes.Wait()
	time.Sleep(maxMessageAge + transport.CallTimeout)
}

// reportFailure fails the test and ends the simulation. Only the first failure is reported.
func (c *cluster) reportFailure(format string, arguments ...any) {
	if c.ctx.Err() == nil {
		c.cancel()
		c.t.Errorf("at %s: %s", formatTime(time.Now()), fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) checkSuccess(operation string, err error) {
	if err != nil {
		c.reportFailure("%s: %v", operation, err)
	}
}

// requireSuccess is checkSuccess for the test's goroutine, which it ends after any failure.
func (c *cluster) requireSuccess(operation string, err error) {
	if c.checkSuccess(operation, err); c.ctx.Err() != nil {
		c.t.FailNow()
	}
}

// waitUntil polls check until it succeeds. It returns the last error after recoveryTimeout.
func (c *cluster) waitUntil(check func() error) error {
	deadline := time.Now().Add(recoveryTimeout)
	for delay := 20 * time.Millisecond; ; delay = min(2*delay, time.Second) {
		err := check()
		if err == nil || time.Now().After(deadline) || clock.Sleep(c.ctx, delay) != nil {
			return err
		}
	}
}

func (c *cluster) takeInstant() history.Instant { return history.Instant(c.lastInstant.Add(1)) }

// addCount adds to a statistic of the run.
func (c *cluster) addCount(name string, value uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts[name] += value
}

func (c *cluster) getNode(id placement.NodeID) *nodeHost { return c.nodes[id-1] }

func (c *cluster) findNode(name string) *nodeHost {
	return c.nodes[slices.IndexFunc(c.nodes, func(host *nodeHost) bool { return host.name == name })]
}

// callNode sends the auditor's request to a node.
func callNode[T wire.Message](c *cluster, id placement.NodeID, request wire.Message) (T, error) {
	body, err := transport.Fetch[T](c.ctx, c.auditor, c.getNode(id).getEndpoint(), transport.ClassBulk, request)
	if err != nil {
		err = fmt.Errorf("%T to node %d: %w", request, id, err)
	}
	return body, err
}

// process is what nodes, monitors and clients have in common.
type process struct {
	*simnet.Process
	// ctx ends when the process does.
	ctx    context.Context
	cancel context.CancelFunc
	clock  *skewedClock
}

// startProcess calls run in a new goroutine. run must return after process.ctx ends.
func (c *cluster) startProcess(host string, peer transport.Peer, random generator, run func(*process)) *process {
	started := &process{Process: c.network.StartProcess(host, peer), clock: newSkewedClock(random.drawDuration(1000*time.Hour, 30))}
	started.ctx, started.cancel = context.WithCancel(c.ctx)
	context.AfterFunc(started.ctx, started.Crash)
	c.processes.Go(func() { run(started) })
	return started
}

func (p *process) killProcess() {
	p.Crash()
	p.cancel()
}
