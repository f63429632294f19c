package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
)

// nodeFlags are those of `fleet node`. The defaults are one node's share of the target fleet at its peak.
type nodeFlags struct {
	recordRate, readRate, recordSize, frameLength      uint
	streamCount, readerCount, shardCount, shardSizeMiB uint
	warmup, duration                                   time.Duration
}

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node",
		Short: "Offer one node synthetic records, checkpoints and reads, without SQLite, and verify every block that it returns",
		Args:  cobra.NoArgs,
	}
	var f nodeFlags
	flags := command.Flags()
	programs, memory := addBuildFlag(flags), addNodeMemoryFlags(flags)
	flags.UintVar(&f.recordRate, "records", 400_000, "offered records/s; each also causes two deltas in a checkpoint")
	flags.UintVar(&f.readRate, "reads", 270_000, "offered reads/s of one random block")
	flags.UintVar(&f.recordSize, "record-size", 500, "`bytes` of a record's payload")
	flags.UintVar(&f.frameLength, "frame-length", 24, "records in a frame")
	flags.UintVar(&f.streamCount, "streams", 8, "connections that send records")
	flags.UintVar(&f.readerCount, "readers", 300, "connections that read")
	flags.UintVar(&f.shardCount, "shards", 32, "shards that get the checkpoints and the reads")
	flags.UintVar(&f.shardSizeMiB, "shard-size-mib", 128, "size of each shard")
	flags.DurationVar(&f.warmup, "warmup", 20*time.Second, "unmeasured load before the measurement")
	flags.DurationVar(&f.duration, "duration", 10*time.Second, "length of the measurement")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if min(f.frameLength, f.streamCount, f.readerCount, f.shardCount, f.shardSizeMiB) == 0 {
			return errors.New("one of --frame-length, --streams, --readers, --shards and --shard-size-mib is 0, expected at least 1")
		}
		if f.frameLength > databasesPerStream {
			return fmt.Errorf("--frame-length is %d, expected at most %d", f.frameLength, databasesPerStream)
		}
		ctx := command.Context()
		return programs.runWithLocalCluster(ctx, []string{"--nodes", "3", "--shards", "1"}, func(c *cluster) error {
			return memory.runWithLimits(ctx, programs, c, func() error { return measureNode(ctx, c, f, command.OutOrStdout()) })
		})
	}
	return command
}

// nodeLoadSample has the totals of a nodeLoad and of its node at one time.
type nodeLoadSample struct {
	time                       time.Time
	counters                   bench.Counters
	frames, reads, checkpoints latency.Distribution
}

func measureNode(ctx context.Context, c *cluster, f nodeFlags, output io.Writer) error {
	sampleNodes, err := c.newNodeSampler([]int{0})
	// The other nodes would copy the shards that the load writes only to the first.
	if err := errors.Join(err, c.signalNodes(syscall.SIGKILL, 1, 2)); err != nil {
		return err
	}
	load := &nodeLoad{nodeFlags: f}
	load.ctx, load.cancel = context.WithCancelCause(ctx)
	defer load.stopLoad()
	if err := load.startLoad(c.getClientConfigPath()); err != nil {
		return err
	}
	var samples []nodeLoadSample
	for _, interval := range []time.Duration{f.warmup, f.duration} {
		if err := clock.Sleep(load.ctx, interval); err != nil {
			return err
		}
		samples = append(samples, nodeLoadSample{
			counters: sampleNodes(ctx)[0].Counters, time: time.Now(),
			frames: load.frames.GetDistribution(), reads: load.reads.GetDistribution(), checkpoints: load.checkpoints.GetDistribution(),
		})
	}
	return printNodeReport(output, f, &samples[0], &samples[1])
}

func printNodeReport(output io.Writer, f nodeFlags, first, last *nodeLoadSample) error {
	if first.counters == nil || last.counters == nil {
		return fmt.Errorf("the node has not returned its metrics within %v", metricsTimeout)
	}
	seconds := last.time.Sub(first.time).Seconds()
	formatRequests := func(earlier, later *latency.Distribution, unitCount uint) string {
		later.RemoveSamples(earlier)
		return fmt.Sprintf("%.0f/s, p50 %.2f ms, p99 %.2f ms", float64(later.CountSamples())*float64(unitCount)/seconds,
			later.EstimateQuantile(0.5).Seconds()*1e3, later.EstimateQuantile(0.99).Seconds()*1e3)
	}
	getRate := func(name string) float64 { return (last.counters[name] - first.counters[name]) / seconds }
	_, err := fmt.Fprintf(output, "Records       %s\nReads         %s\nCheckpoints   %s\nNode          %.2f cores; its commit log: %.0f flushes/s, %.0f MB/s\n",
		formatRequests(&first.frames, &last.frames, f.frameLength), formatRequests(&first.reads, &last.reads, 1), formatRequests(&first.checkpoints, &last.checkpoints, 1),
		getRate("cpu_nanoseconds")/1e9, getRate("commit_log_flushes"), getRate("commit_log_written_bytes")/1e6)
	return err
}
