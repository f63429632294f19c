package main

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

const recordSuffix = ".machine.gz"

// series is a class of transactions. Each transaction is in exactly one.
type series int

const (
	seriesSmall series = iota
	// seriesLarge has the small transactions of the large databases.
	seriesLarge
	seriesWide
	// seriesInherited has those of a successor's new databases, until the end of the phase.
	seriesInherited
	// seriesSuperseded has those that end in a process after its fault. Their errors are expected.
	seriesSuperseded
	seriesReference
	// seriesJob has the runs of the retention jobs and the reports.
	seriesJob
)

// outcomes describes a set of transactions.
type outcomes struct {
	Latencies, ServiceTimes histogram
	ErrorCount              int
}

// secondRecord describes one second of one machine. A transaction belongs to the second in which it ended.
type secondRecord struct {
	// Outcomes is indexed by series.
	Outcomes []outcomes
	// BusyPercent is the share of the machine's cores that was not idle, stolen time included.
	BusyPercent int
	// RecordCount is the number of commit records that the machine's nodes have appended.
	RecordCount int
	// CopiedSize is the bytes of blocks that they have copied from other nodes.
	CopiedSize int
}

// phaseRecord describes the duration of one phase on one machine.
type phaseRecord struct {
	Usage bench.Measurement
	// LogGroup is the group of the process's stream just before the event.
	LogGroup int64
	// FaultyGroups have a faulty node as a member. Only machine 0 lists them.
	FaultyGroups []int64
	// OperationTime is the time from the start of the event until the tenant's operation has ended, all data has had three
	// copies again, or the machine's last node has restarted. It is 0 if that has not happened on this machine.
	OperationTime time.Duration
}

// ownerRecord is what one process has seen of one database.
type ownerRecord struct {
	DatabaseIndex int
	// AssignmentTime orders the owners of a database. It is in Unix nanoseconds.
	AssignmentTime int64
	// PhaseIndex is the phase of the assignment, or -1 for the set-up.
	PhaseIndex  int
	IsSuccessor bool
	Ledger      bench.Ledger
}

// machineRecord is the result of one machine so far.
type machineRecord struct {
	Index   int
	Plan    plan
	Seconds []secondRecord
	Phases  []phaseRecord
	Owners  []ownerRecord
	Times   []timeSample
	// FillStartTime, and the ends of the set-up and of the verification, count from the start of the plan.
	FillStartTime, ReadyTime, FinishTime time.Duration
	EndedPhaseCount                      int
	Problems                             []string
}

// addSample ignores a sample outside the plan.
func (r *machineRecord) addSample(kind series, sample bench.Sample) {
	second := sample.EndTime/int64(time.Second) - r.Plan.StartUnixSeconds
	if second < 0 || second >= int64(len(r.Seconds)) {
		return
	}
	all := &r.Seconds[second].Outcomes
	for len(*all) <= int(kind) {
		*all = append(*all, outcomes{})
	}
	if sample.IsFailure() {
		(*all)[kind].ErrorCount++
	} else {
		(*all)[kind].Latencies.addLatency(sample.Latency)
		(*all)[kind].ServiceTimes.addLatency(sample.ServiceTime)
	}
}

// saveRecord replaces the machine's file in directory.
func saveRecord(directory string, record *machineRecord) error {
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	if err := errors.Join(gob.NewEncoder(compressor).Encode(record), compressor.Close(), os.MkdirAll(directory, 0o755)); err != nil {
		return err
	}
	// A flush would delay the caller, and the commits on the same disk.
	path := filepath.Join(directory, fmt.Sprint(record.Index, recordSuffix))
	if err := os.WriteFile(path+".tmp", content.Bytes(), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

func loadRecord(path string) (*machineRecord, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	record := &machineRecord{}
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(record)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return record, nil
}
