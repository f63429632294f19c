package node

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// group is this process's state for one placement group.
//
// mutex makes the check of a request atomic with its position in the log. A
// request reads the cluster map under it, so a merge that takes it after seeing
// a generation also sees every write that an older generation admitted.
type group struct {
	mutex sync.Mutex
	// mergedGeneration is the generation of this process's latest merge, or 0.
	mergedGeneration uint64
	// mergeTime is the node's clock at the end of that merge, and latestTime the highest at which the group was locked.
	mergeTime, latestTime time.Duration
	// assumedExpiry ends the full lease that is assumed for every unreleased lock after a merge from too few voters.
	assumedExpiry time.Duration
	leases        map[string]*lease
	// isBusy is set while the group has a maintenance goroutine.
	isBusy              bool
	isReconciliationDue bool
	awaitedNodes        []placement.NodeID
	// incompleteLogs are the databases that the next reconciliation merges although they may have owners.
	incompleteLogs []wire.NameHash
}

// isVoterLocked reports whether this process has merged the group since it last joined it.
func (g *group) isVoterLocked(row *placement.Group, node placement.NodeID) bool {
	member, isMember := row.FindMember(node)
	return isMember && g.mergedGeneration >= member.Joined
}

// inheritLease makes the lease of database last at least until expiry. Its holder is unknown, so no contender can end it early.
func (g *group) inheritLease(database *logstore.Database, expiry time.Duration) {
	l := g.ensureLease(database)
	l.expiry, l.holderToken = max(l.expiry, expiry), 0
}

// voter is a locked group in which the node may answer for one database.
type voter struct {
	*group
	node       *Node
	name       string
	groupIndex placement.GroupIndex
	isHome     bool
	// now and leaseDuration are on the node's clock.
	now, leaseDuration time.Duration
}

// lockVoter locks the group of route if the node may vote in it. The caller unlocks voter.mutex.
//
// A generation above the node's own is accepted: a member that stays in the
// group keeps voting across changes, and route.Joined shows that it has stayed.
func (n *Node) lockVoter(route *wire.Route) (voter, error) {
	return n.lockVoterAt(route, n.options.Clock())
}

// resolveGroup returns the index of the group that route names.
func (n *Node) resolveGroup(route *wire.Route) (placement.GroupIndex, error) {
	layout := n.clusterMap.Load().Layout
	index := layout.ResolveLogGroup(route.Name, route.Group)
	if uint32(index) >= layout.GroupCount || route.Group != layout.GetLogGroup(route.Name, index) {
		return 0, fmt.Errorf("%w: log group %d of %q, with %d groups", wire.StatusInvalid, route.Group, route.Name, layout.GroupCount)
	}
	return index, nil
}

// lockVoterAt is lockVoter for a caller that has just read the node's clock, which costs a system call.
func (n *Node) lockVoterAt(route *wire.Route, now time.Duration) (voter, error) {
	index, err := n.resolveGroup(route)
	if err != nil {
		return voter{}, err
	}
	g := &n.groups[index]
	g.mutex.Lock()
	clusterMap := n.clusterMap.Load()
	row := clusterMap.Groups[index]
	err = n.checkGeneration(row, route.Generation)
	if member, _ := row.FindMember(n.options.ID); err == nil && (member.Joined != route.Joined || !g.isVoterLocked(row, n.options.ID)) {
		err = fmt.Errorf("%w: it does not vote in group %d at generation %d", wire.StatusNotReady, index, row.Generation)
	}
	if err != nil {
		g.mutex.Unlock()
		return voter{}, err
	}
	g.latestTime = max(g.latestTime, now)
	return voter{g, n, route.Name, index, route.Group == placement.HomeGroup, g.latestTime, clusterMap.LeaseDuration}, nil
}

// lockHomeVoter is lockVoter for a request that concerns the lock object.
func (n *Node) lockHomeVoter(route *wire.Route) (voter, error) {
	if err := checkHomeRoute(route, true); err != nil {
		return voter{}, err
	}
	return n.lockVoter(route)
}

func checkHomeRoute(route *wire.Route, expectsHome bool) error {
	if isHome := route.Group == placement.HomeGroup; isHome != expectsHome {
		return fmt.Errorf("%w: the request does not apply to log group %d of %q", wire.StatusInvalid, route.Group, route.Name)
	}
	return nil
}

func (n *Node) checkGeneration(row *placement.Group, generation uint64) error {
	if generation < row.Generation {
		return fmt.Errorf("%w: group %d is at %d, not %d", wire.StatusStaleGeneration, row.Index, row.Generation, generation)
	}
	if generation > row.Generation {
		channels.Notify(n.heartbeatRequest)
	}
	return nil
}

// checkSource returns nil if the node's disk has been complete for the group at some time since
// the node joined it, and has not gone back in time since. Such a node answers merges before it votes.
func (n *Node) checkSource(index placement.GroupIndex) error {
	clusterMap := n.getRegisteredMap()
	if clusterMap == nil {
		return fmt.Errorf("%w: the monitors have not registered it yet", wire.StatusNotReady)
	}
	row := clusterMap.Groups[index]
	members := slices.Concat(row.Members, row.Replaced)
	selfIndex := slices.IndexFunc(members, func(member placement.Member) bool { return member.Node == n.options.ID })
	if selfIndex < 0 {
		return fmt.Errorf("%w: it is not a member of group %d", wire.StatusNotReady, index)
	}
	if n.locks.GetMergedGeneration(index) < members[selfIndex].Joined {
		return fmt.Errorf("%w: group %d", wire.StatusBlank, index)
	}
	if n.hasOldCopy(clusterMap, index) {
		return fmt.Errorf("%w: group %d: %w", wire.StatusBlank, index, errOldDisk)
	}
	return nil
}
