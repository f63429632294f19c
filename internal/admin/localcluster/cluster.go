// Package localcluster runs a cluster on one machine, with one process per node and monitor.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/platform/paths"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	pollInterval = 50 * time.Millisecond
	// maxRestartCount covers a predecessor that was just killed and still holds its port or directory.
	maxRestartCount = 5
)

// ErrNotReady reports that the servers run, but did not become ready in time.
var ErrNotReady = errors.New("the cluster is running but not ready")

// Options describes a cluster. For an existing one only a larger NodeCount, RackCount and ZoneCount have an effect.
type Options struct {
	NodeCount    int
	MonitorCount int
	// RackCount is the number of racks over which the nodes are spread, or 0.
	RackCount int
	// ZoneCount is the number of zones over which the nodes and the monitors are spread, or 0.
	ZoneCount int
	Settings  deployment.Settings
	// IsDetached lets the servers outlive this process and its terminal.
	IsDetached bool
	// ReadyTimeout bounds the wait for the servers.
	ReadyTimeout time.Duration
}

// Cluster is the directory of a local cluster.
type Cluster struct {
	directory deployment.Directory
	servers   []*server
}

// New returns the cluster in directory, which need not exist.
func New(directory string) (*Cluster, error) {
	path, err := paths.MakeAbsolute(directory)
	return &Cluster{directory: deployment.Directory(path)}, err
}

// GetClientConfigPath returns the path of client.json.
func (c *Cluster) GetClientConfigPath() string {
	return c.directory.GetConfigPath(deployment.ClientName)
}

// runExclusively keeps two commands from starting or stopping the same servers.
func (c *Cluster) runExclusively(ctx context.Context, action func() error) error {
	lock := flock.New(c.directory.GetPath("cluster.lock"))
	if _, err := lock.TryLockContext(ctx, pollInterval); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	return errors.Join(action(), lock.Close())
}

func (c *Cluster) listServers() error {
	c.servers = nil
	for _, role := range []transport.Role{transport.RoleMonitor, transport.RoleNode} {
		indexes, err := c.directory.ListServers(role)
		if err != nil {
			return err
		}
		for _, index := range indexes {
			c.servers = append(c.servers, &server{directory: c.directory, role: role, index: index})
		}
	}
	return nil
}

// Start creates the cluster if need be, starts the servers that are not running,
// and waits until every node votes and admits owners in all its groups. After an error other than
// ErrNotReady it stops the servers that it has started.
func (c *Cluster) Start(ctx context.Context, options Options) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(string(c.directory), 0o755); err != nil {
		return err
	}
	restartCounts := map[*server]int{}
	startServers := func() error {
		for _, server := range c.servers {
			if server.isRunning() {
				continue
			}
			if restartCounts[server]++; restartCounts[server] > maxRestartCount {
				return server.describeExit()
			}
			if err := server.startProcess(executable, options.IsDetached); err != nil {
				return err
			}
		}
		return nil
	}
	return c.runExclusively(ctx, func() error {
		if err := errors.Join(c.writeConfiguration(options), c.listServers()); err != nil {
			return err
		}
		err := c.waitUntilReady(ctx, options.ReadyTimeout, startServers)
		if err == nil || errors.Is(err, ErrNotReady) {
			return err
		}
		return errors.Join(err, stopServers(slices.DeleteFunc(c.servers, func(server *server) bool { return server.exited == nil })))
	})
}

// waitUntilReady calls startServers before each check.
func (c *Cluster) waitUntilReady(ctx context.Context, timeout time.Duration, startServers func() error) error {
	admin, err := config.LoadClient(c.directory.GetConfigPath(deployment.AdminName))
	if err != nil {
		return err
	}
	network, err := admin.NewNetwork()
	if err != nil {
		return err
	}
	defer network.Close()
	for deadline := time.Now().Add(timeout); ; {
		if err := startServers(); err != nil {
			return err
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return err
		}
		cluster, err := status.Collect(ctx, network, admin)
		if err == nil {
			err = c.checkReadiness(cluster)
		}
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w after %v: %w\nsee `picket status` and the logs in %s", ErrNotReady, timeout, err, c.directory)
		}
	}
}

func (c *Cluster) checkReadiness(cluster *status.Cluster) error {
	if !cluster.AreMonitorsHealthy() {
		return errors.New("the monitors have no leader, or one has not joined")
	}
	for _, server := range c.servers {
		if server.role != transport.RoleNode {
			continue
		}
		id := placement.NodeID(server.index + 1)
		node := cluster.GetNode(id)
		if node == nil || !node.IsReachable || !cluster.Map.GetNode(id).IsUp {
			return fmt.Errorf("%s has not registered", server.getName())
		}
		// The servers of a copied directory cannot bind their addresses while the original runs.
		if node.Uptime > time.Since(server.startTime) {
			return fmt.Errorf("an older process answers at the address of %s", server.getName())
		}
		if node.CatchUpCount > 0 {
			return fmt.Errorf("%s does not vote in %d of its %d groups", server.getName(), node.CatchUpCount, node.MemberCount)
		}
		if node.RemainingUnknownLease > 0 {
			return fmt.Errorf("%s refuses new owners for another %v, until any lease from before the restart has ended", server.getName(), node.RemainingUnknownLease.Round(time.Millisecond))
		}
	}
	return nil
}

// Wait returns when ctx ends, or when no server of a started cluster is running.
func (c *Cluster) Wait(ctx context.Context) {
	for slices.ContainsFunc(c.servers, (*server).isRunning) {
		if clock.Sleep(ctx, 10*pollInterval) != nil {
			return
		}
	}
}

// Stop ends every server and keeps the data.
func (c *Cluster) Stop(ctx context.Context) error {
	if !c.directory.HasConfig(deployment.AdminName) {
		return fmt.Errorf("%s holds no cluster: it has no %s.json", c.directory, deployment.AdminName)
	}
	return c.runExclusively(ctx, func() error {
		if err := c.listServers(); err != nil {
			return err
		}
		return stopServers(c.servers)
	})
}

func stopServers(servers []*server) error {
	var stops errgroup.Group
	for _, server := range servers {
		stops.Go(server.stopProcess)
	}
	return stops.Wait()
}
