package shardstore

import "github.com/pumice-fleetworks/picket/internal/node/wal"

// GetLog returns the store's log, for its position, or nil before the end of Recover. The caller must not append to it.
func (s *Store) GetLog() *wal.Log {
	if !s.IsRecovered() {
		return nil
	}
	return s.log
}
