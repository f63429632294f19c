package lease

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// A restore of all servers takes epochs and LSNs back, and replaces every node's process. So only a process that the lease has
// verified gets a deadline, may adopt its claim, and counts in its renewals. A process is verified if the client knew
// of it before a verified majority renewed the lease, or before verifyHistory found the owner's state on a majority.

// ErrHistoryLost is wrapped by the failure of a lease whose grant, last commit or checkpoint the nodes no longer have.
var ErrHistoryLost = errors.New("the nodes have been restored to an earlier state")

// processSet holds the node processes that the client knew at one moment.
type processSet struct {
	clusterMap *placement.Map
	readings   cluster.ClockReadings
}

// listProcesses returns the processes that were known at the start of t, and the senders of responses.
func (t *Term) listProcesses(responses ...fanout.Response) *processSet {
	set := &processSet{t.clusterMap, t.Readings}
	for _, response := range responses {
		if !set.hasProcess(response.Node, response.Reply.Clock.BootID) {
			set.readings = set.readings.ReplaceReading(response.Node, response.Reply.Clock)
		}
	}
	return set
}

func (s *processSet) hasProcess(node placement.NodeID, bootID uint64) bool {
	if s == nil {
		return false
	}
	row := s.clusterMap.GetNode(node)
	return row != nil && row.BootID == bootID || s.readings.GetReading(node).Node.BootID == bootID
}

func (l *Lease) isProcessVerified(node placement.NodeID, bootID uint64) bool {
	return l.verifiedProcesses.Load().hasProcess(node, bootID)
}

// GetVerificationCount returns a number that rises before the lease accepts processes that may follow a restore of all servers.
func (l *Lease) GetVerificationCount() uint64 { return l.verificationCount.Load() }

// convertDeadline returns the deadline of term on the clock of receiver, or a time that it refuses if its process is not verified.
func (l *Lease) convertDeadline(term *Term, view *cluster.View, receiver placement.NodeID) wire.NodeTime {
	deadline := view.GetPeer(receiver).ConvertDeadline(term.deadline)
	if deadline.BootID == 0 || l.isProcessVerified(receiver, deadline.BootID) {
		return deadline
	}
	l.RequestRenewal()
	return wire.NodeTime{}
}

// verifyResponders calls verifyHistory unless verified processes have sent all responses.
func (l *Lease) verifyResponders(ctx context.Context, view *cluster.View, responses []fanout.Response) error {
	if slices.ContainsFunc(responses, func(response fanout.Response) bool {
		return !l.isProcessVerified(response.Node, response.Reply.Clock.BootID)
	}) {
		return l.verifyHistory(ctx, view)
	}
	return nil
}

// startVerification makes one attempt of verifyHistory in the background, unless one is running.
func (l *Lease) startVerification() {
	if s := l.state.Load(); s.failure != nil || time.Now().Before(s.unknownLeaseEnd) || l.isVerifying.Swap(true) {
		return
	}
	l.Client.StartBackground(func() {
		defer l.isVerifying.Store(false)
		defer panics.Recover(l.setFailure)
		ctx, cancel := context.WithTimeout(l.Client.GetContext(), timing.FirstAttemptTimeout)
		defer cancel()
		if err := l.verifyHistory(ctx, l.Client.GetView()); err != nil {
			l.Client.Logger.Debug("cannot verify the restarted nodes", "database", l.Name, "error", err)
			return
		}
		l.RequestRenewal()
	})
}

// verifyHistory verifies the known processes if the nodes have the owner's grant, checkpoint and last commit,
// and fails the lease if they lack one. It stores nothing. Each was on a majority, so any majority shows it.
func (l *Lease) verifyHistory(ctx context.Context, view *cluster.View) error {
	term, start, checkpointLSN := StartTerm(l.Client), l.state.Load(), l.log.GetStoredCheckpointLSN()
	committed, inFlight := l.log.GetPositions()
	responses, err := l.probeHistory(ctx, view, placement.HomeGroup, start.knowsLogEnd)
	if err != nil {
		return err
	}
	states := ListStates(responses)
	// A later owner can have taken the same epoch, and its barrier is then identical.
	hasGrant := func(state *wire.LockState) bool {
		return state.Lock.Epoch > start.epoch || state.Floors.Epoch >= start.epoch || state.Lock.Epoch == start.epoch && state.Lock.Owner.Token == start.getToken(start.epoch)
	}
	if !slices.ContainsFunc(states, hasGrant) {
		return l.RecordFailure(fmt.Errorf("%w: a majority of group %d lacks this owner's grant of epoch %d", ErrHistoryLost, l.HomeGroup, start.epoch))
	}
	// A takeover has read the log under its grant, so the grant suffices.
	if start.knowsLogEnd {
		if err := l.checkNotPurged(Grant{Responses: responses}, committed); err != nil {
			return err
		}
		if MergeStates(states).Checkpoint.LSN < checkpointLSN {
			return l.RecordFailure(fmt.Errorf("%w: a majority of group %d lacks the checkpoint at LSN %d", ErrHistoryLost, l.HomeGroup, checkpointLSN))
		}
		if err := l.verifyLastCommit(ctx, view, states, committed, inFlight); err != nil {
			return err
		}
	}
	if err := l.checkNoUnknownSuccessor(view, states); err != nil {
		return err
	}
	l.verificationCount.Add(1)
	l.verifiedProcesses.Store(term.listProcesses(responses...))
	return nil
}

// verifyLastCommit looks for committed in homeStates, and then in the group that stored it. Both positions precede the probe of homeStates.
func (l *Lease) verifyLastCommit(ctx context.Context, view *cluster.View, homeStates []*wire.LockState, committed, inFlight wire.Position) error {
	// A record's checksum covers its predecessors.
	hasCommit := func(state *wire.LockState) bool {
		return state.Last == committed || state.Last.LSN > committed.LSN && !l.log.IsForeign(state.Last)
	}
	isFound := slices.ContainsFunc(homeStates, hasCommit)
	if group := l.log.FindLogGroup(committed.LSN); !isFound && group != placement.HomeGroup {
		responses, err := l.probeHistory(ctx, view, group, true)
		if err != nil {
			return err
		}
		isFound = slices.ContainsFunc(ListStates(responses), hasCommit)
	}
	switch latest, _ := l.log.GetPositions(); {
	case latest.LSN > inFlight.LSN:
		return nil // Verified processes have stored a record that was sent after the probes' start.
	case latest != committed || !isFound && l.log.GetStoredCheckpointLSN() > MergeStates(homeStates).Checkpoint.LSN:
		return fmt.Errorf("%w: the log of %q has changed during the search for LSN %d", cluster.ErrUnavailable, l.Name, committed.LSN)
	case !isFound:
		return l.RecordFailure(fmt.Errorf("%w: the log lacks this owner's commit at LSN %d", ErrHistoryLost, committed.LSN))
	}
	return nil
}

// probeHistory returns the states of a majority of group. With knowsLogEnd, none of them ends with another owner's later record.
func (l *Lease) probeHistory(ctx context.Context, view *cluster.View, group placement.LogGroup, knowsLogEnd bool) ([]fanout.Response, error) {
	address := cluster.LogAddress{Name: l.Name, Group: group}
	probes, majority := l.Client.ProbeMembers(view, address), view.GetLogGroup(address).CountMajority()
	if knowsLogEnd {
		l.excludeForeignBarriers(probes)
	}
	err := probes.AwaitSuccesses(ctx, majority)
	if knowsLogEnd {
		if failure := l.checkNoSuccessor(ctx, probes, majority); failure != nil {
			return nil, failure
		}
	}
	return probes.Successes, err
}
