package sqlitevfs

// A sole connection passes the pages of its frames straight to a volume transaction, the stream,
// which keeps only their deltas. Nothing reads the frames of a usual commit, so that saves a copy
// of each page; see journal/client-commit-path.md. Any other use of the frames ends the stream.

// streamFrame reports whether the stream has taken an appended frame. The first frame
// of a transaction folds the earlier ones if it can, and starts a stream.
func (h *walHandle) streamFrame(page []byte, offset int64, pageIndex uint32) (isStreamed bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	frameIndex, isPage := h.findFrameLocked(offset)
	if !isPage || int64(len(page)) != h.pageSize {
		return false
	}
	if frameIndex == h.committedCount {
		h.discardStream()
		h.framePages, h.state.has_written = h.framePages[:frameIndex], true
		if h.tryFoldLocked() && h.handleCount == 1 {
			h.stream = h.database.volume.Begin()
		}
	}
	if h.stream == nil || frameIndex != len(h.framePages) || !h.stream.StreamBlock(page, int64(pageIndex)*h.pageSize) {
		return false
	}
	h.framePages = append(h.framePages, pageIndex)
	return true
}

// isStreamedPage reports whether the stream has the page at offset in the WAL file.
func (h *walHandle) isStreamedPage(offset int64) bool {
	if h.stream == nil {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	frameIndex, isPage := h.findFrameLocked(offset)
	return isPage && frameIndex >= h.committedCount
}

// endStream moves the pages of the stream to frames. After an error the stream still has them.
func (h *walHandle) endStream() error {
	if h.stream == nil {
		return nil
	}
	page := h.getScratchPage()
	for frameIndex := h.committedCount; frameIndex < len(h.framePages); frameIndex++ {
		if _, err := h.stream.ReadAt(page, int64(h.framePages[frameIndex])*h.pageSize); err != nil {
			return err
		}
		h.mutex.Lock()
		err := h.frames.write(page, h.getFrameOffset(frameIndex))
		h.mutex.Unlock()
		if err != nil {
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
