package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Release 0.2.1 stored nothing for a database that a loss had damaged, and searched all nodes at each open instead.
// One recovery after the upgrade stores the required LSNs.

// CreateMigrationRequest returns the request for Attempt.MigrateLosses, or nil if it is not due or needs a node that is down.
func CreateMigrationRequest(clusterMap *placement.Map) *wire.Recover {
	if !clusterMap.HasLegacyLoss() || clusterMap.Settings.ClusterVersion < placement.HistoryVersion {
		return nil
	}
	request := &wire.Recover{IsForced: true}
	for _, node := range clusterMap.Nodes {
		if node.IsUp || !node.IsInitialized || node.IsGivenUp() {
			continue
		}
		// An unsearched group may have a damaged database, whose last copy can be on a drained node.
		mayNeedNode := func(group *placement.Group) bool {
			return group.IsUnsearched() || group.Leaving == node.ID || slices.Contains(group.ListLogHolders(), node.ID)
		}
		if node.State != placement.NodeDraining || slices.ContainsFunc(clusterMap.Groups, mayNeedNode) {
			return nil
		}
		request.AbandonedNodes = append(request.AbandonedNodes, node.ID)
	}
	return request
}

// MigrateLosses is Run without an operator, so it fails if the recovery could give up a commit.
func (a *Attempt) MigrateLosses(ctx context.Context, request *wire.Recover) (*wire.RecoveryReport, error) {
	return a.runChecked(ctx, request, func(disks surveys) error {
		if count := len(a.plan.affectedGroups); count > 0 {
			return fmt.Errorf("%d groups wait for disks", count)
		}
		for _, id := range a.plan.participants {
			if disks[id].AwaitsEarlierDisk && slices.ContainsFunc(a.baseMap.Groups, (*placement.Group).IsUnsearched) {
				return fmt.Errorf("%[1]s has started on an empty directory; start it on its earlier disk, or run `picket node abandon %[1]s`", id.GetName())
			}
		}
		return nil
	})
}
