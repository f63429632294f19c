package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// run is the records of all machines.
type run struct {
	scenario scenario
	// apps is indexed by process. The histograms are in series.
	apps         map[int]*appRecord
	series       map[string]*bench.Timeline
	observations []observation
}

func getSeriesName(role role, key series) string {
	if key.IsWatched {
		return fmt.Sprintf("%s_%s_watched", role, key.Workload)
	}
	return fmt.Sprintf("%s_%s", role, key.Workload)
}

// loadRun reads every record below directories.
func loadRun(directories []string) (*run, error) {
	r := &run{apps: map[int]*appRecord{}, series: map[string]*bench.Timeline{}}
	if err := visitFiles(directories, func(path string) error {
		switch {
		case strings.HasSuffix(path, observerRecordSuffix):
			return loadRecord(path, &r.observations)
		case strings.HasSuffix(path, appRecordSuffix):
			record := &appRecord{}
			if err := loadRecord(path, record); err != nil {
				return err
			}
			return r.addApp(record)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if len(r.apps) == 0 {
		return nil, fmt.Errorf("%q hold no file *%s", directories, appRecordSuffix)
	}
	return r, nil
}

func (r *run) addApp(record *appRecord) error {
	if len(r.apps) > 0 && record.Scenario != r.scenario || r.apps[record.ProcessIndex] != nil {
		return fmt.Errorf("the record of process %d is a duplicate or from another run: it has %+v, expected %+v",
			record.ProcessIndex, record.Scenario, r.scenario)
	}
	r.scenario, r.apps[record.ProcessIndex] = record.Scenario, record
	for key, intervals := range record.Latencies {
		name := getSeriesName(r.scenario.getRole(record.ProcessIndex), key)
		if r.series[name] == nil {
			r.series[name] = &bench.Timeline{}
		}
		r.series[name].MergeIntervals(intervals)
	}
	record.Latencies = nil
	return nil
}

// verifyDatabases returns the number of databases with the expected content, and every reason why the run is invalid.
func (r *run) verifyDatabases() (verifiedCount int, problems []string) {
	s := &r.scenario
	for processIndex := range s.countProcesses() {
		record := r.apps[processIndex]
		if record == nil {
			problems = append(problems, fmt.Sprintf("process %d has no record", processIndex))
			continue
		}
		if delay := record.SetUpEnd.Sub(s.getTime(s.IdleDuration)); s.Duration > 0 && delay > 0 {
			problems = append(problems, fmt.Sprintf("process %d was ready %v after the load started", processIndex, delay.Round(time.Millisecond)))
		}
		role, predecessor := s.getRole(processIndex), r.apps[processIndex%s.AppCount]
		if role == roleFailing || predecessor == nil {
			continue
		}
		for rank, database := range record.Databases {
			var err error
			if role == roleSuccessor {
				if previous := predecessor.Databases[rank]; !previous.HasInitialDigest {
					problems = append(problems, fmt.Sprintf("database %d, before the failure: %s", database.Assignment.Index, previous.Error))
				}
				err = verifyContent(database, predecessor.Databases[rank], database.Acknowledged, database.Attempted)
			} else {
				err = verifyContent(database, database, bench.Digest{})
			}
			if err == nil {
				verifiedCount++
			} else {
				// The report prints only the first problems, and these matter most.
				problems = slices.Insert(problems, 0, fmt.Sprintf("database %d is not verified: %v", database.Assignment.Index, err))
			}
			if database.Error != "" {
				problems = append(problems, fmt.Sprintf("database %d: %s", database.Assignment.Index, database.Error))
			}
		}
	}
	return verifiedCount, problems
}

// verifyContent checks that the last owner has found what the first owner left, plus one of laterChanges.
func verifyContent(lastOwner, firstOwner databaseRecord, laterChanges ...bench.Digest) error {
	if !lastOwner.IsScanned {
		return fmt.Errorf("it cannot be read, or fails the integrity check: %s", lastOwner.Error)
	}
	var candidates []bench.Digest
	for _, changes := range laterChanges {
		candidates = append(candidates, bench.SumDigests(firstOwner.Acknowledged, changes), bench.SumDigests(firstOwner.Attempted, changes))
	}
	if !slices.ContainsFunc(candidates, func(expected bench.Digest) bool {
		return lastOwner.Content == expected || !firstOwner.HasInitialDigest && lastOwner.Content.AccountCount == expected.AccountCount
	}) {
		return fmt.Errorf("it holds %+v, expected one of %+v", lastOwner.Content, slices.Compact(candidates))
	}
	return nil
}
