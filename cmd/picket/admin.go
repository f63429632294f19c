package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// leaderTimeout covers an election.
	leaderTimeout = 10 * time.Second
	// monitorCallTimeout keeps one silent monitor from using all of leaderTimeout.
	monitorCallTimeout  = 3 * time.Second
	leaderRetryInterval = 200 * time.Millisecond
)

// adminClient sends the requests of the operations commands.
type adminClient struct {
	settings *config.Client
	network  *transport.Client
}

// runWithAdminClient connects with the configuration that flags select, for the duration of action.
func runWithAdminClient(flags *globalFlags, action func(*adminClient) error) error {
	settings, err := config.LoadClient(flags.configPath)
	if err != nil {
		return err
	}
	network, err := settings.NewNetwork()
	if err != nil {
		return err
	}
	defer network.Close()
	return action(&adminClient{settings: settings, network: network})
}

// runWithStatus is runWithAdminClient for an action that starts from the status of the cluster.
func runWithStatus(ctx context.Context, flags *globalFlags, action func(*adminClient, *status.Cluster) error) error {
	return runWithAdminClient(flags, func(client *adminClient) error {
		cluster, err := client.collectStatus(ctx)
		if err != nil {
			return err
		}
		return action(client, cluster)
	})
}

func (c *adminClient) collectStatus(ctx context.Context) (*status.Cluster, error) {
	return status.Collect(ctx, c.network, c.settings)
}

// callLeader sends request, which must be idempotent, to one monitor after another until the leader answers.
func (c *adminClient) callLeader(ctx context.Context, request wire.Message) (*wire.Reply, error) {
	for deadline := time.Now().Add(leaderTimeout); ctx.Err() == nil; time.Sleep(leaderRetryInterval) {
		errs := []error{fmt.Errorf("no monitor has led the cluster for %v", leaderTimeout)}
		endpoints, rejectionCount := c.settings.ListMonitorEndpoints(), 0
		for _, endpoint := range endpoints {
			callContext, cancel := context.WithTimeout(ctx, monitorCallTimeout)
			reply, err := transport.Call(callContext, c.network, endpoint, transport.ClassControl, request)
			cancel()
			isRefused := reply.Status != wire.StatusOK && reply.Status != wire.StatusNotLeader
			if errors.Is(err, transport.ErrUntrusted) || errors.Is(err, transport.ErrIncompatible) {
				rejectionCount++
			}
			if err == nil || isRefused || rejectionCount == len(endpoints) {
				return &reply, err
			}
			errs = append(errs, fmt.Errorf("%s: %w", endpoint.Address, err))
		}
		if time.Now().After(deadline) {
			return nil, errors.Join(errs...)
		}
	}
	return nil, context.Cause(ctx)
}
