package shardstore

import "errors"

// noteTruncation records that file ends before the blocks that state expects in it. A
// write can extend the file again, after which only the checksums reveal the lost blocks.
func noteTruncation(shard *shard, file *shardFile, state *header) {
	if size, err := file.GetSize(); state.FileExtent > 0 && (err != nil || size < getBlockOffset(state.FileExtent-1)+blockSize) {
		shard.wasTruncated.Store(true)
	}
}

// InspectFile empties a replica whose file is missing, stale or another shard's. It reads no block, and reports
// whether the file has been too short at any time since the store was opened. VerifyBlocks then finds the lost blocks.
func (s *Store) InspectFile(key Key) (wasTruncated bool, err error) {
	shard := s.findShard(key)
	if shard == nil {
		return false, nil
	}
	err = s.readSnapshot(shard, span{}, readOnce, func(w *window, _ span) error {
		if w.file != nil {
			noteTruncation(shard, w.file, &shard.header)
		}
		return nil
	})
	if errors.Is(err, errInvalidFile) && shard.getHeader().FileExtent == 0 {
		return false, nil
	}
	return shard.wasTruncated.Load(), err
}
