package main

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/node"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/platform/metrics"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func newNodeCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run a storage node in the foreground, or take one out of service",
		Example: `  picket node --config /etc/picket/node-0.json
  picket node drain 4 --config admin.json`,
		Args: cobra.MatchAll(cobra.NoArgs, requireValue("--config", &flags.configPath)),
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.LoadNode(flags.configPath)
			if err != nil {
				return err
			}
			return runNode(command.Context(), settings, flags.configPath, newLogger(command))
		},
	}
	command.AddCommand(newNodeDrainCommand(flags), newNodeAbandonCommand(flags), newNodeAcceptCommand(flags), newDisableZonesCommand(flags))
	return command
}

func runNode(ctx context.Context, settings *config.Node, configPath string, logger *slog.Logger) error {
	if err := settings.CheckCertificate(); err != nil {
		return err
	}
	tlsConfig, err := settings.LoadTLS()
	if err != nil {
		return err
	}
	network := transport.NewClient(tlsConfig, transport.ClientOptions{})
	defer network.Close()
	// The report comes over the network, so that the health check covers the listener and the certificate.
	endpoint := transport.Endpoint{Address: settings.ListenAddress, ServerName: transport.GetNodeName(settings.ID)}
	collectMetrics := func(ctx context.Context) ([]metrics.Sample, error) {
		request := &wire.GetNodeReport{IncludesGroups: true, Activity: wire.ActivityQuery{IncludesLatencies: true}}
		report, err := transport.Fetch[*wire.NodeReport](ctx, network, endpoint, transport.ClassControl, request)
		if err != nil {
			return nil, err
		}
		return metrics.ListNodeSamples(report)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return metrics.Serve(ctx, metrics.Options{Address: settings.MetricsAddress, Subsystem: "node", Source: collectMetrics, TLSConfig: tlsConfig})
	})
	var running atomic.Pointer[node.Node]
	listUnreadable := func() []string {
		if n := running.Load(); n != nil {
			return n.ListUnreadableDatabases()
		}
		return nil
	}
	tasks.Go(func() error { return node.Run(ctx, settings, configPath, &running, logger) })
	tasks.Go(func() error {
		catalog.RunReclaimer(ctx, settings, listUnreadable, logger)
		return nil
	})
	return tasks.Wait()
}
