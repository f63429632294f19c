package placement

import "sync/atomic"

// HistoryTracker holds the latest known state of one history. It never changes to a conflicting one. It is safe for concurrent use.
type HistoryTracker struct {
	current atomic.Pointer[History]
}

// NewHistoryTracker returns a tracker that starts at history.
func NewHistoryTracker(history History) *HistoryTracker {
	tracker := &HistoryTracker{}
	tracker.current.Store(&history)
	return tracker
}

// GetHistory returns the same pointer until the history advances.
func (t *HistoryTracker) GetHistory() *History { return t.current.Load() }

// AdoptHistory advances to other if that is later. It wraps ErrHistoryConflict if the two conflict.
func (t *HistoryTracker) AdoptHistory(other *History) error {
	for {
		current := t.current.Load()
		merged, err := current.MergeHistory(other)
		if err != nil || merged == current || t.current.CompareAndSwap(current, merged) {
			return err
		}
	}
}
