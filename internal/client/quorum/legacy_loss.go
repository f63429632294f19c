package quorum

import (
	"context"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// unsearchedError is ErrUnavailable for a group whose logs can be damaged without a required LSN, which release 0.2.1 did not store.
type unsearchedError struct{ group placement.GroupIndex }

func (e *unsearchedError) Error() string {
	return fmt.Sprintf("%v: group %d has had a loss under an earlier release, and the monitors search it only once all servers are upgraded and running", ErrUnavailable, e.group)
}

func (*unsearchedError) Unwrap() error { return ErrUnavailable }

// checkLegacyLoss returns an unsearchedError if a group of log has one. clusterMap precedes the read of log.
func checkLegacyLoss(clusterMap *placement.Map, name string, log *Recovery) error {
	for _, logGroup := range []placement.LogGroup{placement.HomeGroup, log.GetLast().Next} {
		if group := clusterMap.Groups[clusterMap.Layout.ResolveLogGroup(name, logGroup)]; group.IsUnsearched() {
			return &unsearchedError{group.Index}
		}
	}
	return nil
}

// waitForSearch reports whether a later map ends cause. The client's map can be that of a node that has not heard of the search yet.
func (c *Client) waitForSearch(ctx context.Context, cause *unsearchedError) bool {
	return c.cluster.RetryOperation(ctx, func(_ context.Context, view *cluster.View) error {
		if view.Groups[cause.group].IsUnsearched() {
			return cause
		}
		return nil
	}) == nil
}
