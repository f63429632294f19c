// Package runahead fetches in one round trip the pages that a statement would miss one after another. A *pass* runs the statement
// on a *shadow* connection that never waits, because it gets a substitute for each missing page.
//
// The only effect of a pass is a prefetch into the block cache: a shadow can write nothing, and none of its rows or errors is used.
// So a wrong prediction only costs time. The measurements behind the limits are in journal/run-ahead.md.
package runahead

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
)

const (
	// maxUnusedWindowCount bounds the requested pages that an execution has not read, and so the cost of wrong predictions.
	maxUnusedWindowCount = 3
	// A pass may request an initial number of pages, plus windowGrowth for each that the execution has needed. A query can be abandoned at any row.
	initialReadWindow, initialWriteWindow, windowGrowth = 16, 256, 3
	// freePassCount is the number of passes of an execution that need not save anything, as on the way down a cold tree.
	freePassCount = 4
	// streamingSkipCount is the number of misses to skip after one that read-ahead has requested already.
	streamingSkipCount = 8
	// maxRequestedCount is the number of requested pages at which an execution forgets them.
	maxRequestedCount = 1 << 16
	// A writer runs up to maxLockFreePassCount passes before its lock, and waits up to lockFreeTimeout for each.
	maxLockFreePassCount, lockFreeTimeout = 12, time.Second
)

// Statement is the application's executing statement.
type Statement struct {
	SQL string
	// ExpandedSQL has literals in place of the parameters. It is empty if there are none, or their values are unknown.
	ExpandedSQL string
	// Shape is a hash of SQL without its literals.
	Shape                   uint32
	IsWrite, HasForeignKeys bool
}

// execution is the run-ahead for one run of a statement.
type execution struct {
	statement Statement
	pageSize  int
	// isUsedByPage has the pages that its passes have requested.
	isUsedByPage                                    map[uint32]bool
	missCount, requestedCount, usedCount, passCount int
	cost                                            time.Duration
	// These describe the last pass, until the next miss has judged it.
	isJudged         bool
	lastDuration     time.Duration
	earlierUsedCount int
	lossCount        int
}

// Predictor runs ahead of the statements of one connection. It is not safe for concurrent use.
type Predictor struct {
	database *Database
	execution
	// running is the last pass, until its results are part of execution.
	running *pass
	// missedPass is the last pass, from its start to the end of the application's read.
	missedPass *pass
}

// NewPredictor returns the state of one connection.
func (d *Database) NewPredictor() *Predictor { return &Predictor{database: d} }

// HandleMiss precedes the read of the page at offset, which is the missCount-th miss of the statement's execution. It may start a pass,
// which runs beside that read. It returns the number of further misses of this shape that need no call.
func (p *Predictor) HandleMiss(statement Statement, offset int64, missCount int) (skipCount int) {
	if !isSupported(statement.SQL) {
		return engineabi.MaxSkipCount
	}
	if missCount <= p.missCount || statement.SQL != p.statement.SQL || statement.ExpandedSQL != p.statement.ExpandedSQL && statement.ExpandedSQL != "" && p.statement.ExpandedSQL != "" {
		p.startExecution(statement)
	} else if statement.ExpandedSQL != "" {
		p.statement.ExpandedSQL = statement.ExpandedSQL
	}
	if p.missCount = missCount; p.running != nil && !waitForClose(p.running.executed, maxPassTimeout) {
		return engineabi.MaxSkipCount
	}
	// A pass must start at a page that the statement has not read before, or it would take an earlier read for its position.
	if p.collectResults(); p.hasRequested(offset) {
		return 0
	}
	if p.database.source.IsRequested(offset) {
		return streamingSkipCount
	}
	if skipCount := p.judgeLastPass(); skipCount > 0 {
		return skipCount
	}
	mayRunPass := true
	if p.missCount+p.usedCount < engineabi.LongExecutionMissCount {
		skipCount, mayRunPass = p.database.checkShape(p.statement.Shape)
	}
	if mayRunPass {
		p.missedPass = p.startPass(offset)
	}
	return skipCount
}

// IsAwaitingRead reports whether the next read needs FinishRead.
func (p *Predictor) IsAwaitingRead() bool { return p.missedPass != nil }

// FinishRead follows the read for which HandleMiss has started a pass. That pass's pages are about to arrive, so a short wait saves the statement another call.
func (p *Predictor) FinishRead(latency time.Duration) {
	p.database.recordMissLatency(latency)
	waitForClose(p.missedPass.fetched, p.database.getMissLatency())
	p.missedPass = nil
}

// FetchBeforeLock brings the pages of a write into the cache before it takes any lock, as far as they fit.
// It returns the number of further statements of this shape that need no call.
func (p *Predictor) FetchBeforeLock(statement Statement) (skipCount int) {
	if !isSupported(statement.SQL) {
		return engineabi.MaxSkipCount
	}
	p.startExecution(statement)
	skipCount, mayRunPass := p.database.checkShape(statement.Shape)
	for passIndex := 0; mayRunPass && passIndex < maxLockFreePassCount; passIndex++ {
		current := p.startPass(0)
		if current == nil || !waitForClose(current.executed, lockFreeTimeout) {
			break
		}
		previousCount := len(p.isUsedByPage)
		if p.collectResults(); len(current.missingPages) == 0 {
			break
		}
		p.database.addCount(lockFreeWaitCounter, 1)
		startTime := time.Now()
		// A pass that finds only earlier requests shows that those have failed, or have been evicted.
		if !waitForClose(current.fetched, lockFreeTimeout) || len(p.isUsedByPage) == previousCount {
			break
		}
		if len(current.missingPages) <= initialReadWindow {
			p.database.recordMissLatency(time.Since(startTime))
		}
	}
	return skipCount
}

// RecordRead takes a read that may be the first one of a prefetched page.
func (p *Predictor) RecordRead(offset int64) {
	if p.collectResults(); p.hasRequested(offset) {
		if pageIndex := uint32(offset / int64(p.pageSize)); !p.isUsedByPage[pageIndex] {
			p.isUsedByPage[pageIndex] = true
			p.usedCount++
			p.database.addCount(usedPageCounter, 1)
		}
	}
}

// Close records the last execution, and cancels its pass.
func (p *Predictor) Close() { p.startExecution(Statement{}) }

func (p *Predictor) hasRequested(offset int64) (isRequested bool) {
	if len(p.isUsedByPage) > 0 {
		_, isRequested = p.isUsedByPage[uint32(offset/int64(p.pageSize))]
	}
	return isRequested
}

func (p *Predictor) startExecution(statement Statement) {
	if p.collectResults(); p.running != nil {
		p.running.isCanceled.Store(true)
	}
	if p.passCount > 0 {
		p.database.recordExecution(p.statement.Shape, time.Duration(p.usedCount)*p.database.getMissLatency(), p.cost+time.Duration(p.requestedCount-p.usedCount)*unusedPageCost)
	}
	isUsedByPage := p.isUsedByPage
	if clear(isUsedByPage); isUsedByPage == nil || p.requestedCount > initialReadWindow {
		isUsedByPage = map[uint32]bool{}
	}
	p.execution, p.running, p.missedPass = execution{statement: statement, isUsedByPage: isUsedByPage, isJudged: true}, nil, nil
}

// startPass returns nil if the execution has requested enough pages that it has not used.
func (p *Predictor) startPass(missedOffset int64) *pass {
	limits := passLimits{missedOffset: missedOffset, neededCount: p.missCount + p.usedCount, usedCount: p.usedCount, missLatency: p.database.getMissLatency()}
	window := initialReadWindow
	if p.statement.IsWrite {
		window = initialWriteWindow
	}
	limits.lookahead = p.database.source.GetPredictionWindow(p.database.getPageSize())
	if missedOffset == 0 { // No page is used before the lock, so all must fit in the cache together.
		limits.window, limits.neededCount = limits.lookahead-p.requestedCount, p.requestedCount
	} else {
		window += windowGrowth * limits.neededCount
		limits.window = min(window, maxUnusedWindowCount*window-(p.requestedCount-p.usedCount), limits.lookahead)
	}
	if limits.window <= 0 {
		return nil
	}
	p.running = newPass(p.database.source, p.statement, limits)
	p.passCount++
	p.cost += minPassCost + time.Duration(len(p.statement.ExpandedSQL))*expansionCost
	go p.database.runPass(p.running)
	return p.running
}

// collectResults has no effect until the running pass has executed.
func (p *Predictor) collectResults() {
	if p.running == nil || !isClosed(p.running.executed) {
		return
	}
	if len(p.isUsedByPage) >= maxRequestedCount {
		clear(p.isUsedByPage)
	}
	for _, pageIndex := range p.running.missingPages {
		p.isUsedByPage[pageIndex], p.pageSize = false, p.running.header.PageSize
	}
	p.requestedCount += len(p.running.missingPages)
	p.cost += p.running.duration
	p.isJudged, p.lastDuration, p.earlierUsedCount = false, p.running.duration, p.usedCount
	p.running = nil
}

// judgeLastPass returns the misses to skip if the last pass has cost more than it has saved. Each pass starts the statement again,
// so this keeps their total time below that of the misses.
func (p *Predictor) judgeLastPass() (skipCount int) {
	if p.isJudged {
		return 0
	}
	p.isJudged = true
	latency := p.database.getMissLatency()
	loss := minPassCost + p.lastDuration - time.Duration(p.usedCount-p.earlierUsedCount)*latency
	if loss <= 0 {
		p.lossCount = 0
		return 0
	}
	if p.lossCount++; p.lossCount <= freePassCount && loss < basePassTimeout {
		return 0
	}
	return min(max(computeBackoff(p.lossCount-freePassCount), int(2*loss/latency)), engineabi.MaxSkipCount)
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func waitForClose(channel chan struct{}, timeout time.Duration) (isInTime bool) {
	if isClosed(channel) {
		return true
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-channel:
		return true
	case <-timer.C:
		return false
	}
}
