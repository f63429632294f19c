package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	// scanConcurrency bounds the databases that one process fills or verifies at a time.
	scanConcurrency = 3
	// takeoverDelay is the time from the failure to a successor's first request. It exceeds the clock skew.
	takeoverDelay = time.Second
	// verificationDelay keeps the scans out of the last second of other machines' load.
	verificationDelay = time.Second
	// maxScanAttemptCount lets the verification outlast the overload or the fault that has caused an error.
	maxScanAttemptCount = 3
)

// app is one application process.
type app struct {
	scenario  *scenario
	role      role
	latencies map[series]*bench.Timeline
	databases []*appDatabase
}

type appDatabase struct {
	*bench.Database
	record databaseRecord
	// timelines are those of the series to which the database belongs.
	timelines []*bench.Timeline
}

func newApp(s *scenario, configPath string, processIndex int, isWatched func(name string) bool) *app {
	a := &app{scenario: s, role: s.getRole(processIndex), latencies: map[series]*bench.Timeline{}}
	samplers := map[int]*bench.KeySampler{}
	for _, assigned := range s.listAssignments(processIndex) {
		options := &bench.Options{
			ConfigPath: configPath, Prefix: s.Prefix, Workload: assigned.Workload, RowCount: assigned.RowCount,
			JournalMode: "delete", KeySkew: keySkew, Seed: rand.Uint64(), Reuses: !s.Creates,
		}
		if samplers[assigned.RowCount] == nil {
			samplers[assigned.RowCount] = bench.NewKeySampler(options)
		}
		database := bench.NewDatabase(options, samplers[assigned.RowCount], assigned.Index)
		timelines := []*bench.Timeline{a.getTimeline(series{Workload: assigned.Workload})}
		if isWatched(database.GetName()) {
			timelines = append(timelines, a.getTimeline(series{Workload: assigned.Workload, IsWatched: true}))
		}
		a.databases = append(a.databases, &appDatabase{database, databaseRecord{Assignment: assigned}, timelines})
	}
	return a
}

func (a *app) getTimeline(key series) *bench.Timeline {
	if a.latencies[key] == nil {
		a.latencies[key] = &bench.Timeline{IntervalLength: time.Second}
	}
	return a.latencies[key]
}

// createWatchFilter returns a function that reports whether node is in a database's lock group.
// It uses a client of its own, so that the application's starts without a map.
func createWatchFilter(ctx context.Context, configPath string, node placement.NodeID) (func(name string) bool, error) {
	if node == 0 {
		return func(string) bool { return false }, nil
	}
	client, err := bench.ConnectClient(configPath)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	clusterMap, err := client.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	return func(name string) bool {
		_, isMember := clusterMap.Groups[clusterMap.Layout.GetLockGroup(name)].FindMember(node)
		return isMember
	}, nil
}

func runApp(ctx context.Context, s *scenario, configPath string, processIndex int) (*appRecord, error) {
	isWatched, err := createWatchFilter(ctx, configPath, placement.NodeID(s.WatchedNode))
	if err != nil {
		return nil, err
	}
	a := newApp(s, configPath, processIndex, isWatched)
	record := &appRecord{Scenario: *s, ProcessIndex: processIndex, Latencies: map[series][]*hdrhistogram.Snapshot{}}
	if a.role != roleSuccessor {
		a.visitDatabases(ctx, scanConcurrency, setUpDatabase)
	}
	record.SetUpEnd = time.Now()
	if s.Duration > 0 {
		_ = sleepUntil(ctx, s.getTime(0)) // visitDatabases records the end of ctx.
		initialCPUTime := clock.ReadCPUTime()
		a.visitDatabases(ctx, len(a.databases), a.generateLoad)
		record.CPUTime, record.ResidentBytes = clock.ReadCPUTime()-initialCPUTime, readResidentBytes()
		_ = sleepUntil(ctx, s.getTime(s.Duration+verificationDelay))
	}
	if a.role != roleFailing {
		a.visitDatabases(ctx, scanConcurrency, scanDatabase)
	}
	for _, d := range a.databases {
		_ = d.Close() // Only a failing process's databases are still open.
		d.record.Acknowledged, d.record.Attempted = d.GetExpectedDigests()
		record.Databases = append(record.Databases, d.record)
	}
	for key, latencies := range a.latencies {
		record.Latencies[key] = latencies.ExportIntervals()
	}
	return record, nil
}

// visitDatabases calls visit for each database, and records its first error.
func (a *app) visitDatabases(ctx context.Context, concurrency int, visit func(context.Context, *appDatabase) error) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, d := range a.databases {
		group.Go(func() error {
			err := ctx.Err()
			if err == nil {
				err = visit(ctx, d)
			}
			if err != nil && d.record.Error == "" {
				d.record.Error = fmt.Sprintf("%v (last I/O error of the process: %v)", err, picket.GetLastError())
			}
			return nil
		})
	}
	_ = group.Wait() // The errors are in the records.
}

func setUpDatabase(_ context.Context, d *appDatabase) error {
	err := d.SetUp()
	d.record.HasInitialDigest = err == nil
	return err
}

func (a *app) generateLoad(ctx context.Context, d *appDatabase) error {
	if d.record.Error != "" {
		return nil
	}
	s := a.scenario
	firstTime := s.getTime(s.IdleDuration)
	if a.role == roleSuccessor {
		if err := a.takeOver(ctx, d); err != nil {
			return err
		}
		firstTime = time.Now()
	}
	initialStatus, err := d.ReadStatus()
	if err != nil {
		return err
	}
	d.record.BacklogSize = initialStatus.MemtableSize
	rate, endTime := d.record.Assignment.Rate, s.getTime(s.Duration)
	next := firstTime.Add(rand.N(s.getPeriod(rate, firstTime) + 1))
	for ; next.Before(endTime) && time.Now().Before(endTime); next = next.Add(s.getPeriod(rate, next)) {
		if err := sleepUntil(ctx, next); err != nil {
			return err
		}
		if err := a.runTransaction(d, next); err != nil {
			return err
		}
	}
	finalStatus, err := d.ReadStatus()
	d.record.HasChangedEpoch, d.record.HedgeCount = finalStatus.Epoch != initialStatus.Epoch, finalStatus.HedgeCount
	return err
}

// takeOver waits out the failing process's lease and commits. The requests that the database has missed are dropped.
func (a *app) takeOver(ctx context.Context, d *appDatabase) error {
	if err := sleepUntil(ctx, a.scenario.getTime(a.scenario.FailureOffset+takeoverDelay)); err != nil {
		return err
	}
	if err := d.Attach(); err != nil {
		return err
	}
	err := a.runTransaction(d, time.Now())
	d.record.FirstCommitOffset = time.Since(a.scenario.getTime(0))
	return err
}

func (a *app) runTransaction(d *appDatabase, scheduledStart time.Time) error {
	if err := d.RunTransaction(); err != nil {
		return err
	}
	now := time.Now()
	for _, timeline := range d.timelines {
		timeline.RecordLatency(now.Sub(a.scenario.getTime(0)), now.Sub(scheduledStart))
	}
	return nil
}

// scanDatabase records the final content of d, also after an error, and closes it.
func scanDatabase(_ context.Context, d *appDatabase) error {
	errs := []error{d.Close()}
	for attemptCount := 0; attemptCount < maxScanAttemptCount && !d.record.IsScanned; attemptCount++ {
		content, err := d.ReadContent()
		d.record.Content, d.record.IsScanned = content, err == nil
		errs = append(errs, err, d.Close())
	}
	return errors.Join(errs...)
}

// readResidentBytes returns 0 without /proc.
func readResidentBytes() int {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	statistics, _ := process.Stat()
	return statistics.ResidentMemory()
}
