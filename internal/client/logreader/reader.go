// Package logreader seals and reads the commit log of a database in every group that it has moved to, and reads its chunks.
package logreader

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// Reader is one attempt to read a database's log, from the checkpoint in its home group through every group that it has moved to.
type Reader struct {
	lease *lease.Lease
	// term precedes the request to the home group.
	term lease.Term
	// sealEpoch is the epoch at which the reader seals each group. With 0 it has no side effects.
	sealEpoch uint64
	// groups starts with the home group.
	groups []groupResponses
	// progress is shared by the attempts of an open. Any other reader creates its own when it first reads.
	progress *Progress
	// isBesideOwner says that the log may grow during the read, and that no later seal checks the result.
	isBesideOwner bool
	// earlyProbes were sent together with the home group's.
	earlyProbes map[placement.LogGroup]*fanout.Collector
	// lastEntry has the highest LSN that readGroup has returned.
	lastEntry wire.LogEntry
	// keptChecksum is that of the record that an operator's choice has selected in a dispute, or 0.
	keptChecksum uint64
	// endTime becomes commitlog.Union.EndTime.
	endTime time.Time
	// startTime is that of the reader's creation.
	startTime time.Time
}

// groupResponses holds the lock states of a majority of one group.
type groupResponses struct {
	group     placement.LogGroup
	responses []fanout.Response
}

// NewReader returns a reader that starts from grant. It seals each group at the epoch of grant, unless that is 0.
func NewReader(ownerLease *lease.Lease, grant lease.Grant) *Reader {
	return &Reader{
		lease: ownerLease, term: grant.Term, sealEpoch: grant.Epoch,
		groups: []groupResponses{{placement.HomeGroup, grant.Responses}}, startTime: time.Now(),
	}
}

func (p *Progress) newReader(ownerLease *lease.Lease, grant lease.Grant) *Reader {
	reader := NewReader(ownerLease, grant)
	reader.progress = p
	return reader
}

// SealEnd implements lease.Log.SealEnd for the log of the reader's lease. Until a group is sealed,
// commits under the previous epoch can continue, and move the log again.
func (r *Reader) SealEnd(ctx context.Context) ([]*wire.LockState, error) {
	for groupCount := 0; groupCount < len(r.groups); {
		groupCount = len(r.groups)
		committed, inFlight := r.lease.GetLog().GetPositions()
		for _, group := range []placement.LogGroup{committed.Next, inFlight.Next} {
			if _, err := r.fetchResponses(ctx, group); err != nil {
				return nil, err
			}
		}
	}
	return r.listAllStates(), nil
}

// fetchResponses returns the states of a majority of group, which it seals or probes at most once.
func (r *Reader) fetchResponses(ctx context.Context, group placement.LogGroup) ([]fanout.Response, error) {
	if index := slices.IndexFunc(r.groups, func(known groupResponses) bool { return known.group == group }); index >= 0 {
		return r.groups[index].responses, nil
	}
	client, address := r.lease.Client, cluster.LogAddress{Name: r.lease.Name, Group: group}
	var responses []fanout.Response
	err := client.RetryOperation(ctx, func(_ context.Context, view *cluster.View) (err error) {
		ctx, cancel := context.WithTimeout(ctx, timing.LogRequestTimeout)
		defer cancel()
		requests := r.earlyProbes[group]
		if delete(r.earlyProbes, group); requests == nil {
			requests = client.SendToMembers(view, address, transport.ClassControl, r.buildSeal)
		}
		responses, err = r.lease.AwaitStates(ctx, view.GetLogGroup(address), requests)
		// While members catch up, repeating the whole takeover would take five times as many requests from their time.
		if err == nil || errors.Is(err, wire.StatusNotReady) && !errors.Is(err, wire.StatusStaleReading) && !errors.Is(err, wire.StatusStaleEpoch) {
			return err
		}
		return cluster.MarkPermanent(err)
	})
	if err == nil {
		r.groups = append(r.groups, groupResponses{group, responses})
	}
	return responses, err
}

func (r *Reader) buildSeal(route wire.Route, receiver placement.NodeID) wire.Message {
	route.Reading = r.term.Readings.GetReading(receiver).Node
	if r.isBesideOwner {
		return &wire.ProbeLog{Route: route}
	} else if r.sealEpoch == 0 {
		return &wire.Probe{Route: route}
	}
	return &wire.Seal{Route: route, Epoch: r.sealEpoch}
}

// listAllStates returns the states from all groups that the reader has asked.
func (r *Reader) listAllStates() (states []*wire.LockState) {
	for _, known := range r.groups {
		states = append(states, lease.ListStates(known.responses)...)
	}
	return states
}

func (r *Reader) listHomeStates() []*wire.LockState { return lease.ListStates(r.groups[0].responses) }

func (r *Reader) isOnHomeMajority(checkpoint wire.Checkpoint) bool {
	holders := slices.DeleteFunc(r.listHomeStates(), func(state *wire.LockState) bool { return state.Checkpoint.LSN < checkpoint.LSN })
	return len(holders) >= r.lease.Client.GetView().GetLockGroup(r.lease.Name).CountMajority()
}

// readLog returns the records above the checkpoint. It fails if one has an epoch above maxEpoch.
func (r *Reader) readLog(ctx context.Context, maxEpoch uint64) (*Recovery, error) {
	home, err := r.readGroup(ctx, placement.HomeGroup, 1)
	if err != nil {
		return nil, err
	}
	records, err := commitlog.FollowChain(home, maxEpoch, func(group placement.LogGroup) (*commitlog.Union, error) {
		return r.readGroup(ctx, group, home.Checkpoint.LSN+1)
	})
	if err != nil {
		return nil, err
	}
	return &Recovery{Checkpoint: home.Checkpoint, Records: records}, nil
}

// readGroup combines the logs of a majority of logGroup from firstLSN on.
func (r *Reader) readGroup(ctx context.Context, logGroup placement.LogGroup, firstLSN uint64) (*commitlog.Union, error) {
	responses, err := r.fetchResponses(ctx, logGroup)
	if err != nil {
		return nil, err
	}
	merged := lease.MergeStates(lease.ListStates(responses))
	if merged.Last.LSN <= merged.Checkpoint.LSN || r.isBesideOwner && merged.Last.LSN < firstLSN {
		return &commitlog.Union{Checkpoint: merged.Checkpoint}, nil
	}
	if r.progress == nil {
		r.progress = NewLoader(r.lease.Client).ResumeProgress(r.lease.Name)
	}
	view, address := r.lease.Client.GetView(), cluster.LogAddress{Name: r.lease.Name, Group: logGroup}
	group := view.GetLogGroup(address)
	var sources []commitlog.Source
	for _, node := range r.listSources(group, responses) {
		sources = append(sources, func(ctx context.Context, request wire.ReadLog) (*wire.LogPage, error) {
			if r.isBesideOwner {
				// A later record can reach one source after its predecessor has missed the reads of the others.
				request.LastLSN = min(request.LastLSN, merged.Last.LSN)
			}
			return r.fetchPage(ctx, address, group, node, request)
		})
	}
	union, sourceCount, err := r.readDecidedUnion(ctx, group, sources, len(responses), firstLSN)
	if err != nil {
		return nil, err
	}
	if union.EndTime = r.endTime; merged.Last.Next != logGroup {
		// The log continues in another group, which usually has most of its records.
		union.EndTime = time.Now().Add(time.Until(r.endTime) / 4)
	}
	r.progress.restorePayloads(union.Entries)
	union.ExcludesUnreadable = true
	err = union.FetchPayloads(ctx, func(indexes []int) bool { return sourceCount-len(indexes) >= group.CountMajority() })
	r.progress.savePayloads(union.Entries)
	if count := len(union.Entries); count > 0 && union.Entries[count-1].Record.LSN > r.lastEntry.Record.LSN {
		r.lastEntry = union.Entries[count-1]
	}
	return union, err
}

func (r *Reader) fetchPage(ctx context.Context, address cluster.LogAddress, group *placement.Group, node placement.NodeID, request wire.ReadLog) (*wire.LogPage, error) {
	member, _ := group.FindMember(node) // A node that has left the group refuses the zero Member.
	request.Route = address.GetRoute(group, member)
	request.Reading = r.term.Readings.GetReading(node).Node
	return r.progress.loader.fetchPage(ctx, node, &request)
}

// reuseLog returns what readLog would if prefetched has it, and otherwise nil. The last record's
// checksum covers the whole chain, so it suffices that the members with the highest LSN agree on it.
func (r *Reader) reuseLog(ctx context.Context, prefetched *Recovery) (*Recovery, error) {
	checkpoint := lease.MergeStates(r.listHomeStates()).Checkpoint
	if prefetched == nil || checkpoint.Position != prefetched.Checkpoint.Position {
		return nil, nil
	}
	positions := prefetched.ListPositions()
	for _, position := range positions {
		if _, err := r.fetchResponses(ctx, position.Next); err != nil {
			return nil, err
		}
	}
	states, last := r.listAllStates(), positions[len(positions)-1]
	hasConflictingRecord := slices.ContainsFunc(states, func(state *wire.LockState) bool { return state.Last.LSN == last.LSN && state.Last != last })
	if merged := lease.MergeStates(states); hasConflictingRecord || merged.Last != last || merged.Checkpoint.LSN > checkpoint.LSN {
		return nil, nil
	}
	return &Recovery{Checkpoint: checkpoint, Records: slices.Clip(prefetched.Records)}, nil
}
