package wal

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

// maxBadPageCount is the number of unreadable pages of disk.Alignment bytes above which Open takes the whole disk for failed.
const maxBadPageCount = 64

// badPage is an aligned part of the log that the scanner has failed to read.
type badPage struct {
	position uint64
	err      error
}

// readWindowByPages fills s.window after a failed read, and records the pages that fail again.
func (s *scanner) readWindowByPages() error {
	position := s.windowStart
	for page := range slices.Chunk(s.window, disk.Alignment) {
		if s.findBadPage(position, disk.Alignment) == nil {
			if err := readExtents(s.log.appendExtentsLocked(nil, position, page)); err != nil {
				err = fmt.Errorf("%w: position %d: %w", ErrUnreadable, position, err)
				if s.badPages = append(s.badPages, badPage{position, err}); len(s.badPages) > maxBadPageCount {
					return err
				}
			}
		}
		position += disk.Alignment
	}
	return nil
}

// findBadPage returns the error of a recorded page among the size bytes at position, or nil.
func (s *scanner) findBadPage(position, size uint64) error {
	for _, page := range s.badPages {
		if page.position < position+size && position < page.position+disk.Alignment {
			return page.err
		}
	}
	return nil
}

// clearBadPages zeroes the recorded pages in s.window, even if a later read of one has succeeded.
func (s *scanner) clearBadPages() {
	for _, page := range s.badPages {
		if page.position >= s.windowStart && page.position < s.windowStart+uint64(len(s.window)) {
			clear(s.window[page.position-s.windowStart:][:disk.Alignment])
		}
	}
}

// skipUnreadableEntry returns err, the failure to read a possible entry at position, unless that is beyond the end of the log.
//
// A batch is written only when the previous one is durable. So the log ends where the
// readable bytes after an entry have no other, unless a later entry proves that to be damage.
func (s *scanner) skipUnreadableEntry(position uint64, err error) error {
	if len(s.badPages) > maxBadPageCount {
		return err
	}
	if position < s.durableEnd || position <= alignUp(s.log.end, disk.Alignment) {
		return fmt.Errorf("%w: %w", ErrBadSector, err)
	}
	s.skippedErr = err
	return nil
}

// overwriteBadPages makes the disk replace the sectors of those pages that no entry has reached yet, or with DiscardsBadSectors of all.
func (l *Log) overwriteBadPages(pages []badPage) error {
	for _, page := range pages {
		if (page.position >= l.end || l.options.DiscardsBadSectors) && page.position < l.getPreparedEndLocked() {
			l.options.Logger.Warn("overwriting an unreadable page of the log", "error", page.err)
			if err := l.editPiece(page.position, page.position+disk.Alignment, func(p piece) { clear(p.data) }); err != nil {
				return err
			}
		}
	}
	return nil
}
