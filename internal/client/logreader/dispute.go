package logreader

import (
	"context"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// KeepDisputedRecord makes the record with checksum prevail wherever a read would fail with a commitlog.DisputeError that lists it.
func (l *Loader) KeepDisputedRecord(checksum uint64) { l.keptChecksum.Store(checksum) }

// readDecidedUnion reads the headers of minCount of sources, and of as many more as a commitlog.Dispute needs. It returns their number.
func (r *Reader) readDecidedUnion(
	ctx context.Context, group *placement.Group, sources []commitlog.Source, minCount int, firstLSN uint64,
) (*commitlog.Union, int, error) {
	for count := minCount; count <= len(sources); count++ {
		union, err := commitlog.ReadHedgedUnion(ctx, sources, count, firstLSN, r.computeHedgeDelay())
		if err != nil || union.ResolveDisputes(group.CountMajority(), 0) == nil {
			return union, count, err
		}
		if count >= len(group.Members) {
			if err := union.FetchDisputedRecords(ctx); err != nil {
				return nil, 0, err
			}
			r.keptChecksum = r.progress.loader.keptChecksum.Load()
			if undecided := union.ResolveDisputes(group.CountMajority(), r.keptChecksum); undecided != nil {
				return nil, 0, cluster.MarkPermanent(undecided)
			}
			return union, count, nil
		}
	}
	// After this status, a takeover seals all members.
	return nil, 0, fmt.Errorf("%w: %d of %d members do not show which of two records was committed", wire.StatusCorrupt, len(sources), len(group.Members))
}
