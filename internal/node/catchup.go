package node

import (
	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// copyConcurrency is the number of logs with records that a node copies at a time.
	copyConcurrency = 4
	// urgentCopyConcurrency replaces it for groups without a majority of voters. They serve no commit that the copies could delay.
	urgentCopyConcurrency = 64
	// emptyCopyConcurrency is that of logs without records. Most are such, and each costs little but a round trip.
	emptyCopyConcurrency = 32
	// sourceConcurrency is the number of groups whose sources a node asks at a time. A new process
	// has no connections, and hundreds of simultaneous handshakes delay each other and its heartbeats.
	sourceConcurrency = 6
)

// catchUpGroup copies everything that a quorum with this node can have
// acknowledged before row.Generation, and then makes the node a voter. A source
// answers only once it has that generation, and so rejects the older ones.
//
// With too few sources or too little space, a node whose disk is proven complete resumes as the voter that its previous process was.
func (n *Node) catchUpGroup(clusterMap *placement.Map, row *placement.Group) error {
	generation, knowsLeases, err := n.copyIntactSources(clusterMap, row)
	if err != nil {
		return err
	}
	return n.finishCatchUp(clusterMap, row.Index, generation, knowsLeases)
}

// copyIntactSources is copySources, with all members if one has a bad copy.
func (n *Node) copyIntactSources(clusterMap *placement.Map, row *placement.Group) (generation uint64, knowsLeases bool, err error) {
	if generation, knowsLeases, err = n.copySources(clusterMap, row, false); commitlog.IsBadCopy(err) {
		// The members that did not answer first may have an intact copy, or show that it was never committed.
		return n.copySources(clusterMap, row, true)
	}
	return generation, knowsLeases, err
}

// finishCatchUp makes the node a voter, once it has all that the group has acknowledged before generation.
func (n *Node) finishCatchUp(clusterMap *placement.Map, index placement.GroupIndex, generation uint64, knowsLeases bool) error {
	if n.isTrial {
		panic("node: a vote on the scratch store of a trial")
	}
	if err := n.disk.BeginIncarnation(n.clusterMap.Load(), generation); err != nil {
		return err
	}
	sequence, err := n.setCatchUpGeneration(index, generation)
	if err == nil {
		err = n.locks.WaitDurable(sequence)
	}
	if err != nil {
		return err
	}
	g := &n.groups[index]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !knowsLeases {
		// After a removal too: the lease may rest on members that have left.
		g.AssumeLeases(n.options.Clock() + clusterMap.LeaseDuration)
		g.resetLeases(n.options.Clock())
	}
	g.FinishCatchUp(generation, n.options.Clock())
	g.initialCommits = catchup.InitialCommits{}
	channels.Notify(n.heartbeatRequest)
	return nil
}

// copySources copies the databases of enough sources. The node then has all that the group
// has acknowledged before generation. knowsLeases says that the sources have reported every valid lease.
func (n *Node) copySources(clusterMap *placement.Map, row *placement.Group, awaitsAll bool) (generation uint64, knowsLeases bool, err error) {
	request := wire.ListLocks{Group: row.Index, Generation: row.Generation, BootID: n.bootID, DiskTick: n.getDiskTick()}
	slots := n.acquireSourceSlot(row)
	firstPages, isResuming, err := n.chooseSources(clusterMap, &request, awaitsAll)
	<-slots
	if err != nil {
		return 0, false, err
	}
	firstPages = append(firstPages, n.fetchMissingVoters(clusterMap, &request, firstPages)...)
	n.assumeUnknownLeases(clusterMap, row, firstPages)
	isComplete, err := n.copyGroup(clusterMap, request, firstPages, isResuming)
	if generation = row.Generation; isResuming || !isComplete {
		generation = n.locks.GetCatchUpGeneration(row.Index)
	}
	return generation, !isResuming && countMissingVoters(row, firstPages) == 0, err
}

// acquireSourceSlot returns the channel in which it has taken a slot. A group with too few sources that are
// up may wait for servertiming.CatchUpRequestTimeout. It asks them all the same, but only delays other such groups.
func (n *Node) acquireSourceSlot(row *placement.Group) chan struct{} {
	n.sourceSlots <- struct{}{}
	if catchup.CountUpNodes(n.clusterMap.Load(), catchup.ListOtherMembers(row, n.options.ID)) >= int(row.SourceCount) {
		return n.sourceSlots
	}
	<-n.sourceSlots
	n.downSourceSlots <- struct{}{}
	return n.downSourceSlots
}
