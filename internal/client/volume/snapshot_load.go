package volume

import (
	"context"
	"fmt"
	"io"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// StageSnapshotLoad is StageBulkLoad for a new snapshot whose content, which may be empty, is not in the cluster.
// Like any snapshot it gets an origin and a creation time, but it shares no block.
func (v *Volume) StageSnapshotLoad(ctx context.Context, source *io.SectionReader) (*BulkLoad, error) {
	owner, isOwned := v.session.(quorumSession)
	if !isOwned || v.Exists() {
		return nil, fmt.Errorf("load of snapshot %q, expected an owned name without a database", v.name)
	}
	load := &BulkLoad{committer: v.committer, target: wire.Position{Size: uint64(source.Size())}}
	if err := v.adoptOrigin(ctx, owner, placement.GetDatabaseName(v.name)); err != nil {
		return nil, err
	}
	if err := load.appendIntent(ctx); err != nil {
		return nil, err
	}
	if err := load.writeShards(ctx, source); err != nil {
		return nil, err
	}
	return load, load.RestoreCopies(ctx, source)
}
