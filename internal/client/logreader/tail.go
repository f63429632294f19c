package logreader

import (
	"cmp"
	"context"
	"math"

	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ReadTail returns the records that a takeover would find after the committed record at position.
func (r *Reader) ReadTail(ctx context.Context, position wire.Position) ([]wire.Record, error) {
	readGroup := func(group placement.LogGroup) (*commitlog.Union, error) {
		return r.readGroup(ctx, group, position.LSN+1)
	}
	home, err := readGroup(placement.HomeGroup)
	if err != nil {
		return nil, err
	}
	if err := commitlog.CheckTrim(home.Checkpoint.LSN, position.LSN); err != nil {
		return nil, err
	}
	home.Checkpoint.Position = position
	return commitlog.FollowChain(home, cmp.Or(r.sealEpoch, math.MaxUint64), readGroup)
}
