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
		s.markUnverified(shard, maxBlockCount, urgencyRequired)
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
	s.mutex.Lock()
	isSuspect := s.urgencies[shard] == urgencyRequired
	s.mutex.Unlock()
	shard.mutex.RLock()
	s.freeUnusedWindows(shard)
	err = s.identifyFiles(shard, isSuspect)
	shard.mutex.RUnlock()
	err = s.handleReadError(shard, err)
	if errors.Is(err, errInvalidFile) && shard.getHeader().FileExtent == 0 {
		return false, nil
	}
	return shard.wasTruncated.Load(), err
}
