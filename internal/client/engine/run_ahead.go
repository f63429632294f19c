package engine

import (
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/runahead"
)

var shadowPool = runahead.Pool{GetLogger: GetLogger}

// getRunAhead requires that the volume is open.
func (d *Database) getRunAhead() *runahead.Database {
	d.runAheadOnce.Do(func() { d.runAhead = shadowPool.NewDatabase(d.volume.GetRunAheadSource()) })
	return d.runAhead
}

// runAhead serves OpRunAhead. Any text and any numbers are valid, because they only steer prefetches.
func runAhead(f *file, c Call) error {
	if f.predictor == nil {
		f.predictor = f.database.getRunAhead().NewPredictor()
	}
	f.reportReads()
	statement := runahead.Statement{
		Shape: c.Frame.PageNumber, IsWrite: c.Argument&engineabi.RunAheadIsWrite != 0, HasForeignKeys: c.Argument&engineabi.RunAheadHasForeignKeys != 0,
	}
	statement.SQL, statement.ExpandedSQL, _ = strings.Cut(string(c.Payload), "\x00")
	if missCount := int(c.Argument / engineabi.RunAheadMissUnit); c.Offset > 0 {
		c.Result = int64(f.predictor.HandleMiss(statement, c.Offset, missCount))
	} else {
		c.Result = int64(f.predictor.FetchBeforeLock(statement))
	}
	return nil
}

// readBesidePass is read for a connection that may run ahead.
func (f *file) readBesidePass(data []byte, offset int64) error {
	if f.predictor == nil {
		return f.read(data, offset)
	}
	if !f.predictor.IsAwaitingRead() {
		if readAhead := f.database.volume.GetReadAhead(); readAhead.IsRequested(offset) || readAhead.Source.IsCached(uint64(offset/engineabi.BlockSize)) {
			f.predictor.RecordRead(offset)
		}
		return f.read(data, offset)
	}
	startTime := time.Now()
	err := f.read(data, offset)
	f.predictor.FinishRead(time.Since(startTime))
	return err
}

// endRunAhead precedes the close of the file.
func (f *file) endRunAhead() {
	if f.predictor != nil {
		f.recordPredictedReads()
		f.predictor.Close()
	}
}

// recordPredictedReads passes on the prefetched blocks in the glue's history. It may be repeated.
func (f *file) recordPredictedReads() {
	if f.predictor == nil {
		return
	}
	pageSize := min(max(f.state.History.PageSize, engineabi.MinPageSize), engineabi.BlockSize)
	for _, block := range f.state.History.PrefetchedBlocks[:f.state.History.PrefetchedCount] {
		for offset := int64(0); offset < engineabi.BlockSize; offset += pageSize {
			f.predictor.RecordRead(int64(block)*engineabi.BlockSize + offset)
		}
	}
}
