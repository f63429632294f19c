package main

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

const (
	appRecordSuffix      = ".app.gz"
	observerRecordSuffix = ".observer.gz"
)

// series selects the transactions of one workload: all, or only those of the databases on --watch-node.
type series struct {
	Workload  bench.Workload
	IsWatched bool
}

// appRecord is the result of one application process.
type appRecord struct {
	Scenario     scenario
	ProcessIndex int
	// SetUpEnd is the time at which all databases were open and scanned.
	SetUpEnd time.Time
	// Latencies has one histogram for each second from the start.
	Latencies map[series][]*hdrhistogram.Snapshot
	// CPUTime and ResidentBytes cover the time from the start to the end of the load.
	CPUTime       time.Duration
	ResidentBytes int
	Databases     []databaseRecord
}

// databaseRecord is what one process has seen of one database.
type databaseRecord struct {
	Assignment assignment
	// Error is the first failure. It ends the database's load, but not its verification.
	Error string
	// HasChangedEpoch reports that the owner had to take its lease again.
	HasChangedEpoch bool
	HedgeCount      uint64

	// The database holds Acknowledged, or Attempted if its last commit had an unknown outcome. A successor's
	// digests have only its own changes. After a failed set-up they have only the number of accounts.
	Acknowledged, Attempted bench.Digest
	HasInitialDigest        bool
	// IsScanned reports that the database has passed the integrity check after the load, and held Content.
	IsScanned bool
	Content   bench.Digest

	// BacklogSize is the size of the deltas that a successor has recovered.
	BacklogSize int64
	// FirstCommitOffset counts from the start.
	FirstCommitOffset time.Duration
}

func saveRecord(path string, record any) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(compressor).Encode(record), compressor.Close(), file.Close())
}

func loadRecord(path string, record any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(record)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// visitFiles calls visit for each path below directories, until it fails.
func visitFiles(directories []string, visit func(path string) error) error {
	for _, directory := range directories {
		if err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			return visit(path)
		}); err != nil {
			return err
		}
	}
	return nil
}
