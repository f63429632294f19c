package quorum

import (
	"context"
	"slices"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// deleterHostSuffix ends the wire.Owner.Host of an open with OpenOptions.AnnouncesDeletion.
const deleterHostSuffix = " (db delete)"

// HasDeleter reports whether an open with OpenOptions.AnnouncesDeletion has the latest epoch of name.
// Even without its lease it may delete the database: it can regain a lapsed one, and a takeover can commit a record that it has left on a minority.
func (c *Client) HasDeleter(ctx context.Context, name string) (hasDeleter bool, err error) {
	err = c.cluster.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		probes := c.cluster.ProbeMembers(view, cluster.GetHomeAddress(name))
		err := probes.AwaitSuccesses(ctx, view.GetLockGroup(name).CountMajority())
		states := lease.ListStates(probes.Successes)
		latest := lease.MergeStates(states).Lock
		// Contenders can choose the same epoch.
		hasDeleter = slices.ContainsFunc(states, func(state *wire.LockState) bool {
			return state.Lock.Epoch == latest.Epoch && strings.HasSuffix(state.Lock.Owner.Host, deleterHostSuffix)
		})
		return err
	})
	return hasDeleter, err
}
