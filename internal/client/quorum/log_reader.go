package quorum

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// logRequestTimeout bounds a seal or the read of one log page, after which the open starts again with another majority.
const logRequestTimeout = 4 * time.Second

// logReader is one attempt to read a database's log, from the checkpoint in its home group through every group that it has moved to.
type logReader struct {
	session *Session
	// term precedes the request to the home group.
	term *leaseTerm
	// sealEpoch is the epoch at which the reader seals each group. With 0 it has no side effects.
	sealEpoch uint64
	// groups starts with the home group.
	groups []groupResponses
}

// groupResponses holds the lock states of a majority of one group.
type groupResponses struct {
	group     placement.LogGroup
	responses []fanout.Response
}

// newUnsealedReader returns a reader without side effects, from the responses of a home majority.
func (s *Session) newUnsealedReader(term *leaseTerm, responses []fanout.Response) *logReader {
	return &logReader{session: s, term: term, groups: []groupResponses{{placement.HomeGroup, responses}}}
}

// prefetchLog returns nil after an error. Only reuseLog makes the result trustworthy, so the clock readings need no confirmation.
func (s *Session) prefetchLog(ctx context.Context, responses []fanout.Response) *Recovery {
	const maxAttemptCount = 3
	for range maxAttemptCount {
		if log, err := s.newUnsealedReader(s.client.startLeaseTerm(), responses).readLog(ctx, math.MaxUint64); !errors.Is(err, wire.StatusStaleReading) {
			return log
		}
	}
	return nil
}

// fetchResponses returns the states of a majority of group, which it seals or probes at most once.
func (r *logReader) fetchResponses(ctx context.Context, group placement.LogGroup) ([]fanout.Response, error) {
	if index := slices.IndexFunc(r.groups, func(known groupResponses) bool { return known.group == group }); index >= 0 {
		return r.groups[index].responses, nil
	}
	ctx, cancel := context.WithTimeout(ctx, logRequestTimeout)
	defer cancel()
	client := r.session.client
	view := client.view.Load()
	return r.addResponses(ctx, view, group, client.sendToMembers(view, logAddress{r.session.name, group}, transport.LaneControl, r.buildSeal))
}

func (r *logReader) buildSeal(route wire.Route, receiver placement.NodeID) wire.Message {
	if r.sealEpoch == 0 {
		return &wire.Probe{Route: route}
	}
	route.Reading = r.term.readings.getReading(receiver).node
	return &wire.Seal{Route: route, Epoch: r.sealEpoch}
}

func (r *logReader) addResponses(ctx context.Context, view *clusterView, group placement.LogGroup, collector *fanout.Collector) ([]fanout.Response, error) {
	collector.Check = fanout.RequireBody[*wire.LockState]
	if r.session.awaitsAllGrants {
		collector.AwaitAll(ctx)
	}
	if err := collector.AwaitSuccesses(ctx, view.getLogGroup(logAddress{r.session.name, group}).CountMajority()); err != nil {
		return nil, err
	}
	r.groups = append(r.groups, groupResponses{group, collector.Successes})
	return collector.Successes, nil
}

// listStates returns the states from all groups that the reader has asked.
func (r *logReader) listStates() (states []*wire.LockState) {
	for _, known := range r.groups {
		states = append(states, listStates(known.responses)...)
	}
	return states
}

func (r *logReader) listHomeStates() []*wire.LockState { return listStates(r.groups[0].responses) }

func (r *logReader) isOnHomeMajority(checkpoint wire.Checkpoint) bool {
	holders := slices.DeleteFunc(r.listHomeStates(), func(state *wire.LockState) bool { return state.Checkpoint.LSN < checkpoint.LSN })
	return len(holders) >= r.session.client.view.Load().getLockGroup(r.session.name).CountMajority()
}

// readLog returns the records above the checkpoint. It fails if one has an epoch above maxEpoch.
func (r *logReader) readLog(ctx context.Context, maxEpoch uint64) (*Recovery, error) {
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
func (r *logReader) readGroup(ctx context.Context, logGroup placement.LogGroup, firstLSN uint64) (*commitlog.Union, error) {
	responses, err := r.fetchResponses(ctx, logGroup)
	if err != nil {
		return nil, err
	}
	if merged := mergeStates(listStates(responses)); merged.Last.LSN <= merged.Checkpoint.LSN {
		return &commitlog.Union{Checkpoint: merged.Checkpoint}, nil
	}
	client, address := r.session.client, logAddress{r.session.name, logGroup}
	view := client.view.Load()
	group := view.getLogGroup(address)
	sources := make([]commitlog.Source, len(responses))
	for index, response := range responses {
		member, _ := group.FindMember(response.Node) // A node that has left the group refuses the zero Member.
		sources[index] = func(ctx context.Context, request wire.ReadLog) (*wire.LogPage, error) {
			ctx, cancel := context.WithTimeout(ctx, logRequestTimeout)
			defer cancel()
			request.Route = address.getRoute(group, member)
			request.Reading = r.term.readings.getReading(response.Node).node
			return transport.Fetch[*wire.LogPage](ctx, client.options.Network, view.endpoints[response.Node-1], transport.LaneBulk, &request)
		}
	}
	union, err := commitlog.ReadUnion(ctx, sources, firstLSN)
	if err != nil {
		return nil, err
	}
	if union.RivalCopyCount > 0 && union.RivalCopyCount+len(group.Members)-len(sources) >= group.CountMajority() {
		return nil, fmt.Errorf("%w: %d of %d members do not show which of two last records was committed", wire.StatusCorrupt, len(sources), len(group.Members))
	}
	return union, union.FetchPayloads(ctx, func(indexes []int) bool { return len(sources)-len(indexes) >= group.CountMajority() })
}

// reuseLog returns what readLog would if prefetched has it, and otherwise nil. The last record's
// checksum covers the whole chain, so it suffices that the members with the highest LSN agree on it.
func (r *logReader) reuseLog(ctx context.Context, prefetched *Recovery) (*Recovery, error) {
	checkpoint := mergeStates(r.listHomeStates()).Checkpoint
	if prefetched == nil || checkpoint.Position != prefetched.Checkpoint.Position {
		return nil, nil
	}
	positions := prefetched.listPositions()
	for _, position := range positions {
		if _, err := r.fetchResponses(ctx, position.Next); err != nil {
			return nil, err
		}
	}
	states, last := r.listStates(), positions[len(positions)-1]
	hasConflictingRecord := slices.ContainsFunc(states, func(state *wire.LockState) bool { return state.Last.LSN == last.LSN && state.Last != last })
	if merged := mergeStates(states); hasConflictingRecord || merged.Last != last || merged.Checkpoint.LSN > checkpoint.LSN {
		return nil, nil
	}
	return &Recovery{Checkpoint: checkpoint, Records: slices.Clip(prefetched.Records)}, nil
}
