package simulation

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
)

// follower is a connection without a lease. It compares every read transaction with the model.
type follower struct {
	client *client
	model  *database
	volume *volume.Volume
	// minState had been acknowledged or read before the current transaction began.
	minState  history.State
	startTime time.Time
}

func (c *client) openFollower(model *database) (*follower, error) {
	f := &follower{client: c, model: model}
	return f, f.runStart("open", func() (err error) {
		f.volume, err = c.manager.OpenReader(c.ctx, model.name)
		return err
	})
}

func (f *follower) beginRead() error {
	return f.runStart("begin", func() error {
		_, err := f.volume.BeginRead(f.client.ctx)
		return err
	})
}

func (f *follower) runStart(verb string, start func() error) error {
	f.model.mutex.Lock()
	f.minState = max(f.model.lastAcknowledgedState, slices.Max(append(f.model.readStates, history.Empty)))
	f.model.mutex.Unlock()
	if f.startTime = time.Now(); f.client.cluster.HasIncidents {
		f.minState = history.Empty
	}
	return f.client.runOperation(f.model.name+": "+verb+" a reader", 0, func() error {
		startInstant := f.client.cluster.takeInstant()
		err := start()
		f.client.addAccess(f.model, startInstant, err)
		if errors.Is(err, quorum.ErrNotFound) {
			return cmp.Or(f.observeContent(nil), err)
		}
		return err
	}, quorum.ErrPinLost)
}

// readContent calls pause after the first block.
func (f *follower) readContent(pause func()) (content []byte, err error) {
	content = make([]byte, f.volume.GetSize())
	readPart := func(start, end int) error {
		return f.client.runOperation(f.model.name+": read without a lease", 0, func() error {
			_, err := io.ReadFull(io.NewSectionReader(f.volume, int64(start), int64(end)), content[start:end])
			if err == nil && end == len(content) {
				err = f.observeContent(content)
			}
			return err
		}, quorum.ErrPinLost)
	}
	firstSize := min(blockSize, len(content))
	if err := readPart(0, firstSize); err != nil {
		return nil, err
	}
	pause()
	return content, readPart(firstSize, len(content))
}

func (f *follower) observeContent(content []byte) error {
	if !f.model.hasHadContent(content, f.minState) {
		return fmt.Errorf("%w: %d bytes that start with %x, expected state %d or a later one", errWrongContent, len(content), content[:min(len(content), headerSize)], f.minState)
	}
	state := history.Empty
	if len(content) > 0 {
		state = history.State(binary.LittleEndian.Uint64(content))
		f.model.mutex.Lock()
		f.model.readStates = slices.Compact(append(f.model.readStates, state))
		f.model.mutex.Unlock()
	}
	return f.client.cluster.losses.checkState(f.model.name, state, f.startTime)
}

// requireReadDuring calls run in the middle of a read transaction. The faults have ended, so that must succeed, and keep its pins.
func (c *client) requireReadDuring(model *database, run func()) {
	hasRun := false
	f, err := c.openFollower(model)
	if err == nil {
		if err = f.beginRead(); err == nil {
			_, err = f.readContent(func() { run(); hasRun = true })
		}
		_ = f.volume.Close(c.ctx) // That of a reader cannot fail.
	}
	if !errors.Is(err, quorum.ErrNotFound) {
		c.cluster.requireSuccess(c.name+": read "+model.name+" without a lease", err)
	}
	if !hasRun {
		run()
	}
}

func (w *worker) runFollowers() {
	for w.sleepRandomly(3*time.Second, 3) {
		f, err := w.client.openFollower(w.model)
		if err != nil {
			continue
		}
		for w.random.drawBool(0.98) && w.sleepRandomly(2*time.Second, 10) {
			if f.beginRead() != nil {
				continue
			}
			if content, err := f.readContent(func() { w.sleepRandomly(2*w.cluster.Lease, 16) }); err == nil {
				w.client.checkPositions(w.model.name, f.volume, content, 1)
				w.cluster.addCount("read transactions", 1)
			} else if errors.Is(err, quorum.ErrPinLost) {
				w.cluster.addCount("lost pins", 1)
			}
			f.volume.EndRead()
		}
		_ = f.volume.Close(w.client.ctx) // That of a reader cannot fail.
	}
}
