package node

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// lockPageSize is the number of lock objects in one wire.LockList.
const lockPageSize = 1000

// readDatabase calls read with the database of route, or with nil if the node has none. An
// owner gets an answer only from a voter that passes checkVoter, even if it is a node.
// A node that catches up, which names no generation, gets one from any source.
func (n *Node) readDatabase(peer *transport.Peer, route *wire.Route, acceptsBlank bool, checkVoter func(voter) error, read func(*logstore.Database) error) error {
	index, err := n.resolveGroup(route)
	if err != nil {
		return err
	}
	checkAccess := func() error {
		if peer.Role == transport.RoleNode && route.Generation == 0 {
			return n.checkCopySource(index, acceptsBlank)
		}
		v, err := n.lockVoter(route)
		if err != nil {
			return err
		}
		defer v.mutex.Unlock()
		return checkVoter(v)
	}
	if err := checkAccess(); err != nil {
		return err
	}
	readErr := read(n.locks.GetDatabase(route.Name, index))
	// The node may have left the group and dropped its data during the read.
	if err := checkAccess(); err != nil {
		return err
	}
	return readErr
}

// checkCopySource is checkSource for the request of another node; see wire.ListLocks.AcceptsBlank.
func (n *Node) checkCopySource(index placement.GroupIndex, acceptsBlank bool) error {
	if acceptsBlank && n.isRegistered.Load() {
		return nil
	}
	return n.checkSource(index)
}

func (v *voter) checkLogRead(route *wire.Route) error {
	if v.isHome {
		return nil
	}
	return v.checkReading(route.Reading, acceptor.GetRetention(v.leaseDuration))
}

func (n *Node) readLog(peer *transport.Peer, request *wire.ReadLog) (*wire.LogPage, error) {
	page := &wire.LogPage{IsLastPage: true}
	checkVoter := func(v voter) error { return v.checkLogRead(&request.Route) }
	err := n.readDatabase(peer, &request.Route, request.AcceptsBlank, checkVoter, func(database *logstore.Database) (err error) {
		if database != nil {
			page, err = database.ReadLog(request.FirstLSN, request.LastLSN, request.OmitsPayloads, request.LSNs...)
		}
		return err
	})
	return page, err
}

func (n *Node) readChunk(peer *transport.Peer, request *wire.ReadChunk) (*wire.Chunk, error) {
	chunk := &wire.Chunk{}
	// A chunk's ID proves its content, so the request needs no clock reading.
	err := n.readDatabase(peer, &request.Route, request.AcceptsBlank, func(voter) error { return nil }, func(database *logstore.Database) (err error) {
		if database == nil {
			return fmt.Errorf("%w: database %q", wire.StatusNotFound, request.Name)
		}
		chunk.Payload, err = database.ReadChunk(request.ID)
		return err
	})
	return chunk, err
}

func (n *Node) listLocks(peer *transport.Peer, request *wire.ListLocks) (*wire.LockList, error) {
	if int(request.Group) >= len(n.groups) {
		return nil, fmt.Errorf("%w: group %d of %d", wire.StatusInvalid, request.Group, len(n.groups))
	}
	if generation := n.clusterMap.Load().Groups[request.Group].Generation; generation < request.Generation {
		n.fetchMapFromNode(peer.Node)
		return nil, fmt.Errorf("%w: it has generation %d of group %d, not %d", wire.StatusNotReady, generation, request.Group, request.Generation)
	}
	if err := n.checkRequester(peer, request.BootID, wire.StatusNotReady); err != nil {
		return nil, err
	}
	g := &n.groups[request.Group]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := n.checkCopySource(request.Group, request.AcceptsBlank && peer.Role == transport.RoleNode); err != nil {
		return nil, err
	}
	list := &wire.LockList{IsLastPage: true, IsVoter: g.IsVoter(n.clusterMap.Load().Groups[request.Group], n.options.ID)}
	if !list.IsVoter && peer.Role != transport.RoleNode {
		return nil, fmt.Errorf("%w: it has not caught up in group %d", wire.StatusNotReady, request.Group)
	}
	row := n.clusterMap.Load().Groups[request.Group]
	list.Generation, list.Floors = row.Generation, n.locks.GetFloors(request.Group)
	if peer.Role == transport.RoleNode {
		list.Disks, list.WasVoter = n.disk.GetEvidence(), g.WasVoter(row, n.options.ID)
		if !g.hasCopiedLogs {
			list.DiskTick = n.getDiskTick()
		}
	}
	now, ends := n.options.Clock(), n.locks.GetLogEnds(request.Group).SelectEnds(request.DiskTick, g.startEnds)
	list.RemainingUnknownLease, list.StartGeneration = g.GetRemainingUnknownLease(now), ends.Generation
	for _, database := range n.locks.ListDatabases(request.Group) {
		name := database.GetName()
		if name <= request.AfterName || !peer.CanAccess(placement.GetDatabaseName(name)) {
			continue
		}
		if len(list.Locks) == lockPageSize {
			list.IsLastPage = false
			break
		}
		state := g.peekLease(database).getState(now)
		state.ChunkLSN = database.GetChunkLSN()
		// The ends of a group say nothing about a log that has moved into it.
		if ends.Generation != 0 && n.clusterMap.Load().Layout.GetLockGroup(name) == request.Group {
			state.StartLSN = ends.GetLSN(name)
		}
		list.Locks = append(list.Locks, *state)
	}
	return list, nil
}

// listShards returns a list that was made entirely under mapVersion. So it
// includes every batch that the node acknowledges under an earlier generation.
func (n *Node) listShards(peer *transport.Peer, request *wire.ListShards) (list *wire.ShardList, mapVersion uint64) {
	n.repairer.NoteListRequest(peer.Node, request.Groups)
	for {
		mapVersion = n.clusterMap.Load().Version
		list = n.repairer.ListShards(request.Groups)
		if n.clusterMap.Load().Version == mapVersion {
			return list, mapVersion
		}
	}
}
