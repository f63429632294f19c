package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	overloadRowCount = 200
	// overloadRetryDelay is an application's pause after an error.
	overloadRetryDelay = 100 * time.Millisecond
	// overloadMaxLag is the delay from which a database drops its scheduled transactions.
	overloadMaxLag = time.Second
	// overloadVisitConcurrency bounds the databases that one process fills or verifies at a time.
	overloadVisitConcurrency = 8
)

// overloadJob is the input of one application process of `fleet overload`.
type overloadJob struct {
	ConfigPath                string
	FirstIndex, DatabaseCount int
	// Start is the origin of all offsets.
	Start time.Time
	// Period is the mean time between two transactions of a database.
	Period, EndOffset time.Duration
	// Crashes makes the process exit at EndOffset without closing its databases.
	Reopens, Crashes bool
}

// overloadSecond counts the events of one second.
type overloadSecond struct{ CommitCount, ErrorCount, OpenCount int }

// overloadOutcome is one process's account of one database.
type overloadOutcome struct {
	CommitCount, ErrorCount, HedgeCount uint64
	// EpochCount is the number of epochs that were taken after the first open.
	EpochCount uint64
	// MemtableSize is the backlog in bytes at the end of the load.
	MemtableSize      int64
	FirstCommitOffset time.Duration
	// Content is zero if the process has crashed.
	Content bench.Digest
}

// overloadRecord is the output of one application process.
type overloadRecord struct {
	mutex     sync.Mutex
	Seconds   []overloadSecond
	Databases map[string]*overloadOutcome
	LastError string
	// Latencies is exported from latencies, which has the time from BEGIN to the end of each commit.
	Latencies []*hdrhistogram.Snapshot
	latencies bench.Timeline
}

func newOverloadAppCommand() *cobra.Command {
	return &cobra.Command{Use: "app", Hidden: true, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		var job overloadJob
		if err := json.NewDecoder(command.InOrStdin()).Decode(&job); err != nil {
			return err
		}
		record, err := job.runJob(command.Context())
		return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(record))
	}}
}

func (j *overloadJob) sleepUntilOffset(ctx context.Context, offset time.Duration) error {
	return clock.Sleep(ctx, offset-time.Since(j.Start))
}

func (j *overloadJob) newDatabase(index int) *bench.Database {
	options := &bench.Options{
		ConfigPath: j.ConfigPath, Prefix: "overload", Workload: bench.WorkloadSmall, RowCount: overloadRowCount, JournalMode: "delete", Seed: rand.Uint64(),
	}
	return bench.NewDatabase(options, bench.NewKeySampler(options), j.FirstIndex+index)
}

// visitAll calls visit for the databases of processCount processes, and closes each.
func (j *overloadJob) visitAll(processCount int, visit func(*bench.Database) error) error {
	var visits errgroup.Group
	visits.SetLimit(overloadVisitConcurrency)
	for index := range processCount * j.DatabaseCount {
		database := j.newDatabase(index)
		visits.Go(func() error { return errors.Join(visit(database), database.Close()) })
	}
	return visits.Wait()
}

func (j *overloadJob) runJob(ctx context.Context) (*overloadRecord, error) {
	record := &overloadRecord{Seconds: make([]overloadSecond, j.EndOffset/time.Second), Databases: map[string]*overloadOutcome{}}
	record.latencies.IntervalLength = time.Second
	var writers sync.WaitGroup
	for index := range j.DatabaseCount {
		database, outcome := j.newDatabase(index), &overloadOutcome{}
		record.Databases[database.GetName()] = outcome
		writers.Go(func() {
			if j.offerLoad(ctx, database, record, outcome); !j.Crashes {
				_ = database.Close() // A failed close loses no commit, which the verification checks.
			}
		})
	}
	writers.Wait()
	if record.Latencies = record.latencies.ExportIntervals(); j.Crashes {
		return record, nil
	}
	var hasFailed atomic.Bool
	return record, j.visitAll(1, func(database *bench.Database) error {
		if hasFailed.Load() {
			return nil
		}
		content, err := database.ReadContent()
		hasFailed.CompareAndSwap(false, err != nil)
		record.Databases[database.GetName()].Content = content
		// The report names a database without content as unverified.
		record.countEvent(j.EndOffset, overloadSecond{}, err)
		return nil
	})
}

func (j *overloadJob) offerLoad(ctx context.Context, database *bench.Database, record *overloadRecord, outcome *overloadOutcome) {
	var firstEpoch, hedgeCount uint64
	isOpen := false
	readStatus := func() {
		if status, err := database.ReadStatus(); err == nil {
			firstEpoch = cmp.Or(firstEpoch, status.Epoch)
			outcome.EpochCount, outcome.HedgeCount, outcome.MemtableSize = status.Epoch-firstEpoch, hedgeCount+status.HedgeCount, status.MemtableSize
		}
	}
	for next := time.Since(j.Start); max(next, time.Since(j.Start)) < j.EndOffset && j.sleepUntilOffset(ctx, next) == nil; {
		var err error
		if !isOpen {
			if err = database.Attach(); err == nil {
				isOpen, hedgeCount, next = true, outcome.HedgeCount, time.Since(j.Start)
				readStatus()
			}
			record.countEvent(time.Since(j.Start), overloadSecond{OpenCount: 1}, err)
		}
		if isOpen {
			start := time.Now()
			if err = database.RunTransaction(); err == nil {
				record.latencies.RecordLatency(time.Since(j.Start), time.Since(start))
			}
			record.countEvent(time.Since(j.Start), overloadSecond{CommitCount: 1}, err)
		}
		now := time.Since(j.Start)
		if err == nil {
			outcome.CommitCount, outcome.FirstCommitOffset = outcome.CommitCount+1, cmp.Or(outcome.FirstCommitOffset, now)
			next = max(next+time.Duration(rand.ExpFloat64()*float64(j.Period)), now-overloadMaxLag)
			continue
		}
		if outcome.ErrorCount++; isOpen {
			database.RollBack()
			readStatus()
		}
		if isOpen = isOpen && !j.Reopens; !isOpen {
			_ = database.Close() // The failure is already counted.
		}
		next = time.Since(j.Start) + overloadRetryDelay
	}
	if isOpen {
		readStatus()
	}
}

// countEvent adds success to the second of offset, or else the error err.
func (r *overloadRecord) countEvent(offset time.Duration, success overloadSecond, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		success, r.LastError = overloadSecond{ErrorCount: 1}, fmt.Sprintf("at %v: %v (last I/O error: %v)", offset, err, picket.GetLastError())
	}
	if index := int(offset / time.Second); index < len(r.Seconds) {
		r.Seconds[index].addCounts(success)
	}
}

func (s *overloadSecond) addCounts(other overloadSecond) {
	s.CommitCount += other.CommitCount
	s.ErrorCount += other.ErrorCount
	s.OpenCount += other.OpenCount
}
