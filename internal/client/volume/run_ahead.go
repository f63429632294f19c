package volume

import "github.com/pumice-fleetworks/picket/internal/client/readahead"

// RunAheadSource is a volume's cache and prefetches, for package runahead.
type RunAheadSource struct {
	*readahead.Tracker
	state *committedState
}

// GetRunAheadSource returns a view that stays safe to use after Close.
func (v *Volume) GetRunAheadSource() RunAheadSource {
	return RunAheadSource{v.reader.readAhead, &v.state}
}

// GetSize returns the committed size in bytes.
func (s RunAheadSource) GetSize() int64 { return s.state.getSize() }

// RetainBytes counts a use of the cached blocks that have size bytes at offset.
func (s RunAheadSource) RetainBytes(offset int64, size int) {
	for block := offset / blockSize; block*blockSize < offset+int64(size); block++ {
		s.state.cache.Visit(s.state.getKey(uint64(block)), func([]byte) {})
	}
}
