package runahead

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/btree"
)

const (
	// maxEarlierPageCount is the number of missing pages before the missed one up to which a pass requests them too.
	// A few are pages that only the application's SQLite has cached. More are those that the statement has finished with.
	maxEarlierPageCount = 8
	// maxSchemaFetchCount bounds the round trips of a pass for the schema.
	maxSchemaFetchCount = 256
	// A pass may execute for basePassTimeout, plus half of a miss's time for each page that the statement has needed or will need.
	basePassTimeout, maxPassTimeout = 10 * time.Millisecond, 500 * time.Millisecond
)

var errPassEnded = errors.New("the pass has reached its limit of pages or time, or is canceled")

// passLimits are the inputs of a pass, apart from its statement.
type passLimits struct {
	// missedOffset is that of the page that the application waits for, or 0 if its statement has not started.
	missedOffset int64
	// window bounds the requested pages, and lookahead all leaves from the missed page on.
	window, lookahead int
	// neededCount is the number of uncached pages that the statement has read so far, and usedCount the predicted ones among them.
	neededCount, usedCount int
	missLatency            time.Duration
}

// pass is one execution of a statement on a shadow. It is the shadow's context, because a timer would cost more than its checks of the clock.
type pass struct {
	context.Context
	passLimits
	source     Source
	statement  Statement
	isCanceled atomic.Bool
	// executed is closed once missingPages and duration are final and the requests have started, and fetched when those have ended.
	executed, fetched chan struct{}

	header    btree.Header
	pageCount uint32
	// writtenPages has pages that the shadow has spilled from its page cache, and typesByPage the first byte of the others that a write has read.
	writtenPages map[uint32][]byte
	typesByPage  map[uint32]byte
	// isExecuting is false while the shadow loads the schema and prepares the statement.
	isExecuting, hasReachedMiss bool
	startTime                   time.Time
	// duration omits the load of the schema, which later passes save.
	duration                                    time.Duration
	readCount, laterLeafCount, schemaFetchCount int
	missingPages, earlierPages                  []uint32
}

func newPass(source Source, statement Statement, limits passLimits) *pass {
	return &pass{Context: context.Background(), passLimits: limits, source: source, statement: statement, executed: make(chan struct{}), fetched: make(chan struct{})}
}

func (p *pass) startExecution() {
	p.isExecuting, p.hasReachedMiss, p.startTime = true, p.missedOffset == 0, time.Now()
	if p.statement.IsWrite {
		p.typesByPage = make(map[uint32]byte, initialReadWindow)
	}
}

// Err ends the shadow's statement at its next read, or within 1,000 instructions.
func (p *pass) Err() error {
	timeout := min(basePassTimeout+time.Duration(p.neededCount+len(p.missingPages))*p.missLatency/2, maxPassTimeout)
	if p.isCanceled.Load() || len(p.missingPages) >= p.window || p.laterLeafCount >= p.lookahead || p.isExecuting && time.Since(p.startTime) > timeout {
		return errPassEnded
	}
	return nil
}

// readHeader reports whether the database has one that a shadow can use.
func (p *pass) readHeader() (isValid bool) {
	p.header, _ = btree.ReadHeader(p.readSchemaBytes)
	if !p.header.IsValid() {
		return false
	}
	pageCount := p.source.GetSize() / int64(p.header.PageSize)
	p.pageCount = uint32(pageCount)
	p.source.RetainBytes(0, p.header.PageSize)
	return pageCount < math.MaxInt32
}

// readSchemaBytes waits for uncached bytes, which are a page or its start. After a failure it waits no more.
func (p *pass) readSchemaBytes(data []byte, offset int64) (isRead bool) {
	if isRead = p.source.PeekAt(data, offset); isRead || p.schemaFetchCount >= maxSchemaFetchCount || p.isCanceled.Load() {
		return isRead
	}
	p.schemaFetchCount++
	p.source.FetchPages(len(data), []uint32{uint32(offset / int64(len(data)))})
	if isRead = p.source.PeekAt(data, offset); !isRead {
		p.schemaFetchCount = maxSchemaFetchCount
	}
	return isRead
}

func (p *pass) isMissedPage(pageIndex uint32) bool {
	return int64(pageIndex) == p.missedOffset/int64(p.header.PageSize)
}

// recordCachedPage keeps an interior page in the cache. The application's SQLite may have it, and so never read it there.
func (p *pass) recordCachedPage(pageIndex uint32, isInterior bool) {
	p.readCount++
	if p.hasReachedMiss = p.hasReachedMiss || p.isMissedPage(pageIndex); isInterior {
		p.source.RetainBytes(int64(pageIndex)*int64(p.header.PageSize), p.header.PageSize)
	} else if p.hasReachedMiss {
		p.laterLeafCount++
	}
}

// recordMissingPage omits the missed page, which the application's read fetches. SQLite's page cache hides most repeated reads.
func (p *pass) recordMissingPage(pageIndex uint32) {
	switch p.readCount++; {
	case p.isMissedPage(pageIndex):
		p.hasReachedMiss = true
	case p.hasReachedMiss:
		p.missingPages = append(p.missingPages, pageIndex)
		p.laterLeafCount++
	case len(p.earlierPages) <= max(maxEarlierPageCount, min(p.window, p.usedCount)/2):
		p.earlierPages = append(p.earlierPages, pageIndex)
	}
}

// finishExecution completes the results. If the pass has not reached the missed page, a substitute may have hidden the path to it.
func (p *pass) finishExecution() {
	if p.writtenPages, p.typesByPage = nil, nil; p.isExecuting {
		p.duration = time.Since(p.startTime)
	}
	if len(p.earlierPages) <= maxEarlierPageCount || !p.hasReachedMiss {
		p.missingPages = append(p.missingPages, p.earlierPages...)
	}
	slices.Sort(p.missingPages)
	if p.missingPages = slices.Compact(p.missingPages); p.isCanceled.Load() {
		p.missingPages = nil
	}
}
