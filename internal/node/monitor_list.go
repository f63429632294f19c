package node

import (
	"context"
	"log/slog"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// watchMonitors returns Options.MonitorChanges for the configuration in configPath, which now lists current.
// It also passes each reading of the file to applySettings. An invalid file changes nothing, since it may be in the middle of an edit.
func watchMonitors(ctx context.Context, configPath string, current []transport.Endpoint, logger *slog.Logger, applySettings func(*config.Node)) <-chan []transport.Endpoint {
	changes := make(chan []transport.Endpoint, 1)
	go func() {
		for clock.Sleep(ctx, servertiming.MonitorListInterval) == nil {
			configuration, err := config.LoadNode(configPath)
			if err != nil {
				logger.Debug("cannot read the addresses of the monitors", "error", err)
				continue
			}
			applySettings(configuration)
			if next := configuration.ListMonitorEndpoints(); len(next) > 0 && !slices.Equal(next, current) && len(changes) == 0 {
				logger.Info("the addresses of the monitors have changed", "monitors", configuration.Monitors)
				current = next
				changes <- next
			}
		}
	}()
	return changes
}
