package logstore

import "github.com/pumice-fleetworks/picket/internal/node/wal"

// GetLogs returns the store's logs, for their positions. The caller must not append to them.
func (s *Store) GetLogs() (commitLog, chunkLog *wal.Log) { return s.commitLog, s.chunkLog }
