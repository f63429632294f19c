package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

const (
	// faultWipe restarts a node on an empty data directory.
	faultWipe            = "wipe"
	recoveryPollInterval = time.Second
	copiedSizeCounter    = "repair_pulled_bytes"
)

// localFaults are the values of --fault other than the directory of a cgroup.
var localFaults = []string{faultPause, faultKill, faultRestart, faultWipe}

// faultInjector applies all faults of a run to one node of a local cluster, and measures the recovery from each.
type faultInjector struct {
	cluster *cluster
	build   *build
	runner  *bench.Runner
	// nodeIndex is chosen at the first fault.
	nodeIndex int
	isKilled  bool
	// recoveries has an element for each fault so far. They are complete once observers have ended.
	recoveries []*bench.Recovery
	observers  errgroup.Group
}

func (f *faultInjector) injectFault(ctx context.Context, fault string, previous *bench.Measurement) error {
	if len(f.recoveries) == 0 {
		busiest := slices.MaxFunc(previous.Nodes, func(a, b bench.NodeUsage) int {
			return cmp.Compare(a.Increases[bench.RecordCounter], b.Increases[bench.RecordCounter])
		})
		if f.nodeIndex = busiest.Index; busiest.Increases[bench.RecordCounter] == 0 {
			return fmt.Errorf("--fault needs a node whose counter %s has increased", bench.RecordCounter)
		}
	}
	f.runner.ReportProgress(fmt.Sprintf("fault of node-%d: %s", f.nodeIndex, fault))
	recovery, initial, end := &bench.Recovery{}, f.runner.SampleNodes(ctx), time.Now().Add(previous.Options.Duration)
	f.recoveries = append(f.recoveries, recovery)
	if err := f.applyFault(fault); err != nil {
		return err
	}
	start := time.Now()
	if fault == faultRestart || fault == faultWipe {
		f.isKilled, initial[f.nodeIndex].Counters = false, nil
		f.observers.Go(func() error {
			err := f.build.runClusterCommand(ctx, f.cluster, "up", "--detach")
			recovery.VotingSeconds = time.Since(start).Seconds()
			return err
		})
	}
	f.observers.Go(func() error { return f.observeRecovery(ctx, recovery, initial, start, end) })
	return nil
}

// applyFault leaves the node of a restart or a wipe stopped.
func (f *faultInjector) applyFault(fault string) error {
	if !slices.Contains(localFaults, fault) {
		return f.cluster.moveNodesToCgroup(fault, f.nodeIndex)
	} else if fault == faultPause {
		return f.cluster.signalNodes(syscall.SIGSTOP, f.nodeIndex)
	}
	if !f.isKilled {
		if err := f.cluster.visitNodeProcesses([]int{f.nodeIndex}, killProcess); err != nil {
			return fmt.Errorf("kill node-%d: %w", f.nodeIndex, err)
		}
	}
	if f.isKilled = true; fault != faultWipe {
		return nil
	}
	node, err := config.Load[config.Node](f.cluster.getNodePath(f.nodeIndex, ".json"))
	if err != nil {
		return err
	}
	// Deleting the files would load the disk that the other nodes share.
	return os.Rename(node.DataDirectory, fmt.Sprintf("%s.wiped-%d", node.DataDirectory, len(f.recoveries)))
}

// killProcess returns once the process has exited, also if its parent never reaps it.
func killProcess(processID int) error {
	descriptor, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(descriptor) }()
	if err := unix.PidfdSendSignal(descriptor, unix.SIGKILL, nil, 0); err != nil {
		return err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, -1)
	}
	return err
}

// observeRecovery fills recovery, except VotingSeconds. initial has the counters at start.
func (f *faultInjector) observeRecovery(ctx context.Context, recovery *bench.Recovery, initial []bench.NodeSample, start, end time.Time) error {
	recordSizes := func() {
		recovery.CopiedBytes, recovery.HintBytes, recovery.ReplayedHintBytes = 0, 0, 0
		var copiedSizes []float64
		for index, sample := range f.runner.SampleNodes(ctx) {
			getIncrease := func(name string) float64 { return max(sample.Counters[name]-initial[index].Counters[name], 0) }
			copiedSizes = append(copiedSizes, getIncrease(copiedSizeCounter))
			recovery.CopiedBytes += copiedSizes[index]
			recovery.HintBytes += getIncrease("hint_bytes")
			recovery.ReplayedHintBytes += getIncrease("repair_replayed_bytes")
		}
		if recovery.ThreeCopiesSeconds == 0 {
			recovery.RebuildBytes = copiedSizes
		}
	}
	phaseContext, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for recovery.HealthySeconds == 0 && clock.Sleep(phaseContext, recoveryPollInterval) == nil {
		current := f.build.fetchStatus(phaseContext, f.cluster)
		elapsed := time.Since(start).Seconds()
		if recovery.ThreeCopiesSeconds == 0 && hasThreeCopies(current) {
			recordSizes()
			recovery.ThreeCopiesSeconds = elapsed
		}
		if hasThreeCopies(current) && current.Health == status.Healthy {
			recovery.HealthySeconds = elapsed
		}
	}
	<-phaseContext.Done()
	recordSizes()
	return ctx.Err()
}

// fetchStatus returns a status without an audit if the command prints none.
func (b *build) fetchStatus(ctx context.Context, c *cluster) *status.Cluster {
	// The command fails for a degraded cluster too.
	output, _ := exec.CommandContext(ctx, b.getPath("picket"), "status", "--json", "--config", c.getClientConfigPath()).Output()
	var current status.Cluster
	if json.Unmarshal(output, &current) != nil {
		return &status.Cluster{}
	}
	return &current
}

func hasThreeCopies(current *status.Cluster) bool {
	return current.IsAudited && current.UnderReplicatedShardCount+current.UnderReplicatedLogCount+current.Groups.Unverified == 0
}
