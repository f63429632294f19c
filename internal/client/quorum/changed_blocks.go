package quorum

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/client/shardclient"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ErrUnproven reports that the changes since a position are unknown, so every block may differ.
var ErrUnproven = shardclient.ErrUnproven

// ListChangedBlocks passes to addBlock each block that request selects. It sets the request's route.
func (s *Session) ListChangedBlocks(ctx context.Context, request wire.ListChangedBlocks, addBlock func(uint64)) error {
	if err := s.shards.ListChangedBlocks(ctx, request, addBlock); err != nil {
		return err
	}
	// Only under a valid lease can no replica have another history.
	return s.lease.CheckLease()
}

// ListChangedBlocks is that of Session, for the pinned log.
func (p *pinnedLog) ListChangedBlocks(ctx context.Context, request wire.ListChangedBlocks, addBlock func(uint64)) error {
	pin, release, err := p.BorrowPin(ctx, request.Shard)
	if err != nil {
		return err
	}
	defer release()
	return pin.ListChangedBlocks(ctx, request, addBlock)
}
