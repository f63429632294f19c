package volume

import (
	"context"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ReadRecordChecksums returns, by index, the new checksum of each block that record writes. record is in the log of reader's current read.
func ReadRecordChecksums(ctx context.Context, reader *quorum.Reader, record *wire.Record) (map[uint64]uint64, error) {
	content, err := decodePayload(record.Payload, reader.GetLayout(), nil)
	if err != nil {
		return nil, err
	}
	checksums := map[uint64]uint64{}
	addChanges := func(changes []change) {
		for _, changed := range changes {
			checksums[changed.Index] = changed.Checksum
		}
	}
	if addChanges(content.changes); content.chunks == nil {
		return checksums, nil
	}
	store := chunkStore{database: &database{session: readerSession{Reader: reader}}}
	for _, reference := range slices.Concat(content.chunks.ChunksByShard...) {
		changes, err := store.downloadChunk(ctx, reference)
		if err != nil {
			return nil, err
		}
		addChanges(changes)
	}
	return checksums, nil
}
