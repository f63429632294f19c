package status

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// requestTimeout is the time after which a silent server counts as unreachable.
	requestTimeout = 3 * time.Second
	// auditTimeout covers a running audit and the requested one, each of which may wait for a silent node.
	auditTimeout = 10 * time.Second
)

// Collect asks every node and monitor for its state. It needs no monitor, since the nodes hold the map,
// but without the audit of a leader the cluster is not healthy.
func Collect(ctx context.Context, network transport.Network, client *config.Client) (*Cluster, error) {
	collector := &collector{network: network, reports: Reports{}, query: wire.ActivityQuery{IncludesObservations: true}}
	monitorEndpoints := client.ListMonitorEndpoints()
	monitors := make([]Monitor, len(monitorEndpoints))
	var requests sync.WaitGroup
	for index, endpoint := range monitorEndpoints {
		requests.Go(func() {
			if monitors[index] = collector.queryMonitor(ctx, endpoint); monitors[index].IsLeader {
				collector.requestAudit(ctx, endpoint)
			}
		})
	}
	m, err := fetchMap(ctx, network, append(client.ListNodeEndpoints(), monitorEndpoints...))
	if err == nil {
		collector.queryNodes(ctx, m.Nodes)
	}
	requests.Wait()
	if err != nil {
		return nil, err
	}
	m = collector.advanceMap(ctx, m)
	for index, monitor := range monitors {
		// The map versions of two histories are not comparable. Clients use the history of most nodes.
		if conflictCount := len(monitor.ConflictingNodes); conflictCount > 0 && 2*conflictCount < len(collector.reports) {
			m = collector.excludeNodes(ctx, m, monitor.ConflictingNodes)
		}
		if monitor.IsLeader && monitor.MapVersion < m.Version {
			// It may have answered before it published m. If it is still behind, it is deposed, or has lost data and has had no heartbeat since.
			monitor = collector.queryMonitor(ctx, monitorEndpoints[index])
			monitor.IsMapObsolete = monitor.IsMapObsolete || monitor.IsLeader && monitor.MapVersion < m.Version
			monitors[index] = monitor
		}
	}
	cluster := Evaluate(m, collector.reports, collector.audit)
	cluster.Monitors = monitors
	if cluster.Health != Unavailable && len(monitors) > 0 && !cluster.AreMonitorsHealthy() {
		cluster.Health = Degraded
	}
	return cluster, ctx.Err()
}

// CollectActivity asks only the nodes, and so starts no audit: the health and the monitors of its result are unknown.
// m is the map of the previous call, or nil.
func CollectActivity(ctx context.Context, network transport.Network, client *config.Client, m *placement.Map, query wire.ActivityQuery) (_ *Cluster, err error) {
	if m == nil {
		if m, err = fetchMap(ctx, network, append(client.ListNodeEndpoints(), client.ListMonitorEndpoints()...)); err != nil {
			return nil, err
		}
	}
	collector := &collector{network: network, reports: Reports{}, query: query}
	collector.queryNodes(ctx, m.Nodes)
	return Evaluate(collector.advanceMap(ctx, m), collector.reports, nil), ctx.Err()
}

// advanceMap replaces m with the newest map that a server has named.
func (c *collector) advanceMap(ctx context.Context, m *placement.Map) *placement.Map {
	if c.newestVersion <= m.Version {
		return m
	}
	return c.replaceMap(ctx, m, c.newestEndpoint)
}

// excludeNodes returns the map of a node that excludedNodes lacks, and deletes their reports.
func (c *collector) excludeNodes(ctx context.Context, m *placement.Map, excludedNodes []placement.NodeID) *placement.Map {
	var sources []transport.Endpoint
	for _, node := range m.Nodes {
		if node.Address != "" && !slices.Contains(excludedNodes, node.ID) {
			sources = append(sources, transport.GetNodeEndpoint(&node))
		}
	}
	m = c.replaceMap(ctx, m, sources...)
	for _, node := range excludedNodes {
		delete(c.reports, node)
	}
	return m
}

// replaceMap returns the map of one of sources, and updates the reports to match. It returns m if that fails.
func (c *collector) replaceMap(ctx context.Context, m *placement.Map, sources ...transport.Endpoint) *placement.Map {
	next, err := fetchMap(ctx, c.network, sources)
	if err != nil {
		return m
	}
	// Silent nodes may have delayed this by requestTimeout. In reports of that age, several new members of a group would not vote.
	c.queryNodes(ctx, c.listOutdatedNodes(m, next))
	return next
}

// fetchMap returns the first map that one of endpoints sends.
func fetchMap(ctx context.Context, network transport.Network, endpoints []transport.Endpoint) (*placement.Map, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, fmt.Errorf("no reply within %v", requestTimeout))
	defer cancel()
	type result struct {
		m   *placement.Map
		err error
	}
	results := make(chan result, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			m, err := fetchServerMap(ctx, network, endpoint)
			results <- result{m, err}
		}()
	}
	var errs []error
	for range endpoints {
		result := <-results
		if result.err == nil {
			return result.m, nil
		}
		errs = append(errs, result.err)
	}
	return nil, fmt.Errorf("no node or monitor sent the cluster map:\n%w", errors.Join(errs...))
}

type collector struct {
	network transport.Network
	query   wire.ActivityQuery

	mutex          sync.Mutex
	reports        Reports
	audit          *wire.AuditReport
	newestVersion  uint64
	newestEndpoint transport.Endpoint
}

// listOutdatedNodes returns the nodes of next that have answered, or that previous lacks or has at another address.
func (c *collector) listOutdatedNodes(previous, next *placement.Map) []placement.Node {
	return slices.DeleteFunc(slices.Clone(next.Nodes), func(node placement.Node) bool {
		_, hasReport := c.reports[node.ID]
		row := previous.GetNode(node.ID)
		return !hasReport && row != nil && row.Address == node.Address
	})
}

// queryServer returns the body of the reply, or nil.
func (c *collector) queryServer(ctx context.Context, endpoint transport.Endpoint, request wire.Message) wire.Message {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reply, err := transport.Call(ctx, c.network, endpoint, transport.ClassControl, request)
	if err != nil {
		return nil
	}
	return reply.Body
}

func (c *collector) recordMapVersion(endpoint transport.Endpoint, version uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if version > c.newestVersion {
		c.newestVersion, c.newestEndpoint = version, endpoint
	}
}

func (c *collector) queryMonitor(ctx context.Context, endpoint transport.Endpoint) Monitor {
	report, isReachable := c.queryServer(ctx, endpoint, &wire.GetMonitorReport{}).(*wire.MonitorReport)
	if !isReachable {
		return Monitor{Address: endpoint.Address}
	}
	c.recordMapVersion(endpoint, report.MapVersion)
	return Monitor{
		Address: endpoint.Address, IsReachable: true,
		IsLeader: report.IsLeader, HasMap: report.HasMap, IsDamaged: report.IsDamaged, LacksQuorum: report.LacksQuorum,
		MapVersion: report.MapVersion, Version: report.Version, Zone: report.Zone,
		IsMapObsolete: len(report.ConflictingNodes) > 0, ConflictingNodes: report.ConflictingNodes,
	}
}

// requestAudit keeps the audit with the newest map, in case a deposed leader answers too.
func (c *collector) requestAudit(ctx context.Context, leader transport.Endpoint) {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	audit, err := transport.Fetch[*wire.AuditReport](ctx, c.network, leader, transport.ClassControl, &wire.AuditCopies{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil && (c.audit == nil || audit.MapVersion > c.audit.MapVersion) {
		c.audit = audit
	}
}

func (c *collector) queryNodes(ctx context.Context, nodes []placement.Node) {
	var requests sync.WaitGroup
	for _, node := range nodes {
		if node.Address == "" {
			continue
		}
		requests.Go(func() {
			endpoint := transport.GetNodeEndpoint(&node)
			body := c.queryServer(ctx, endpoint, &wire.GetNodeReport{IncludesGroups: true, Activity: c.query})
			if report, isReachable := body.(*wire.NodeReport); isReachable && report.Node == node.ID {
				c.recordMapVersion(endpoint, report.MapVersion)
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.reports.AddReport(report)
			}
		})
	}
	requests.Wait()
}

func fetchServerMap(ctx context.Context, network transport.Network, endpoint transport.Endpoint) (m *placement.Map, err error) {
	reply, err := transport.Fetch[*wire.MapUpdate](ctx, network, endpoint, transport.ClassControl, &wire.GetMap{})
	if err == nil {
		m, err = m.ApplyUpdate(&reply.Update)
	}
	if err == nil && m == nil {
		err = wire.StatusNotReady
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", endpoint.Address, err)
	}
	return m, err
}
