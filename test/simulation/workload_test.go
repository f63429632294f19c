package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// workload is a fixed number of client processes that contend for every database.
type workload struct {
	cluster *cluster
	// ctx ends when the faults stop. isRecovered is closed once the cluster has recovered from them.
	ctx         context.Context
	isRecovered chan struct{}
	maxSize     int
	maxIdleTime time.Duration
	// maxOperationCount bounds the length of a session.
	maxOperationCount int
	hasBulkLoads      bool
	hasClones         bool
	// burstInterval, unless it is 0, aligns the operations on all databases, so that their records share frames.
	burstInterval time.Duration
	workers       sync.WaitGroup

	mutex      sync.Mutex
	random     generator
	clients    []*client
	startCount int
	derived    []*derived
}

func startWorkload(ctx context.Context, c *cluster, random generator, hasBulkLoads, hasClones bool) *workload {
	w := &workload{
		cluster: c, ctx: ctx, isRecovered: make(chan struct{}), random: random, clients: make([]*client, 2+random.IntN(3)),
		maxSize: drawElement(random, 6, 16, 32, 48) * blockSize, maxIdleTime: drawElement(random, time.Second, 2*time.Second),
		maxOperationCount: drawElement(random, 20, 120, 120), hasBulkLoads: hasBulkLoads, hasClones: hasClones,
	}
	databaseCount := 1 + random.IntN(3)
	if random.drawBool(0.2) {
		databaseCount, w.burstInterval, c.clientOptions.BusyRecordCount = 6, 200*time.Millisecond, 1
		w.clients = w.clients[:2]
	}
	if moveProbability := drawElement(random, 0, 0.03, 0.3); moveProbability > 0 {
		c.clientOptions.ChooseLogGroup = w.createRandomMoves(moveProbability, random.forkGenerator())
	}
	for index := range databaseCount {
		c.addDatabase(fmt.Sprintf("db-%d", index))
	}
	c.addTransientDatabases()
	for index := range w.clients {
		w.restartClient(index)
	}
	return w
}

// createRandomMoves returns a quorum.Options.ChooseLogGroup that moves far more often than load does.
// With bursts, the logs return to one group that changes every sharedGroupDuration, because only that lets them share frames.
func (w *workload) createRandomMoves(probability float64, random generator) func(string, placement.GroupIndex) placement.GroupIndex {
	const sharedGroupDuration = 3 * time.Second
	layout := w.cluster.Layout
	var mutex sync.Mutex
	return func(_ string, current placement.GroupIndex) placement.GroupIndex {
		mutex.Lock()
		defer mutex.Unlock()
		if random.drawBool(probability) {
			return placement.GroupIndex(random.Uint32N(layout.GroupCount))
		}
		if w.burstInterval > 0 {
			return placement.GroupIndex(time.Now().UnixNano() / int64(sharedGroupDuration) % int64(layout.GroupCount))
		}
		return current
	}
}

// restartClient kills the process at index, if there is one, and starts another.
func (w *workload) restartClient(index int) {
	w.mutex.Lock()
	w.startCount++
	name, random, previous := fmt.Sprintf("client-%d", w.startCount), w.random.forkGenerator(), w.clients[index]
	w.mutex.Unlock()
	if previous != nil {
		previous.logger.Info("process ends")
		previous.killProcess()
	}
	workerRandom := random.forkGenerator()
	w.workers.Add(1)
	started := w.cluster.startClient(name, drawLimits(random), random, func(started *client) {
		defer w.workers.Done()
		var workers sync.WaitGroup
		for _, model := range w.cluster.databases {
			workers.Go((&worker{workload: w, client: started, model: model, random: workerRandom.forkGenerator()}).runSessions)
			if w.cluster.HasReaders {
				workers.Go((&worker{workload: w, client: started, model: model, random: workerRandom.forkGenerator()}).runFollowers)
			}
		}
		if w.hasClones {
			w.runCloner(started, workerRandom.forkGenerator())
		}
		workers.Wait()
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.clients[index] = started
}

func drawLimits(random generator) volume.Limits {
	limits := volume.ComputeLimits(drawElement[int64](random, smallMemoryBudget, smallMemoryBudget, 4<<20))
	limits.CacheSize = drawElement[int64](random, 4, 16, 64) * blockSize
	limits.InlinePayloadSize = drawElement(random, 3*blockSize, limits.InlinePayloadSize)
	limits.TransferBlockCount = drawElement(random, 2, 8, limits.TransferBlockCount)
	return limits
}

func (w *workload) listClients() []*client {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.clients)
}

// worker uses one database from one client.
type worker struct {
	*workload
	client *client
	model  *database
	random generator
	// previousContent is the content before the session's last commit.
	previousContent []byte
}

// sleepRandomly reports whether the worker continues.
func (w *worker) sleepRandomly(limit time.Duration, halvingCount int) bool {
	end := time.Now().Add(w.random.drawDuration(limit, halvingCount) + w.burstInterval).Truncate(w.burstInterval)
	return clock.Sleep(w.ctx, time.Until(end)) == nil && w.client.WaitUntilResumed()
}

func (w *worker) runSessions() {
	for w.sleepRandomly(3*time.Second, 3) {
		if w.model.isAwaitingPurge() || w.model.isSuspended.Load() {
			continue
		}
		options := quorum.OpenOptions{Creates: w.random.drawBool(0.8), RequestsHandover: w.random.drawBool(0.15)}
		if w.cluster.HasCommands {
			options.OwnerAddress = w.client.name
		}
		if w.random.drawBool(0.5) {
			options.LockTimeout = new(w.random.drawDuration(2*w.cluster.Lease, 4))
		}
		if opened, err := w.client.openSession(w.model, options); err == nil {
			w.runSession(opened)
			_ = opened.closeSession() // It may fail as any operation may.
		}
	}
}

func (w *worker) runSession(s *session) {
	w.previousContent = s.content
	w.client.checkPositions(w.model.name, s.volume, s.content, comparedPositionCount)
	for range w.random.drawSkewed(w.maxOperationCount, 3) {
		if !w.sleepRandomly(w.maxIdleTime, 14) {
			w.requireProgress(s)
			return
		}
		if s.tryHandover() || w.model.isSuspended.Load() {
			return
		}
		var err error
		switch choice := w.random.IntN(200); {
		case s.unsettled != nil && choice%4 != 0:
			_, err = s.settleCommit()
		case choice == 0, w.model.isTransient && choice >= 180:
			w.model.delayReopen(w.random.drawDuration(5*w.cluster.Lease, 1))
			_ = s.deleteDatabase() // The session ends in any case.
			return
		case choice < 4:
			w.sleepRandomly(2*w.cluster.Lease, 0)
		case choice < 20:
			err = s.checkLease()
		case choice < 23 && s.unsettled == nil:
			w.client.checkPositions(w.model.name, s.volume, s.content, comparedPositionCount)
		case choice < 26:
			err = s.verifyContent()
		case choice < 60:
			err = s.verifyRange(w.random.IntN(len(s.content)+1), 1+w.random.drawSkewed(8*blockSize, 4), s.content)
		case choice < 80 && w.hasBulkLoads:
			err = w.runBulkLoad(s)
		default:
			err = w.runTransaction(s)
		}
		// A failed session sometimes goes on, to show that it fails for good.
		if errors.Is(err, quorum.ErrFailed) && w.random.drawBool(0.7) {
			return
		}
	}
}

// requireProgress checks that a session that has outlived the faults either commits or says that it never will.
func (w *worker) requireProgress(s *session) {
	select {
	case <-w.isRecovered:
	case <-w.client.ctx.Done():
		return
	}
	_, err := s.settleCommit()
	if err == nil {
		err = s.verifyContent()
	}
	if err == nil {
		err = s.beginTransaction().commitWrites(nil)
	}
	if !errors.Is(err, quorum.ErrFailed) && w.client.ctx.Err() == nil {
		w.cluster.checkSuccess(w.client.name+": use "+s.model.name+" after recovery", err)
	}
}

func (w *worker) runTransaction(s *session) error {
	t := s.beginTransaction()
	for range 1 + w.random.drawSkewed(6, 2) {
		w.changeRandomly(t)
	}
	if w.random.drawBool(0.03) {
		t.actual.Rollback()
		return t.err
	}
	if interval := w.burstInterval / 2; interval > 0 {
		// The transactions' reads have taken different times.
		time.Sleep(time.Until(time.Now().Add(interval).Truncate(interval)))
	}
	w.previousContent = s.content
	if !w.random.drawBool(0.3) {
		return t.commitWrites(nil)
	}
	before, random := s.content, w.random.forkGenerator()
	return t.commitWrites(func(after []byte) {
		if size := min(len(before), len(after)); size > 0 {
			offset := random.IntN(size)
			time.Sleep(random.drawDuration(2*w.cluster.NetworkDelay+time.Millisecond, 1))
			_ = s.verifyRange(offset, 1+random.IntN(size-offset), before, after) // It reports wrong content itself.
		}
	})
}

// runBulkLoad abandons a quarter of its bulk loads.
func (w *worker) runBulkLoad(s *session) error {
	if err := s.removeContent(); err != nil {
		return err
	}
	commit, err := s.stageBulkLoad(w.createBytes(headerSize + w.random.IntN(w.maxSize-headerSize)))
	if err != nil || w.random.drawBool(0.25) || !w.sleepRandomly(w.maxIdleTime, 8) {
		return err
	}
	return commit()
}

func (w *worker) changeRandomly(t *transaction) {
	random := w.random
	offset := random.IntN(min(len(t.content)+2*blockSize, w.maxSize))
	if random.drawBool(0.3) {
		offset -= offset % blockSize
	}
	switch choice := random.IntN(100); {
	case choice < 5:
		t.truncateContent(random.IntN(w.maxSize))
	case choice < 7:
		size := len(t.content)
		t.truncateContent(min(offset, size))
		t.truncateContent(size)
	case choice < 11:
		offset = random.IntN(offset + 1)
		t.writeBytes(w.createBytes(random.IntN(w.maxSize-offset)), offset)
	case choice < 16:
		t.writeBytes(make([]byte, random.drawSkewed(2*blockSize, 4)), offset)
	case choice < 24:
		// Restoring old bytes makes a range change and change back between checkpoints.
		if offset < len(w.previousContent) {
			t.writeBytes(w.previousContent[offset:min(offset+3*blockSize, len(w.previousContent))], offset)
		}
	case choice < 34:
		t.verifyRange(offset, 1+random.drawSkewed(4*blockSize, 4))
	default:
		data := w.createBytes(1 + random.drawSkewed(2*blockSize, 8))
		if choice < 54 {
			// The record encodes shifted bytes as a copy.
			copy(data[min(2, len(data)):], t.content[min(offset, len(t.content)):])
		}
		t.writeBytes(data, offset)
	}
}

func (w *worker) createBytes(size int) []byte {
	data := make([]byte, 0, size+8)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, w.random.Uint64())
	}
	return data[:size]
}
