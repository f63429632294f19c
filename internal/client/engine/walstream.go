package engine

// A writer passes the pages of its frames straight to a volume transaction, the stream, which
// keeps only their deltas. Nothing reads the frames of a usual commit, so that saves a copy of
// each page; see journal/client-commit-path.md. Any other use of the frames ends the stream.

// streamFrame reports whether the stream has taken an appended frame. The first frame of a transaction starts a stream,
// unless a group of commits or a settlement may need the volume. Without the write lock it starts none, and checkWriter refuses the commit.
func (h *walHandle) streamFrame(page []byte, frameIndex int, pageIndex uint32) (isStreamed bool) {
	if frameIndex == 0 && h.file.hasWriteLock() && !h.file.mayGroup() && !h.database.hasPendingCommits() && !h.file.isInterrupted() {
		h.discardStream()
		h.framePages, h.stream = h.framePages[:0], h.database.beginTransaction()
	}
	if h.stream == nil || frameIndex != len(h.framePages) || !h.stream.StreamBlock(page, int64(pageIndex)*h.pageSize) {
		return false
	}
	h.framePages = append(h.framePages, pageIndex)
	return true
}

// endStream moves the pages of the stream to frames. After an error the stream still has them.
func (h *walHandle) endStream() error {
	if h.stream == nil {
		return nil
	}
	page := h.getScratch(h.pageSize)
	for frameIndex, pageIndex := range h.framePages {
		if _, err := h.stream.ReadAt(page, int64(pageIndex)*h.pageSize); err != nil {
			return err
		}
		if err := h.frames.WriteBytes(page, int64(frameIndex)*h.pageSize); err != nil {
			return err
		}
	}
	h.discardStream()
	return nil
}

func (h *walHandle) discardStream() {
	if h.stream != nil {
		h.stream.Rollback()
		h.stream = nil
	}
}
