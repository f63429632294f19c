package simulation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
)

const (
	blockSize = placement.BlockSize
	// headerSize is the size of the history.State with which every written database starts.
	headerSize = 8
)

// database is the model of one database.
type database struct {
	name string
	// isSuspended keeps the workers from opening the database.
	isSuspended atomic.Bool

	mutex sync.Mutex
	opens []*history.Open
	// contents holds the bytes of every state that an open may still see.
	contents  map[history.State][]byte
	lastState history.State
	// lastCommit is the acknowledged commit with the highest LSN.
	lastCommit committedRecord
	// isTransient marks a database of settings.HasPurges. No worker opens it before reopenTime.
	isTransient bool
	reopenTime  time.Time
	// contentHashes has every state that a client has tried to commit, and lastEmptiedState is lastState at the last attempt to empty the database.
	contentHashes                           map[history.State]uint64
	lastAcknowledgedState, lastEmptiedState history.State
	// readStates has what the readers without a lease have seen.
	readStates []history.State
	// commands and accesses are empty without settings.HasCommands.
	commands []history.Command
	accesses []history.Access
}

func (c *cluster) addDatabase(name string) *database {
	model := &database{name: name, contents: map[history.State][]byte{history.Empty: nil}, contentHashes: map[history.State]uint64{}}
	c.databases = append(c.databases, model)
	return model
}

func (d *database) addOpen(open *history.Open) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.opens = append(d.opens, open)
}

// addState writes the header of a new state into content, and retains content.
func (d *database) addState(content []byte) history.State {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastState++
	binary.LittleEndian.PutUint64(content, uint64(d.lastState))
	d.contents[d.lastState] = content
	return d.lastState
}

func (d *database) addCommit(record committedRecord) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record.lsn > d.lastCommit.lsn {
		d.lastCommit = record
	}
}

func (d *database) getLastCommit() committedRecord {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.lastCommit
}

func (d *database) removeState(state history.State) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.contents, state)
}

// findState returns the state that starts with header, which is zeros for an empty database.
func (d *database) findState(header []byte) (history.State, []byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state := history.State(binary.LittleEndian.Uint64(header))
	content, isKnown := d.contents[state]
	if !isKnown {
		return state, nil, fmt.Errorf("%w: state %d was overwritten or never committed", history.ErrWrongState, state)
	}
	return state, content, nil
}

// errWrongContent is the class of every read that contradicts the model.
var errWrongContent = errors.New("read returned wrong bytes (P3)")

// compareRange reads size bytes at offset. Each block must match one of versions.
func compareRange(reader io.ReaderAt, offset, size int, versions ...[]byte) error {
	actual := bytes.Repeat([]byte{0xee}, size)
	count, err := reader.ReadAt(actual, int64(offset))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if expected := max(min(size, len(versions[0])-offset), 0); count != expected {
		return fmt.Errorf("%w: %d bytes at offset %d, expected %d", errWrongContent, count, offset, expected)
	}
	for start := offset; start < offset+count; {
		end := min(offset+count, (start/blockSize+1)*blockSize)
		isMatch := false
		for _, version := range versions {
			isMatch = isMatch || bytes.Equal(actual[start-offset:end-offset], version[start:end])
		}
		if !isMatch {
			return fmt.Errorf("%w: block %d differs", errWrongContent, start/blockSize)
		}
		start = end
	}
	return nil
}

// resizeContent truncates content, or extends it with zeros.
func resizeContent(content []byte, size int) []byte {
	return append(content[:min(size, len(content))], make([]byte, max(size-len(content), 0))...)
}
