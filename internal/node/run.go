package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"sync/atomic"

	"github.com/pumice-fleetworks/picket/internal/node/diskhistory"
	"github.com/pumice-fleetworks/picket/internal/node/repair"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/heapgoal"
	"github.com/pumice-fleetworks/picket/internal/platform/release"
	"github.com/pumice-fleetworks/picket/internal/platform/sysmemory"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// heapGoal is the size up to which a small heap grows between collections.
const heapGoal = 256 << 20

// Run serves the configured node on a real disk and network, until ctx ends or the node fails.
// It follows the list of monitors in configPath, the file from which configuration was loaded. running has the node while that runs.
func Run(ctx context.Context, configuration *config.Node, configPath string, running *atomic.Pointer[Node], logger *slog.Logger) error {
	heapgoal.RequestHugePages(heapGoal)
	machineGeneration, err := mapMachineGeneration(vmClockPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("this node cannot notice that its machine resumes from a snapshot", "error", err)
	}
	for {
		err := runProcess(ctx, configuration, configPath, machineGeneration, running, logger)
		if !errors.Is(err, ErrHistoryChanged) && !errors.Is(err, ErrTrialFinished) {
			return err
		}
		logger.Warn("starting again", "reason", err)
	}
}

// runProcess is Run for one boot ID.
func runProcess(
	ctx context.Context, configuration *config.Node, configPath string, machineGeneration *atomic.Uint64, running *atomic.Pointer[Node], logger *slog.Logger,
) (err error) {
	tlsConfig, err := configuration.LoadTLS()
	if err != nil {
		return err
	}
	clusterID, err := configuration.LoadClusterID()
	if err != nil {
		return err
	}
	directory, err := disk.OpenDirectory(configuration.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	revocations, err := configuration.LoadServerRevocations(configuration.DataDirectory, logger)
	if err != nil {
		return err
	}
	if err := disk.CheckIOUring(); err != nil {
		logger.Info("io_uring is unavailable, so each read from the disk takes a thread", "error", err)
	}
	network := transport.NewClient(tlsConfig, transport.ClientOptions{Revocations: revocations})
	defer network.Close()

	// The unfolded deltas are most of the heap, and by default the collector would double their cost.
	// A small heap would be collected every second, and each collection delays commits.
	heapgoal.FollowFixedGoal(heapGoal)
	failures := make(chan error, 1)
	var server atomic.Pointer[transport.Server]
	options := Options{
		ID: configuration.ID, ClusterID: clusterID, Address: configuration.Address, Rack: configuration.Rack,
		Zone: configuration.Zone, Weight: configuration.Weight,
		HostLabel: configuration.HostLabel, MachineID: readMachineID(logger), MachineGeneration: machineGeneration, Version: release.GetVersion(),
		FileSystem: directory, Network: network, Clock: clock.ReadBootTime, Seed: rand.Uint64(), Logger: logger,
		ExpectedDiskSize: uint64(max(configuration.DiskSizeGiB, 0) * (1 << 30)), MemorySize: sysmemory.ReadStatus().TotalSize,
		ShardOptions: shardstore.Options{
			MemoryBudget: int64(configuration.WriteBufferMiB * (1 << 20)), ReadCacheSize: int64(configuration.ReadCacheMiB * (1 << 20)),
			FoldConcurrency: runtime.GOMAXPROCS(0) / 2,
		},
		RepairOptions: repair.Options{
			CoreCount: runtime.GOMAXPROCS(0), RepairRate: configuration.RepairMiBPerSecond << 20,
			GuaranteedRate: configuration.GuaranteedRepairMiBPerSecond << 20, ScrubRate: configuration.ScrubMiBPerSecond << 20,
		},
		Monitors:           configuration.ListMonitorEndpoints(),
		EncodeRevocations:  revocations.EncodeForPrefix,
		GetProcessCounters: func() []wire.Counter { return getProcessCounters(server.Load()) },
		OnFatalError:       func(err error) { channels.TrySend(failures, err) },
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options.MonitorChanges = watchMonitors(ctx, configPath, options.Monitors, logger, func(current *config.Node) {
		// The shard store exists from the first map on.
		if n := running.Load(); n != nil && n.clusterMap.Load() != nil {
			n.shards.SetReadCacheSize(int64(current.ReadCacheMiB * (1 << 20)))
		}
	})
	memory, unmapMemory, err := diskhistory.OpenWatermarkMemory(configuration.DataDirectory, clusterID, options.ID)
	if err != nil {
		logger.Warn("no watermark in memory: after a crash, this node cannot prove that its disk is complete", "error", err)
	} else {
		options.WatermarkMemory = memory
		defer func() { err = errors.Join(err, unmapMemory()) }()
	}
	n, err := Start(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.Close()) }()
	running.Store(n)
	defer running.Store(nil)
	// Listening only now makes clients fail over at once while the log is replayed.
	listener, err := net.Listen("tcp", configuration.ListenAddress)
	if err != nil {
		return err
	}
	server.Store(transport.NewServer(tlsConfig, n, logger))
	defer server.Load().Close()
	server.Load().EnforceRevocations(revocations)
	go func() { options.OnFatalError(server.Load().Serve(listener)) }()
	logger.Info("storage node started", "node", configuration.ID.GetName(), "address", configuration.Address)
	select {
	case <-ctx.Done():
		return nil
	case err := <-failures:
		return err
	}
}

func getProcessCounters(server *transport.Server) []wire.Counter {
	var counters []wire.Counter
	if server != nil {
		counters = server.GetCounters()
	}
	return append(counters, wire.Counter{Name: "cpu_nanoseconds", Value: uint64(clock.ReadCPUTime())})
}
