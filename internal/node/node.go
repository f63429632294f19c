// Package node is the storage node: it checks every request against the
// cluster map, the epoch and the lease, and passes it to the stores.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/node/admission"
	"github.com/pumice-fleetworks/picket/internal/node/clientreports"
	"github.com/pumice-fleetworks/picket/internal/node/diskhistory"
	"github.com/pumice-fleetworks/picket/internal/node/hintstore"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// Options configure a Node.
type Options struct {
	ID placement.NodeID
	// ClusterID is stored with ID on the disk, so that no other node uses that disk.
	ClusterID  string
	Version    string
	Address    string
	Zone       string
	Weight     uint32
	Rack       string
	HostLabel  string
	MachineID  uint64
	FileSystem disk.FileSystem
	Network    transport.Network
	Clock      clock.Clock
	Monitors   []transport.Endpoint
	// MonitorChanges has a buffer, and delivers each later value of Monitors. It may be nil.
	MonitorChanges <-chan []transport.Endpoint
	// EncodeRevocations is security.RevocationList.EncodeForPrefix. It may be nil.
	EncodeRevocations func(namePrefix string) []byte
	// WatermarkMemory is that of diskhistory.Options.
	WatermarkMemory *diskhistory.WatermarkMemory
	// MachineGeneration changes when the machine is loaded from a snapshot of its memory. It may be nil.
	MachineGeneration *atomic.Uint64
	// Seed determines the boot ID. It must differ between processes, restarts included.
	Seed uint64
	// SegmentSize is the size of a log file in bytes. 0 selects the default.
	SegmentSize int64
	// AntiEntropyInterval is the time between two repairs of a group's ownerless logs. 0 selects the default.
	AntiEntropyInterval time.Duration
	// ErasureInterval is wal.Options.ErasureInterval for all logs.
	ErasureInterval time.Duration
	// ExpectedDiskSize, unless it is 0, replaces the registered size in bytes with which an empty disk is compared.
	ExpectedDiskSize uint64
	// MemorySize is that of the machine or the cgroup in bytes, or 0 if it is unknown.
	MemorySize int64
	// ShardOptions and RepairOptions hold sizes and rates. The node sets their other fields.
	ShardOptions  shardstore.Options
	RepairOptions repair.Options
	Logger        *slog.Logger
	// GetProcessCounters, if set, adds counters to the node's reports.
	GetProcessCounters func() []wire.Counter
	// OnFatalError is called when the node must stop, as after a failed flush. It must not block.
	OnFatalError func(error)
}

// Node is a running storage node. It implements transport.Handler.
type Node struct {
	options   Options
	bootID    uint64
	startTime time.Time
	// machineGeneration is the value of options.MachineGeneration at the start.
	machineGeneration uint64
	// isFirstProcess says that no earlier process of the node has voted.
	isFirstProcess atomic.Bool
	locks          *logstore.Store
	disk           *diskhistory.Disk
	counters       counters
	recordRate     rateMeter
	recovery       recoveryAttempt
	shardWrites    shardWrites
	// isTrial says that locks is a scratch store; see bad_sector.go.
	isTrial bool
	// monitors is the latest value of options.Monitors.
	monitors atomic.Pointer[[]transport.Endpoint]
	// stalls is options.FileSystem.
	stalls *disk.StallDetector
	// isCommitBatchOpen says that the commit poller is about to flush all entries that have been appended.
	isCommitBatchOpen atomic.Bool
	// isDiskSlow is set during awaitFastWrite.
	isDiskSlow atomic.Bool

	// requestLatencies is indexed by wire.Operation.
	requestLatencies [wire.OperationFlush]latency.Histogram
	clientReports    clientreports.Table
	backupServices   clientreports.BackupServices
	admission        admission.Queue
	speculation      admission.SpeculationBudget

	// clusterMap is nil until the first heartbeat is answered. shards, hints, repairer and groups are set before it.
	clusterMap atomic.Pointer[placement.Map]
	copyRules  placement.CopyRuleCache
	shards     *shardstore.Store
	hints      *hintstore.Store
	repairer   *repair.Repairer
	groups     []group

	// memberships caches the result of listMemberships.
	memberships atomic.Pointer[memberships]

	// mapBackup is the map that the disk held at the start, or nil.
	mapBackup        *placement.Map
	mapBackupRequest chan struct{}

	// isInitialized is wire.NodeReport.IsInitialized.
	isInitialized atomic.Bool
	// registrationTime is set with isRegistered.
	registrationTime atomic.Pointer[time.Time]
	// isRegistered is set once clusterMap is at or above the version that registered bootID.
	isRegistered     atomic.Bool
	isFetchingMap    atomic.Bool
	heartbeatRequest chan struct{}
	mapChanged       chan struct{}
	// These limit the number of databases that are copied at a time.
	copySlots, emptyCopySlots, urgentCopySlots chan struct{}
	// sourceSlots and downSourceSlots limit the number of groups whose sources are asked at a time.
	sourceSlots, downSourceSlots chan struct{}
	// takeoverSlots limits the calls of finishTakeover, and takeoverCount gives each its own token.
	takeoverSlots *semaphore.Weighted
	watches       leaseWatches
	takeoverCount atomic.Uint64
	// warningLimiter limits the warnings about failed catch-ups.
	warningLimiter *rate.Limiter

	ctx    context.Context
	cancel context.CancelFunc
	// mutex orders the start of tasks with Close, and the updates of clusterMap.
	mutex sync.RWMutex
	tasks sync.WaitGroup
}

// Start opens the node's disk and starts its heartbeats. The node votes in a group once it has caught up in it.
func Start(options Options) (*Node, error) {
	if len(options.Monitors) == 0 {
		return nil, errors.New("no monitor is configured")
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	stalls := &disk.StallDetector{FileSystem: options.FileSystem}
	options.FileSystem = stalls
	bootID := rand.New(rand.NewPCG(options.Seed, uint64(options.ID))).Uint64() | 1
	heartbeatRequest := make(chan struct{}, 1)
	dataDisk, err := diskhistory.Open(options.FileSystem, diskhistory.Options{
		ClusterID: options.ClusterID, NodeID: options.ID, BootID: bootID, WatermarkMemory: options.WatermarkMemory,
		Logger: options.Logger, OnOldDisk: func() { channels.Notify(heartbeatRequest) },
	})
	if err != nil {
		return nil, err
	}
	options.Network = transport.BindHistory(options.Network, dataDisk)
	locks, isTrial, err := openLocks(&options, dataDisk.BeginWrite)
	if err != nil {
		return nil, fmt.Errorf("open the lock store: %w", err)
	}
	n := &Node{
		options: options, locks: locks, isTrial: isTrial, disk: dataDisk, stalls: stalls, startTime: time.Now(),
		bootID:           bootID,
		mapBackupRequest: make(chan struct{}, 1),
		heartbeatRequest: heartbeatRequest,
		mapChanged:       make(chan struct{}, 1),
		copySlots:        make(chan struct{}, copyConcurrency),
		emptyCopySlots:   make(chan struct{}, emptyCopyConcurrency),
		urgentCopySlots:  make(chan struct{}, urgentCopyConcurrency),
		sourceSlots:      make(chan struct{}, sourceConcurrency),
		downSourceSlots:  make(chan struct{}, sourceConcurrency),
		takeoverSlots:    semaphore.NewWeighted(takeoverConcurrency),
		warningLimiter:   rate.NewLimiter(rate.Every(nodeWarningInterval), 1),
	}
	if options.MachineGeneration != nil {
		n.machineGeneration = options.MachineGeneration.Load()
	}
	n.monitors.Store(&options.Monitors)
	dataDisk.SetLockStore(locks)
	if n.mapBackup, err = readMapBackup(options.FileSystem, dataDisk.Tracker); err != nil {
		options.Logger.Warn("ignoring the backup of the cluster map", "error", err)
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.admission.MaxWait, n.admission.StartGoroutine = servertiming.MaxAdmissionWait, n.startTask
	n.startTask(n.runHeartbeats)
	n.startTask(n.runMaintenance)
	n.startTask(func() { dataDisk.RunStores(n.ctx, options.Logger) })
	n.startTask(n.runMapBackups)
	n.startTask(func() { dataDisk.RunWitnessSaves(n.ctx) })
	return n, nil
}

// openShards completes the start, once the layout is known.
func (n *Node) openShards(layout placement.Layout) (err error) {
	shardOptions := n.options.ShardOptions
	shardOptions.Layout, shardOptions.SegmentSize, shardOptions.ErasureInterval = layout, n.options.SegmentSize, n.options.ErasureInterval
	shardOptions.Logger, shardOptions.OnFatalError = n.options.Logger, n.options.OnFatalError
	shardOptions.GetCommitLogSize, shardOptions.RecordFileSystem = n.locks.GetLiveSize, n.options.FileSystem
	if n.shards, err = shardstore.New(n.disk.GuardWrites(), shardDirectory, shardOptions); err != nil {
		return fmt.Errorf("open the shard store: %w", err)
	}
	n.hints = hintstore.New(n.disk.GuardWrites(), layout)
	n.repairer = n.createRepairer(layout)
	n.groups = make([]group, layout.GroupCount)
	return nil
}

// Close waits for running requests, and closes the stores.
func (n *Node) Close() error {
	n.mutex.Lock()
	n.cancel()
	n.mutex.Unlock()
	n.tasks.Wait()
	err := n.locks.Close()
	if n.hasResumed() {
		n.disk.DiscardWatermark()
	} else if err == nil {
		n.disk.SaveWatermark()
	}
	if n.shards != nil {
		err = errors.Join(err, n.shards.Close(), n.hints.Close())
	}
	return err
}

// startTask runs task on a goroutine that Close waits for. It returns false if the node is closed.
func (n *Node) startTask(task func()) bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.tasks.Go(task)
	return true
}
