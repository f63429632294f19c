package diskcache_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/diskcache"
	"github.com/pumice-fleetworks/picket/internal/client/diskcache/diskcachetest"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

var seedCount = flag.Int("seed-count", 40, "the number of runs of the model")

// modelBlocks are the blocks that the model reads and changes, in three extents.
var modelBlocks = []uint64{0, 1, 2, 255, 256, 257, 300, 512, 513}

// model has two processes on one disk, and one database whose history can fork.
type model struct {
	t         *testing.T
	random    *rand.Rand
	database  *database
	disk      *diskcachetest.Disk
	fault     atomic.Int32
	image     *memdisk.FileSystem
	processes [2]*modelProcess
	// inheritedHitCount counts the hits of processes that have written nothing.
	hitCount, inheritedHitCount int
}

type modelProcess struct {
	cache *diskcache.Cache
	kill  context.CancelFunc
	owner *owner
	// reader is in a transaction at readerState.
	reader      *diskcache.Database
	readerState *state
	readerView  diskcache.View
}

func (m *model) startProcess(index int) {
	if previous := m.processes[index]; previous != nil {
		previous.kill()
		previous.cache.Close()
	}
	ctx, kill := context.WithCancel(m.t.Context())
	options := diskcache.Options{Size: diskcache.MinSize << m.random.IntN(8), IsPersistent: m.random.IntN(8) > 0}
	m.processes[index] = &modelProcess{cache: m.disk.NewCache(ctx, options), kill: kill}
}

func (m *model) replaceFiles(files *memdisk.FileSystem) {
	m.disk.ReplaceFiles(files)
	m.startProcess(0)
	m.startProcess(1)
}

func (m *model) drawBlocks() []uint64 {
	blocks := slices.DeleteFunc(slices.Clone(modelBlocks), func(uint64) bool { return m.random.IntN(3) > 0 })
	if len(blocks) == 0 {
		return modelBlocks[:1]
	}
	return blocks
}

func (m *model) checkBlocks(p *modelProcess, cached *diskcache.Database, view diskcache.View, expected *state) {
	hitCount, wrongCount := readBlocks(cached, view, expected, modelBlocks...)
	require.Zero(m.t, wrongCount)
	if m.hitCount += hitCount; p.cache.GetStatus().WrittenCount == 0 && p.cache.GetStatus().UsedSize > 16*blockSize {
		m.inheritedHitCount += hitCount
	}
}

// closeOwners precedes a change of the history by another owner.
func (m *model) closeOwners() {
	for _, p := range m.processes {
		if p.owner != nil {
			p.owner.close()
			p.owner = nil
		}
	}
}

func (m *model) commit(o *owner) {
	blockCount := o.getHead().countBlocks()
	if m.random.IntN(10) == 0 {
		blockCount = 1 + modelBlocks[m.random.IntN(len(modelBlocks))]
	}
	o.commit(blockCount, m.drawBlocks(), m.random.IntN(2) == 0, func() {
		if m.random.IntN(3) > 0 {
			return
		}
		_ = o.blocks.Save(m.t.Context())
		for _, p := range m.processes {
			m.useReader(p)
		}
		if m.random.IntN(2) == 0 {
			m.image = m.disk.GetFiles().Clone()
		}
	})
}

func (m *model) useOwner(p *modelProcess) {
	if p.owner == nil {
		m.closeOwners()
		p.owner = attachOwner(p.cache, m.database)
	}
	switch o := p.owner; m.random.IntN(8) {
	case 0, 1, 2:
		m.commit(o)
	case 3:
		for _, block := range m.drawBlocks() {
			o.blocks.StoreBlock(o.view, block, o.getHead().generateBlock(block), false)
		}
	case 4:
		_ = o.blocks.Save(m.t.Context())
	}
	if o := p.owner; o.blocks.NeedsResume() && m.random.IntN(4) > 0 {
		o.resume(func() { m.commit(o) })
	}
	m.checkBlocks(p, p.owner.blocks, p.owner.view, m.database.getHead())
}

func (m *model) beginRead(p *modelProcess) {
	if p.reader == nil {
		p.reader = p.cache.AcquireDatabase(m.database.name)
	}
	if p.readerState = m.database.getHead(); p.reader.NeedsLoad() {
		p.reader.Load(m.t.Context(), 0)
	}
	if since, _ := p.reader.GetPosition(); m.random.IntN(4) > 0 {
		p.reader.Advance(since, p.readerState.position, m.database.findChanges(since))
	}
	p.readerView, _ = p.reader.FindView(p.readerState.position)
}

func (m *model) useReader(p *modelProcess) {
	if p.reader != nil {
		m.checkBlocks(p, p.reader, p.readerView, p.readerState)
		for _, block := range m.drawBlocks() {
			p.reader.StoreBlock(p.readerView, block, p.readerState.generateBlock(block), false)
		}
	}
}

// changeHistory adds a commit of another machine, perhaps after a restore, which repeats LSNs.
func (m *model) changeHistory() {
	m.closeOwners()
	d := m.database
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if m.random.IntN(3) == 0 {
		d.history = d.history[:max(len(d.history)-1-m.random.IntN(3), 1)]
	}
	next, _ := d.buildCommit(d.getHead().countBlocks(), m.drawBlocks())
	d.history = append(d.history, next)
}

func (m *model) damageDisk() {
	files := m.disk.GetFiles()
	names := files.ListFiles()
	switch choice := m.random.IntN(6); {
	case choice == 0:
		m.replaceFiles(files.Crash())
	case choice == 1:
		m.image = files.Clone()
	case choice == 2 && m.image != nil:
		m.replaceFiles(m.image.Clone())
	case choice == 3 && len(names) > 0:
		_ = files.FlipBit(names[m.random.IntN(len(names))], m.random.Int64N(200<<m.random.IntN(8))) // The offset may be beyond the end.
	case choice == 4 && len(names) > 0 && m.image != nil:
		m.rollBackFile(names[m.random.IntN(len(names))])
	}
}

// rollBackFile gives one file its earlier content while the processes run.
func (m *model) rollBackFile(name string) {
	source, sourceErr := m.image.OpenFile(name, 0)
	target, targetErr := m.disk.GetFiles().OpenFile(name, 0)
	if sourceErr == nil && targetErr == nil {
		size, _ := source.GetSize()
		data := make([]byte, size)
		_, _ = source.ReadAt(data, 0)
		_, err := target.WriteAt(data, 0)
		require.NoError(m.t, err)
	}
}

func (m *model) runStep() {
	index := m.random.IntN(5) / 4
	switch p, choice := m.processes[index], m.random.IntN(40); {
	case choice < 16:
		m.useOwner(p)
	case choice < 20:
		m.beginRead(p)
		m.useReader(p)
	case choice < 25:
		m.useReader(p)
	case choice < 26 && p.reader != nil:
		p.reader.Release()
		p.reader = nil
	case choice < 28:
		m.changeHistory()
	case choice < 29:
		m.startProcess(index)
	case choice < 33:
		m.damageDisk()
	case choice < 35:
		m.fault.Store(max(m.random.Int32N(3*int32(diskcachetest.HungDisk))-2*int32(diskcachetest.HungDisk)+1, 0))
	default:
		time.Sleep(time.Millisecond << m.random.IntN(13))
	}
}

func TestReadsAreNeverStale(t *testing.T) {
	t.Parallel()
	hitCount, inheritedHitCount := 0, 0
	for seed := range uint64(*seedCount) {
		synctest.Test(t, func(t *testing.T) {
			m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), database: createDatabase("model", 514)}
			m.disk = diskcachetest.NewDisk(seed, func() diskcachetest.Fault { return diskcachetest.Fault(m.fault.Load()) })
			m.replaceFiles(m.disk.GetFiles())
			defer func() {
				for _, p := range m.processes {
					p.cache.Close()
				}
				if t.Failed() {
					t.Logf("seed %d", seed)
				}
			}()
			for range 150 {
				m.runStep()
			}
			hitCount, inheritedHitCount = hitCount+m.hitCount, inheritedHitCount+m.inheritedHitCount
		})
	}
	t.Logf("%d hits, %d of them from another process", hitCount, inheritedHitCount)
	require.Greater(t, inheritedHitCount, *seedCount)
}
