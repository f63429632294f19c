package sqlitevfs

// mainFileSlot is the read slot of a transaction that ignores the WAL. Another connection may restart the WAL beside it.
const mainFileSlot slotSet = 1 << 3

// countReadableFrames returns a number of frames that covers those of the running transaction, and that stay readable until its end.
func (h *walHandle) countReadableFrames() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case bool(h.state.has_written):
		return len(h.framePages)
	case h.state.held_slots&mainFileSlot != 0:
		return 0
	default:
		return h.committedCount
	}
}
