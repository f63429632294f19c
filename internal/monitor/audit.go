package monitor

import (
	"context"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/monitor/audit"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// These divide that time after a finding, and while a move or a wire.AuditCopies waits for the next audit.
	findingAuditDivisor   = 4
	moveAuditDivisor      = 16
	requestedAuditDivisor = 128
)

func (l *leader) queueAuditRequest(request *command) error {
	if len(l.auditRequests) >= maxCommandCount {
		return fmt.Errorf("%w: %d requests wait for an audit", wire.StatusOverloaded, len(l.auditRequests))
	}
	l.auditRequests = append(l.auditRequests, request)
	channels.Notify(l.auditSignal)
	return nil
}

// runAudits counts the copies of all data, periodically and on request, until ctx ends.
func (m *Monitor) runAudits(ctx context.Context, l *leader) {
	for interval := servertiming.MinAuditInterval / findingAuditDivisor; m.waitUntilAuditIsDue(ctx, l, interval); {
		interval = m.runAudit(ctx, l)
		waitForTimeout(ctx, interval/requestedAuditDivisor, nil)
	}
}

// waitUntilAuditIsDue returns false if ctx ends first.
func (m *Monitor) waitUntilAuditIsDue(ctx context.Context, l *leader, interval time.Duration) bool {
	for start, isDue := time.Now(), false; !isDue && ctx.Err() == nil; {
		waitForTimeout(ctx, interval/moveAuditDivisor, l.auditSignal)
		m.mutex.Lock()
		timeout := interval
		if l.audit != nil && len(l.audit.Findings) > 0 {
			timeout /= findingAuditDivisor
		}
		isDue = len(l.auditRequests) > 0 || l.isMoveAwaitingAudit || time.Since(start) >= timeout
		m.mutex.Unlock()
	}
	return ctx.Err() == nil
}

// runAudit answers the requests that have arrived so far, and returns the time until the next periodic audit.
func (m *Monitor) runAudit(ctx context.Context, l *leader) (interval time.Duration) {
	getMap := func() *placement.Map {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return l.current
	}
	m.mutex.Lock()
	requests := l.auditRequests
	l.auditRequests = nil
	m.mutex.Unlock()

	result := audit.Run(ctx, l.network, getMap)
	m.mutex.Lock()
	l.audit, l.needsPlan = &result.Report, l.needsPlan || l.isMoveAwaitingAudit
	m.mutex.Unlock()
	current := getMap()
	for _, request := range requests {
		request.sendReply(current.Version, &result.Report, ctx.Err())
	}
	for _, repair := range result.Repairs {
		// The next audit repeats a request that fails.
		ignoreReply := transport.CompletionFunc(func(*wire.Reply, error) {})
		l.network.Send(transport.GetNodeEndpoint(current.GetNode(repair.Node)), transport.ClassBulk, &repair.Request, ignoreReply)
	}
	return max(servertiming.MinAuditInterval,
		time.Duration(len(current.Nodes))*servertiming.AuditIntervalPerNode+time.Duration(result.EntryCount)*servertiming.AuditIntervalPerEntry)
}

// needsLeavingNode reports whether the disk of group.Leaving may have a copy that the replicas lack. They have
// compared their shards with that node if it is up. Otherwise they may all agree on a version below the checkpoint's.
func (c *change) needsLeavingNode(group *placement.Group) bool {
	if group.Leaving == 0 || c.base.GetNode(group.Leaving).IsUp {
		return false
	}
	finding, _ := c.audit.GetFinding(group.Index)
	return c.audit == nil || c.audit.MapVersion < group.Generation || finding.ShardCount > 0
}
