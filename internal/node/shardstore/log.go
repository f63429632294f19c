package shardstore

import "github.com/pumice-fleetworks/picket/internal/node/wal"

// GetLog returns the store's log, for its position. The caller must not append to it.
func (s *Store) GetLog() *wal.Log { return s.log }
