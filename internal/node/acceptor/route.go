package acceptor

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ResolveGroup returns the index of the group that route names.
func ResolveGroup(layout placement.Layout, route *wire.Route) (placement.GroupIndex, error) {
	index := layout.ResolveLogGroup(route.Name, route.Group)
	if route.Group != layout.GetLogGroup(route.Name, index) {
		return 0, fmt.Errorf("%w: log group %d of %q, with %d groups", wire.StatusInvalid, route.Group, route.Name, layout.GroupCount)
	}
	return index, nil
}

// CheckHomeRoute returns nil if route names the home group exactly when expectsHome is set.
func CheckHomeRoute(route *wire.Route, expectsHome bool) error {
	if isHome := route.Group == placement.HomeGroup; isHome != expectsHome {
		return fmt.Errorf("%w: the request does not apply to log group %d of %q", wire.StatusInvalid, route.Group, route.Name)
	}
	return nil
}

// CheckGeneration refuses a generation below that of row. A higher one is accepted: a member that
// stays in the group keeps voting across changes, and Member.CheckVoter shows that it has stayed.
func CheckGeneration(row *placement.Group, generation uint64) error {
	if generation < row.Generation {
		return fmt.Errorf("%w: group %d is at %d, not %d", wire.StatusStaleGeneration, row.Index, row.Generation, generation)
	}
	return nil
}
