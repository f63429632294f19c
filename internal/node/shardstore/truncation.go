package shardstore

import "errors"

// noteTruncation records that file ends before the slot extent. A
// write can extend the file again, after which only the checksums reveal the lost blocks.
// extent excludes the slots that the shard no longer needs, because a fold truncates the file before it logs the new FileExtent.
func (s *Store) noteTruncation(shard *shard, file *shardFile, extent slot) error {
	size, err := file.GetSize()
	if err != nil {
		return s.reportOpenError(shard, err)
	}
	if extent > 0 && size < getFileSize(extent) && !shard.wasTruncated.Swap(true) {
		s.markUnverified(shard, maxBlockCount)
	}
	return nil
}

// InspectFile empties a replica whose file is missing, stale or another shard's. It reads no block, and reports
// whether the file has been too short at any time since the store was opened. VerifyBlocks then finds the lost blocks.
func (s *Store) InspectFile(key Key) (wasTruncated bool, err error) {
	shard := s.findShard(key)
	if shard == nil {
		return false, nil
	}
	err = s.readSnapshot(shard, span{}, readOnce, func(*window, span) error {
		s.freeUnusedWindows(shard)
		return s.identifyFiles(shard)
	})
	if errors.Is(err, errInvalidFile) && shard.getHeader().FileExtent == 0 {
		return false, nil
	}
	return shard.wasTruncated.Load(), err
}
