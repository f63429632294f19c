package quorum

import (
	"context"
	"slices"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/client/lease"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// deleterHostSuffix ends the wire.Owner.Host of an open with OpenOptions.AnnouncesDeletion.
const deleterHostSuffix = " (db delete)"

// Deleter says whether an open with OpenOptions.AnnouncesDeletion can still delete a database.
// It needs no lease for that: it can regain a lapsed one, and a takeover can commit a record that it has left on a minority.
type Deleter int

// The results of FindDeleter.
const (
	// DeleterAbsent means that no such open has succeeded, or that a later owner's barrier has fenced it.
	DeleterAbsent Deleter = iota
	// DeleterPossible means that the log ends with an empty record, as a deleter's does, and an unfinished takeover has replaced that owner's lock.
	DeleterPossible
	// DeleterPresent means that such an open has the latest epoch.
	DeleterPresent
)

// IsLeasedToDeleter reports whether an open with OpenOptions.AnnouncesDeletion holds the lease of state.
func IsLeasedToDeleter(state wire.LockState) bool {
	return !state.Lock.IsReleased && state.RemainingLease > 0 && strings.HasSuffix(state.Lock.Owner.Host, deleterHostSuffix)
}

// FindDeleter covers each open of name that has succeeded before the call. It may wrap ErrNotFound.
func (c *Client) FindDeleter(ctx context.Context, name string) (Deleter, error) {
	var states []*wire.LockState
	err := c.cluster.RetryOperation(ctx, func(ctx context.Context, view *cluster.View) error {
		probes := c.cluster.ProbeMembers(view, cluster.GetHomeAddress(name))
		err := probes.AwaitSuccesses(ctx, view.GetLockGroup(name).CountMajority())
		states = lease.ListStates(probes.Successes)
		return err
	})
	if err != nil {
		return DeleterAbsent, err
	}
	home := lease.MergeStates(states)
	// Contenders can choose the same epoch.
	if slices.ContainsFunc(states, func(state *wire.LockState) bool {
		return state.Lock.Epoch == home.Lock.Epoch && strings.HasSuffix(state.Lock.Owner.Host, deleterHostSuffix)
	}) {
		return DeleterPresent, nil
	}
	if home.Last == home.Checkpoint.Position && home.Last.Next == placement.HomeGroup {
		return DeleterAbsent, nil
	}
	epochs, err := c.listEmptyEndEpochs(ctx, name)
	if slices.ContainsFunc(epochs, func(epoch uint64) bool { return epoch != home.Lock.Epoch }) {
		return DeleterPossible, nil
	}
	return DeleterAbsent, err
}

// listEmptyEndEpochs returns the OriginEpoch of each empty record above the checkpoint that may be the last commit.
func (c *Client) listEmptyEndEpochs(ctx context.Context, name string) (epochs []uint64, err error) {
	reader, err := c.OpenReader(ctx, name)
	if err != nil {
		return nil, err
	}
	defer reader.ReleasePins()
	log, err := reader.BeginRead(ctx)
	if err != nil {
		return nil, err
	}
	if reader.EndRead(); log.OmittedEpoch != 0 {
		epochs = append(epochs, log.OmittedEpoch)
	}
	if index := len(log.Records) - 1; index >= 0 && len(log.Records[index].Payload) == 0 {
		epochs = append(epochs, log.Records[index].OriginEpoch)
	}
	return epochs, nil
}
