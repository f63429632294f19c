package lease

import (
	"context"
	"errors"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

// A contender's first record is its barrier, and its open succeeds only once a majority has that. If a majority has granted
// the owner a higher epoch and lacks the barrier, that open has failed for good, and the owner's next record outranks the barrier.

var errForeignBarrier = errors.New("the member has a contender's barrier")

func (l *Lease) hasForeignBarrier(state *wire.LockState) bool {
	committed, _ := l.log.GetPositions()
	return state.Last.LSN == committed.LSN+1 && l.log.IsForeign(state.Last)
}

// excludeForeignBarriers makes collector wait for a majority without a contender's barrier.
func (l *Lease) excludeForeignBarriers(collector *fanout.Collector) {
	check := collector.Check
	collector.Check = func(response *fanout.Response) error {
		if check != nil {
			if err := check(response); err != nil {
				return err
			}
		}
		if state, isState := response.Reply.Body.(*wire.LockState); isState && l.hasForeignBarrier(state) {
			return errForeignBarrier
		}
		return nil
	}
}

// checkNoSuccessor is checkNoForeignRecord for the responses of one group, except for a barrier that a majority lacks.
func (l *Lease) checkNoSuccessor(ctx context.Context, collector *fanout.Collector, majority int) error {
	listStates := func() []*wire.LockState {
		states := ListStates(collector.Successes, collector.Failures)
		if others := slices.DeleteFunc(slices.Clone(states), l.hasForeignBarrier); len(others) >= majority {
			return others
		}
		return states
	}
	lateProbeCtx, cancel := context.WithTimeout(ctx, timing.LateProbeTimeout)
	defer cancel()
	collector.AwaitCondition(lateProbeCtx, func() bool { return !slices.ContainsFunc(listStates(), l.hasForeignBarrier) })
	return l.checkNoForeignRecord(listStates())
}
