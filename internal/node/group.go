package node

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/diskhistory"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// group is this process's state for one placement group.
//
// mutex makes the check of a request atomic with its position in the log. A
// request reads the cluster map under it, so a catch-up that takes it after seeing
// a generation also sees every write that an older generation admitted.
type group struct {
	mutex sync.Mutex
	acceptor.Member
	leases map[string]*lease
	// isBusy is set while the group has a maintenance goroutine.
	isBusy           bool
	isAntiEntropyDue bool
	awaitedNodes     []placement.NodeID
	// initialCommits is nil before the process's first copy, and empty once it has voted.
	initialCommits catchup.InitialCommits
	// hasCopiedLogs is set before the process first changes the logs.
	hasCopiedLogs bool
	startEnds     catchup.LogEnds
	// merge is nil until a recovery affects the group.
	merge *logMerge
	// incompleteLogs are the databases that the next anti-entropy pass copies although they may have owners.
	incompleteLogs []wire.NameHash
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
func (n *Node) lockVoter(route *wire.Route) (voter, error) {
	return n.lockVoterAt(route, n.options.Clock())
}

func (n *Node) resolveGroup(route *wire.Route) (placement.GroupIndex, error) {
	return acceptor.ResolveGroup(n.clusterMap.Load().Layout, route)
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
	if err = n.checkGeneration(row, route.Generation); err == nil {
		err = g.CheckVoter(row, n.options.ID, route.Joined)
	}
	if err != nil {
		g.mutex.Unlock()
		return voter{}, err
	}
	return voter{g, n, route.Name, index, route.Group == placement.HomeGroup, g.AdvanceTime(now), clusterMap.LeaseDuration}, nil
}

// lockHomeVoter is lockVoter for a request that concerns the lock object.
func (n *Node) lockHomeVoter(route *wire.Route) (voter, error) {
	if err := acceptor.CheckHomeRoute(route, true); err != nil {
		return voter{}, err
	}
	return n.lockVoter(route)
}

func (n *Node) checkGeneration(row *placement.Group, generation uint64) error {
	if generation > row.Generation {
		channels.Notify(n.heartbeatRequest)
	}
	return acceptor.CheckGeneration(row, generation)
}

// checkSource returns nil if the node's disk has been complete for the group at some time since
// the node joined it, and has not gone back in time since. Such a node answers catch-ups before it votes.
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
	if n.locks.GetCatchUpGeneration(index) < members[selfIndex].Joined {
		return fmt.Errorf("%w: group %d", wire.StatusBlank, index)
	}
	if n.disk.HasOldCopy(clusterMap, index) {
		return fmt.Errorf("%w: group %d: %w", wire.StatusBlank, index, diskhistory.ErrOldDisk)
	}
	return nil
}
