package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// run is the records of all machines.
type run struct {
	*plan
	// records is ordered by index. It lacks the machines that have left none.
	records []*machineRecord
}

// loadRun reads every record below directories. Of one machine's records it keeps the latest.
func loadRun(directories []string) (*run, error) {
	r := &run{}
	for _, directory := range directories {
		if err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, recordSuffix) {
				return err
			}
			record, err := loadRecord(path)
			if err != nil {
				return err
			}
			if r.plan, r.records = cmp.Or(r.plan, &record.Plan), append(r.records, record); record.Plan.StartUnixSeconds != r.StartUnixSeconds {
				return fmt.Errorf("%s is from another run: its start is %d, expected %d", path, record.Plan.StartUnixSeconds, r.StartUnixSeconds)
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	if len(r.records) == 0 {
		return nil, fmt.Errorf("%q hold no file *%s", directories, recordSuffix)
	}
	slices.SortFunc(r.records, func(a, b *machineRecord) int {
		return cmp.Or(a.Index-b.Index, b.EndedPhaseCount-a.EndedPhaseCount, cmp.Compare(b.FinishTime, a.FinishTime))
	})
	r.records = slices.CompactFunc(r.records, func(a, b *machineRecord) bool { return a.Index == b.Index })
	return r, nil
}

func (r *run) selectRecords(isSelected func(*machineRecord) bool) []*machineRecord {
	return slices.DeleteFunc(slices.Clone(r.records), func(record *machineRecord) bool { return !isSelected(record) })
}

func (r *run) isApp(record *machineRecord) bool     { return record.Index >= r.HostCount }
func (r *run) isStorage(record *machineRecord) bool { return !r.isApp(record) }

func (r *run) selectOwners(isSelected func(*ownerRecord) bool) (owners []*ownerRecord) {
	for _, record := range r.records {
		for index := range record.Owners {
			if owner := &record.Owners[index]; isSelected(owner) {
				owners = append(owners, owner)
			}
		}
	}
	return owners
}

// verifyDatabases returns the number of databases, that of --tenant included, and a problem for each that is not verified.
func (r *run) verifyDatabases() (databaseCount int, problems []string) {
	if databaseCount = r.countDatabases(); r.hasImport() {
		databaseCount++
	}
	owners, histories := r.selectOwners(func(*ownerRecord) bool { return true }), make([][]bench.Ledger, databaseCount)
	slices.SortFunc(owners, func(a, b *ownerRecord) int { return cmp.Compare(a.AssignmentTime, b.AssignmentTime) })
	for _, owner := range owners {
		histories[owner.DatabaseIndex] = append(histories[owner.DatabaseIndex], owner.Ledger)
	}
	var unreadProblems []string
	for index, history := range histories {
		err := bench.VerifyLedgers(history)
		if problem := fmt.Sprintf("database %d is not verified: %v", index, err); errors.Is(err, bench.ErrNotScanned) {
			unreadProblems = append(unreadProblems, problem)
		} else if err != nil {
			problems = append(problems, problem)
		}
	}
	return databaseCount, append(problems, unreadProblems...)
}

func (r *run) listMachineProblems() (problems []string) {
	for index := range r.countMachines() {
		if !slices.ContainsFunc(r.records, func(record *machineRecord) bool { return record.Index == index }) {
			problems = append(problems, fmt.Sprintf("machine %d has no record", index))
		}
	}
	for _, record := range r.records {
		for _, problem := range record.Problems {
			problems = append(problems, fmt.Sprintf("machine %d: %s", record.Index, problem))
		}
	}
	return problems
}

// window is the seconds from start up to, but excluding, end.
type window struct{ start, end int }

// summary describes the transactions that ended in a window. Latency counts from the scheduled start.
type summary struct {
	bench.Summary
	// ServiceP99Milliseconds omits the wait for the database's earlier transactions.
	ServiceP99Milliseconds  float64 `json:"service_p99_ms"`
	ServiceMeanMilliseconds float64 `json:"service_mean_ms"`
	ErrorCount              int     `json:"errors"`
}

var (
	// smallSeries has the small transactions of the databases that stay in their process.
	smallSeries = []series{seriesSmall, seriesLarge}
	// offeredSeries has the transactions that --rate offers.
	offeredSeries = []series{seriesSmall, seriesLarge, seriesInherited, seriesReference}
	// liveSeries has the transactions that must not fail.
	liveSeries = []series{seriesSmall, seriesLarge, seriesWide, seriesInherited, seriesJob}
)

func summarizeWindow(records []*machineRecord, w window, kinds ...series) (result summary) {
	var latencies, serviceTimes histogram
	for _, record := range records {
		for _, second := range record.Seconds[w.start:w.end] {
			for _, kind := range kinds {
				if int(kind) < len(second.Outcomes) {
					latencies.addHistogram(&second.Outcomes[kind].Latencies)
					serviceTimes.addHistogram(&second.Outcomes[kind].ServiceTimes)
					result.ErrorCount += second.Outcomes[kind].ErrorCount
				}
			}
		}
	}
	result.ServiceP99Milliseconds, result.ServiceMeanMilliseconds = serviceTimes.getPercentile(99), serviceTimes.getMean()
	result.Summary = bench.Summary{
		CommitCount: int64(latencies.countLatencies()), CommitsPerSecond: float64(latencies.countLatencies()) / float64(max(w.end-w.start, 1)),
		MeanMilliseconds: latencies.getMean(), P50Milliseconds: latencies.getPercentile(50), P99Milliseconds: latencies.getPercentile(99),
		P999Milliseconds: latencies.getPercentile(99.9), MaxMilliseconds: latencies.getPercentile(100),
	}
	return result
}

// computeMean returns the mean of a value over records and the seconds of w.
func computeMean(records []*machineRecord, w window, getValue func(secondRecord) int) float64 {
	sum := 0
	for _, record := range records {
		for _, second := range record.Seconds[w.start:w.end] {
			sum += getValue(second)
		}
	}
	return float64(sum) / float64(max(len(records)*(w.end-w.start), 1))
}

// load describes a window of all machines.
type load struct {
	// Small has every transaction that --rate offers. Large and Inherited are parts of it.
	Small     summary `json:"small"`
	Large     summary `json:"large,omitzero"`
	Inherited summary `json:"inherited,omitzero"`
	Wide      summary `json:"wide,omitzero"`
	Jobs      summary `json:"jobs,omitzero"`
	// The busy percentages are means over the machines.
	StorageBusyPercent float64 `json:"storage_busy_percent"`
	AppBusyPercent     float64 `json:"app_busy_percent"`
}

func getBusyPercent(second secondRecord) int { return second.BusyPercent }

func (r *run) summarizeLoad(w window) load {
	return load{
		Small: summarizeWindow(r.records, w, offeredSeries...), Large: summarizeWindow(r.records, w, seriesLarge),
		Inherited: summarizeWindow(r.records, w, seriesInherited), Wide: summarizeWindow(r.records, w, seriesWide), Jobs: summarizeWindow(r.records, w, seriesJob),
		StorageBusyPercent: computeMean(r.selectRecords(r.isStorage), w, getBusyPercent), AppBusyPercent: computeMean(r.selectRecords(r.isApp), w, getBusyPercent),
	}
}
