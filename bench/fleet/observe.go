package main

import (
	"context"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

// observation is the cluster's state at Time, and its work since the previous observation.
type observation struct {
	Time            time.Time
	Period          time.Duration
	Health          status.Health
	MapVersion      uint64
	Groups          status.GroupSummary
	StaleShardCount uint64
	// NodeCount is the number of nodes that answered both times without a restart. Increases sums their counters.
	NodeCount int
	Increases map[string]int64
}

func newObserveCommand() *cobra.Command {
	var configPath, outputDirectory string
	var duration, interval time.Duration
	command := &cobra.Command{
		Use:   "observe --config admin.json --output DIR --duration DURATION",
		Short: "Record the cluster's health and the storage nodes' counters",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			observations, err := observeCluster(ctx, configPath, interval)
			if err != nil {
				return err
			}
			return saveRecord(filepath.Join(outputDirectory, "cluster"+observerRecordSuffix), observations)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "`path` of admin.json (default $PICKET_CONFIG)")
	flags.StringVar(&outputDirectory, "output", ".", "`directory` for the record")
	flags.DurationVar(&duration, "duration", time.Minute, "how long to observe")
	flags.DurationVar(&interval, "interval", 2*time.Second, "time between two observations")
	return command
}

// observeCluster returns when ctx ends.
func observeCluster(ctx context.Context, configPath string, interval time.Duration) ([]observation, error) {
	admin, err := config.LoadClient(configPath)
	if err != nil {
		return nil, err
	}
	network, err := admin.NewNetwork()
	if err != nil {
		return nil, err
	}
	defer network.Close()
	var observations []observation
	var previous *status.Cluster
	var previousTime time.Time
	for sleepUntil(ctx, previousTime.Add(interval)) == nil {
		now := time.Now()
		cluster, err := status.Collect(ctx, network, admin)
		if ctx.Err() != nil {
			break
		} else if err != nil {
			return nil, err
		}
		if previous != nil {
			observations = append(observations, compareClusters(previous, cluster, now, now.Sub(previousTime)))
		}
		previous, previousTime = cluster, now
	}
	return observations, nil
}

func compareClusters(previous, current *status.Cluster, now time.Time, period time.Duration) observation {
	result := observation{
		Time: now, Period: period, Health: current.Health, MapVersion: current.MapVersion,
		Groups: current.Groups, StaleShardCount: current.StaleShardCount, Increases: map[string]int64{},
	}
	for _, node := range current.Nodes {
		initial := previous.GetNode(node.ID)
		if initial == nil || !initial.IsReachable || !node.IsReachable || node.Uptime < initial.Uptime {
			continue
		}
		result.NodeCount++
		for name, value := range node.Counters {
			result.Increases[name] += int64(value - initial.Counters[name])
		}
	}
	return result
}
