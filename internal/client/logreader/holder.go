package logreader

import (
	"cmp"
	"context"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// maxHolderRecordCount bounds the records that tryReadFromHolder requests. Each can cost a disk read.
const maxHolderRecordCount = 128

// tryReadFromHolder returns the commits after known in one round trip: it reads them from the member that has the most,
// while the group votes on the last. It gives up unless that member is timely, they are all in one group, and a majority holds the last or lacks it.
func (r *Reader) tryReadFromHolder(ctx context.Context, homeProbes *fanout.Collector, known wire.Position) (commits []wire.Record, isComplete bool) {
	responses, err := r.fetchResponses(ctx, known.Next)
	if err != nil {
		return nil, false
	}
	getState := func(response fanout.Response) *wire.LockState { return response.Reply.Body.(*wire.LockState) }
	holder := slices.MaxFunc(responses, func(a, b fanout.Response) int { return cmp.Compare(getState(a).Last.LSN, getState(b).Last.LSN) })
	state := getState(holder)
	if state.Last.LSN <= known.LSN || state.Last.LSN > known.LSN+maxHolderRecordCount || r.progress.loader.isLate(holder.Node) {
		return nil, false
	}
	view, address := r.lease.Client.GetView(), cluster.LogAddress{Name: r.lease.Name, Group: known.Next}
	group := view.GetLogGroup(address)
	votes := r.sendConfirmation(view, address, wire.ConfirmRecord{Epoch: state.Lock.Epoch, Position: state.Last})
	pageCtx, cancel := context.WithTimeout(ctx, r.computeHedgeDelay())
	defer cancel()
	page, err := r.fetchPage(pageCtx, address, group, holder.Node, wire.ReadLog{FirstLSN: known.LSN + 1, LastLSN: state.Last.LSN})
	if err != nil {
		return nil, false
	}
	last := known
	for _, entry := range page.Entries {
		if record := entry.Record; record.PreviousChecksum == last.Checksum && record.Next == known.Next && record.ComputeChecksum() == record.Checksum {
			commits, last = append(commits, record), record.Position
		}
	}
	if last != state.Last {
		return nil, false
	}
	majority := group.CountMajority()
	if awaitVotes(ctx, votes, majority); countAbsences(votes) >= majority {
		return commits[:len(commits)-1], true
	}
	return commits, len(votes.Successes) >= majority && isEpochCurrent(ctx, homeProbes, view.Groups[r.lease.HomeGroup].CountMajority(), state.Lock.Epoch)
}
