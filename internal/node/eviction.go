package node

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func (n *Node) evictOwner(request *wire.Evict) error {
	v, err := n.lockHomeVoter(&request.Route)
	if err != nil {
		return err
	}
	defer v.mutex.Unlock()
	l := v.findLease()
	if l == nil {
		return fmt.Errorf("%w: no lock of %q", wire.StatusNotFound, request.Name)
	}
	l.EvictUntil(request.Token, v.now+v.leaseDuration)
	n.watches.notifyWatch(l.watchID)
	return nil
}

// mergeEvictionsLocked keeps a restarted or new member from renewing the lease of an owner that its sources refuse.
func (c *logCopier) mergeEvictionsLocked(g *group, database *logstore.Database, remote *wire.LockState) {
	for _, eviction := range remote.Evictions {
		g.ensureLease(database).EvictUntil(eviction.Token, c.listTime+min(eviction.Remaining, c.node.clusterMap.Load().LeaseDuration))
	}
}

// resetLeases replaces each lease with that of NewLease, and keeps only its evictions.
func (g *group) resetLeases(now time.Duration) {
	previous := g.leases
	g.leases = nil
	for _, l := range previous {
		for _, eviction := range l.ListEvictions(now) {
			g.ensureLease(l.database).EvictUntil(eviction.Token, now+eviction.Remaining)
		}
	}
}
