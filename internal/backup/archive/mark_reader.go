package archive

import (
	"context"
	"errors"
)

// markReader finds marks in runs. It reads a run only for a mark that the directory lacks.
type markReader struct {
	archive *Archive
	// marks has the results of those reads.
	marks map[markLocation]Mark
	// err is the first failure of a read, other than damage.
	err error
}

type markLocation struct {
	object *logObject
	offset uint32
	lsn    uint64
}

func (a *Archive) newMarkReader() *markReader {
	return &markReader{archive: a, marks: map[markLocation]Mark{}}
}

// readMark returns the mark at lsn that precedes the run or is that of one of its records. It returns zero if there is none, or the read fails.
func (r *markReader) readMark(ctx context.Context, entry *runEntry, lsn uint64) Mark {
	switch {
	case lsn == entry.previous.LSN:
		return entry.previous
	case lsn == entry.last.LSN:
		return entry.last
	case lsn < entry.previous.LSN || lsn > entry.last.LSN || r.err != nil:
		return Mark{}
	}
	location := markLocation{entry.object, entry.offset, lsn}
	mark, isKnown := r.marks[location]
	if !isKnown {
		records, err := r.archive.readRun(ctx, entry)
		if err == nil {
			mark = GetMark(records[lsn-entry.previous.LSN-1].Position)
		} else if !errors.Is(err, ErrDamaged) {
			r.err = err
		}
		r.marks[location] = mark
	}
	return mark
}

func (r *markReader) hasMark(ctx context.Context, entry *runEntry, mark Mark) bool {
	return mark.LSN >= entry.previous.LSN && r.readMark(ctx, entry, mark.LSN) == mark
}
