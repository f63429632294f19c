package node

import (
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// The requests of readers without a lease. None of them lets its sender choose what is stored.

func (n *Node) probeLog(request *wire.ProbeLog) (*wire.LockState, error) {
	v, err := n.lockVoterForReader(&request.Route)
	if err != nil {
		return nil, err
	}
	defer v.mutex.Unlock()
	return v.getState(v.findLease()), nil
}

// lockVoterForReader is lockVoter for a request that must not miss a forgotten epoch or trim.
func (n *Node) lockVoterForReader(route *wire.Route) (voter, error) {
	v, err := n.lockVoter(route)
	if err != nil {
		return v, err
	}
	if err = v.checkLogRead(route); err != nil {
		v.mutex.Unlock()
	}
	return v, err
}

// confirmRecord first stores copied, unless that is nil.
func (n *Node) confirmRecord(request *wire.ConfirmRecord, copied *wire.Record) (wal.Sequence, error) {
	v, err := n.lockVoterForReader(&request.Route)
	if err != nil {
		return 0, err
	}
	defer v.mutex.Unlock()
	l := v.findLease()
	if copied != nil && !v.isHome {
		l, err = v.admitEpoch(request.Epoch, request.Reading, acceptor.GetRetention(v.leaseDuration))
	}
	switch {
	case err != nil:
		return 0, err
	case l == nil && v.isHome:
		return 0, fmt.Errorf("%w: the member has no lock object for %q, and may have purged it", wire.StatusStaleEpoch, v.name)
	case l == nil:
		return 0, wire.StatusNotFound
	}
	epoch := l.database.GetLock().Epoch
	if copied != nil {
		if epoch != request.Epoch {
			return 0, fmt.Errorf("%w: the member is at epoch %d of %q, expected %d for a copy", wire.StatusStaleEpoch, epoch, v.name, request.Epoch)
		}
		if _, err := l.database.PutRecoveredRecord(epoch, copied); err != nil {
			return 0, err
		}
	}
	return l.database.GetSequence(), acceptor.CheckConfirmation(epoch, l.database.GetSlot(request.Position.LSN), request)
}

// copyAndConfirmRecord serves a request with a source.
func (n *Node) copyAndConfirmRecord(request *wire.ConfirmRecord) error {
	sequence, err := n.confirmRecord(request, nil)
	if errors.Is(err, wire.StatusNotFound) || errors.Is(err, wire.StatusStaleEpoch) {
		var record *wire.Record
		if record, err = n.fetchRecord(request); err == nil {
			sequence, err = n.confirmRecord(request, record)
		}
	}
	if err != nil {
		return err
	}
	return n.locks.WaitDurable(sequence)
}

// fetchRecord requires a valid route.
func (n *Node) fetchRecord(request *wire.ConfirmRecord) (*wire.Record, error) {
	clusterMap, lsn := n.clusterMap.Load(), request.Position.LSN
	row := clusterMap.Groups[clusterMap.Layout.ResolveLogGroup(request.Name, request.Group)]
	if _, isMember := row.FindMember(request.Source); !isMember {
		return nil, fmt.Errorf("%w: the source %d is no member of group %d", wire.StatusNotReady, request.Source, row.Index)
	}
	read := &wire.ReadLog{Route: wire.Route{Name: request.Name, Group: request.Group}, FirstLSN: lsn, LastLSN: lsn}
	page, err := fetchFromSource[*wire.LogPage](n.ctx, n, transport.GetNodeEndpoint(clusterMap.GetNode(request.Source)), read)
	if err != nil {
		return nil, err
	}
	if len(page.Entries) == 0 || page.Entries[0].Epoch != request.Epoch || page.Entries[0].Record.Position != request.Position {
		return nil, fmt.Errorf("%w: %s has no such entry at LSN %d", wire.StatusStaleEpoch, request.Source.GetName(), lsn)
	}
	return &page.Entries[0].Record, nil
}

// finishTakeover acts as a client, because the reader's certificate may not allow it to take an epoch.
func (n *Node) finishTakeover(request *wire.FinishTakeover) error {
	v, err := n.lockHomeVoter(&request.Route)
	if err != nil {
		return err
	}
	v.mutex.Unlock()
	if !n.takeoverSlots.TryAcquire(1) {
		return fmt.Errorf("%w: it is finishing %d other takeovers", wire.StatusOverloaded, takeoverConcurrency)
	}
	defer n.takeoverSlots.Release(1)
	client := quorum.NewClient(quorum.Options{
		Network: n.options.Network, Clock: n.options.Clock, Logger: n.options.Logger, Host: n.options.ID.GetName(),
		Seeds: []transport.Endpoint{transport.GetNodeEndpoint(n.clusterMap.Load().GetNode(n.options.ID))}, Seed: n.bootID + n.takeoverCount.Add(1),
	})
	defer client.Close()
	client.AllowAdministration()
	return client.FinishTakeover(n.ctx, request.Name)
}

// takeoverConcurrency bounds the concurrent calls of finishTakeover, each of which holds a cluster map.
const takeoverConcurrency = 4

func (n *Node) pinChunks(request *wire.PinChunks) error {
	v, err := n.lockVoter(&request.Route)
	if err != nil {
		return err
	}
	defer v.mutex.Unlock()
	if l := v.findLease(); l != nil {
		return l.database.PinChunks(request.LSN, v.leaseDuration)
	}
	return nil
}
