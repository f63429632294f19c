package runahead

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/btree"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

const (
	// initialMissLatency applies until the first measurement.
	initialMissLatency = time.Millisecond
	// maxShapeCount is the number of shapes at which a database forgets their history.
	maxShapeCount = 1024
	// A shape's executions must save costFactor times the duration of their passes. That covers the calls, the binding, and the CPU time
	// that a wait would have left to others. A pass costs minPassCost at least, and the glue needs expansionCost for each byte of text.
	costFactor, minPassCost, expansionCost = 3, 20 * time.Microsecond, 10 * time.Nanosecond
	// unusedPageCost is the CPU time of a wrong prediction, in the client and a node.
	unusedPageCost = 20 * time.Microsecond
	// minSkipDuration is the least time that a skipped occasion stands for.
	minSkipDuration = time.Millisecond
	// A shape keeps the savings of its executions for up to maxCreditCount useless ones. It backs off after toleratedLossCount further ones.
	maxCreditCount, toleratedLossCount = 16, 2
)

// Source is the committed content of a database. Concurrent commits may change it at any time. volume.RunAheadSource documents the methods.
type Source interface {
	GetSize() int64
	PeekAt(p []byte, offset int64) bool
	RetainBytes(offset int64, size int)
	IsRequested(offset int64) bool
	FetchPages(pageSize int, pageIndexes []uint32)
	RequestPages(pageSize int, pageIndexes []uint32) (waitForPages func())
	GetPredictionWindow(pageSize int) int
}

// Counters describe the run-ahead of a database or a process.
type Counters struct {
	PassCount uint64 `json:"run_ahead_passes"`
	// UsedPageCount counts the requested pages that their statement has read. It includes a read by the connection's next miss or pass.
	RequestedPageCount uint64 `json:"run_ahead_requested_pages"`
	UsedPageCount      uint64 `json:"run_ahead_used_pages"`
	// LockFreeWaitCount counts the round trips that writers have waited for before their lock. They are no cache misses.
	LockFreeWaitCount uint64 `json:"run_ahead_waits_before_lock"`
}

type counterIndex int

const (
	passCounter counterIndex = iota
	requestedPageCounter
	usedPageCounter
	lockFreeWaitCounter
	counterCount
)

type counters [counterCount]atomic.Uint64

func (c *counters) getValues() Counters {
	return Counters{c[passCounter].Load(), c[requestedPageCounter].Load(), c[usedPageCounter].Load(), c[lockFreeWaitCounter].Load()}
}

// shapeHistory says whether passes have paid for the statements of one shape.
type shapeHistory struct {
	credit    time.Duration
	lossCount int
	// nextPassTime lets the backoff outlast a connection, whose glue counts the skips.
	nextPassTime time.Time
}

// Database is what the connections to one database share. It is safe for concurrent use.
type Database struct {
	pool     *Pool
	source   Source
	counters counters
	// missLatency is a moving average in nanoseconds, or 0.
	missLatency atomic.Int64

	mutex     sync.Mutex
	histories map[uint32]shapeHistory
	// key belongs to header. A replaced database with an equal header keeps it, which only spoils predictions.
	header btree.Header
	key    schemaKey
}

// NewDatabase returns the state of one open database.
func (p *Pool) NewDatabase(source Source) *Database { return &Database{pool: p, source: source} }

// GetCounters returns the totals since NewDatabase.
func (d *Database) GetCounters() Counters { return d.counters.getValues() }

func (d *Database) addCount(index counterIndex, count int) {
	if count > 0 {
		d.counters[index].Add(uint64(count))
		d.pool.counters[index].Add(uint64(count))
	}
}

func (d *Database) getMissLatency() time.Duration {
	if latency := d.missLatency.Load(); latency > 0 {
		return time.Duration(latency)
	}
	return initialMissLatency
}

// recordMissLatency limits the weight of a stall.
func (d *Database) recordMissLatency(sample time.Duration) {
	if average := time.Duration(d.missLatency.Load()); average > 0 {
		sample = average + (min(sample, 4*average)-average)/8
	}
	d.missLatency.Store(int64(sample))
}

// recordExecution takes the waits that the passes for one statement have saved, and their cost.
func (d *Database) recordExecution(shape uint32, savedTime, cost time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.histories == nil || len(d.histories) >= maxShapeCount {
		d.histories = map[uint32]shapeHistory{}
	}
	history, cost := d.histories[shape], costFactor*cost
	if history.credit = min(history.credit+savedTime-cost, maxCreditCount*cost); history.credit >= 0 {
		history.lossCount = 0
	} else {
		history.credit, history.lossCount = 0, history.lossCount+1
	}
	d.histories[shape] = history
}

// checkShape returns the occasions to skip after this one, and whether this one may have passes.
func (d *Database) checkShape(shape uint32) (skipCount int, mayRunPass bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	history := d.histories[shape]
	if skipCount = computeBackoff(history.lossCount - toleratedLossCount); skipCount == 0 {
		return 0, true
	}
	if now := time.Now(); !now.Before(history.nextPassTime) {
		history.nextPassTime, mayRunPass = now.Add(time.Duration(skipCount)*minSkipDuration), true
		d.histories[shape] = history
	}
	return skipCount, mayRunPass
}

// computeBackoff returns the number of misses to skip, which doubles with each loss.
func computeBackoff(lossCount int) int {
	if lossCount <= 0 {
		return 0
	}
	return min(1<<min(lossCount, 30), engineabi.MaxSkipCount)
}

// getPageSize returns 0 before the first pass.
func (d *Database) getPageSize() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.header.PageSize
}

// findSchemaKey reports whether the schema is readable.
func (d *Database) findSchemaKey(p *pass) (key schemaKey, isFound bool) {
	d.mutex.Lock()
	key, isFound = d.key, d.header == p.header
	d.mutex.Unlock()
	if isFound {
		return key, true
	}
	key = schemaKey{p.header, btree.ReadSchema(p.readSchemaBytes).RowHash}
	if key.header.Cookie = 0; p.schemaFetchCount >= maxSchemaFetchCount || p.isCanceled.Load() {
		return key, false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.header, d.key = p.header, key
	return key, true
}

// runPass executes p, requests its missing pages and waits for them.
func (d *Database) runPass(p *pass) {
	defer close(p.fetched)
	growStack(0)
	if waitForPages := d.executePass(p); waitForPages != nil {
		waitForPages()
	}
}

// growStack gives a new goroutine the stack that SQLite needs, at once. Doubling it under deep calls would take a quarter of a small pass.
//
//go:noinline
func growStack(index int) byte {
	var frame [24 << 10]byte
	frame[index] = 1
	return frame[index/2]
}

func (d *Database) executePass(p *pass) (waitForPages func()) {
	defer close(p.executed)
	defer panics.Recover(func(err error) { d.pool.GetLogger().Warn("run-ahead failed", "error", err) })
	if !p.readHeader() {
		return nil
	}
	key, isFound := d.findSchemaKey(p)
	if !isFound {
		return nil
	}
	// A statement often fails on substitutes, and its error can contain the application's data.
	_ = d.pool.runPass(key, p)
	p.finishExecution()
	d.addCount(passCounter, 1)
	if len(p.missingPages) == 0 {
		return nil
	}
	d.addCount(requestedPageCounter, len(p.missingPages))
	return d.source.RequestPages(p.header.PageSize, p.missingPages)
}
