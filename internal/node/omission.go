package node

import (
	"context"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// A member that is no source gets headerTimeoutFactor times as long for its headers as the sources have taken.
	headerTimeoutFactor = 4
	// minAwaitedRecordCount is the number of records whose copying costs more than a wait for a member that is starting.
	minAwaitedRecordCount = 16
)

func (c *logCopier) canOmitReplicated() bool {
	return catchup.CanOmitReplicated(c.node.copyRules.GetRule(c.node.clusterMap.Load()), c.row)
}

// omitReplicated removes from union the records that the node need not copy. Reading its headers has taken readDuration.
func (c *logCopier) omitReplicated(ctx context.Context, database *logstore.Database, union *commitlog.Union, readDuration time.Duration) {
	// A recovery also reads nodes that have left the group, whose copies do not count.
	if !c.canOmitReplicated() || c.acceptsBlank && len(c.formerSources) > 0 {
		return
	}
	if lastIndex := len(union.Entries) - 1; lastIndex >= 0 && !c.isCatchUp {
		// A reader needs the last record on a majority of the members that it reaches.
		last := union.Entries[lastIndex]
		union.Entries = union.Entries[:lastIndex]
		defer func() { union.Entries = append(union.Entries, last) }()
	}
	// The replay has just verified the local payloads. Anti-entropy reads them to find corruption.
	trustsLocal := c.isCatchUp && !database.HasCorruptRecord()
	var furtherLogs []wire.LogPage
	omitEntries := func() (missingCount int) {
		union.OmitEntries(catchup.LocalIndex, furtherLogs, func(isLocal bool, otherCount int) bool {
			if isLocal {
				return trustsLocal
			} else if catchup.IsReplicated(otherCount) {
				return true
			}
			missingCount++
			return false
		})
		return missingCount
	}
	missingCount := omitEntries()
	for _, id := range catchup.ListOtherMembers(c.row, c.node.options.ID) {
		isMember := func(source transport.Endpoint) bool { return source.ServerName == transport.GetNodeName(id) }
		if missingCount == 0 || slices.ContainsFunc(c.sources, isMember) {
			continue
		}
		var startupTimeout time.Duration
		if missingCount >= minAwaitedRecordCount && c.isUrgent() {
			startupTimeout = servertiming.MemberStartupTimeout - time.Since(c.node.startTime)
		}
		if !c.node.clusterMap.Load().GetNode(id).IsUp && startupTimeout <= 0 {
			continue
		}
		// The member may be registered during the wait.
		getSource := func() commitlog.Source {
			return c.createSource(transport.GetNodeEndpoint(c.node.clusterMap.Load().GetNode(id)), database.GetName())
		}
		if headers, err := awaitHeaders(ctx, getSource, servertiming.MinHeaderTimeout+headerTimeoutFactor*readDuration, startupTimeout); err == nil {
			furtherLogs = append(furtherLogs, headers)
			missingCount = omitEntries()
		}
	}
}

// awaitHeaders limits each attempt to timeout, and repeats a failed one until startupTimeout has passed.
func awaitHeaders(ctx context.Context, getSource func() commitlog.Source, timeout, startupTimeout time.Duration) (wire.LogPage, error) {
	for deadline := time.Now().Add(startupTimeout); ; {
		attemptCtx, cancel := context.WithTimeout(ctx, max(timeout, time.Until(deadline)))
		headers, err := commitlog.ReadHeaders(attemptCtx, getSource(), 1)
		if cancel(); err == nil || !time.Now().Before(deadline) || clock.Sleep(ctx, servertiming.MemberStartupPollInterval) != nil {
			return headers, err
		}
	}
}
