package main

import (
	"errors"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// openResult is the cost of one database in a new process, including its connections and the cluster map.
type openResult struct {
	SizeBytes               int64   `json:"size_bytes"`
	OpenMilliseconds        float64 `json:"open_ms"`
	FirstCommitMilliseconds float64 `json:"first_commit_ms"`
	HeapBytes               uint64  `json:"heap_bytes"`
	ResidentBytes           int     `json:"resident_bytes"`
}

func newOpenCommand() *cobra.Command {
	options := bench.Options{Workload: bench.WorkloadSmall, JournalMode: "delete", Seed: uint64(time.Now().UnixNano())}
	command := &cobra.Command{
		Use:   "open --prefix PREFIX --rows COUNT",
		Short: "Measure the open, the first commit and the memory of the existing database PREFIX-0",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			database := bench.NewDatabase(&options, bench.NewKeySampler(&options), 0)
			result, err := measureOpen(database)
			if err := errors.Join(err, database.Close()); err != nil {
				return err
			}
			return printJSON(command.OutOrStdout(), result)
		},
	}
	command.Flags().StringVar(&options.ConfigPath, "config", "", "`path` of client.json (default $PICKET_CONFIG)")
	command.Flags().StringVar(&options.Prefix, "prefix", "fleet", "prefix of \"picket bench --keep\"")
	command.Flags().IntVar(&options.RowCount, "rows", 1, "the commit updates one of this many first rows")
	return command
}

func readResidentBytes() int {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	statistics, _ := process.Stat()
	return statistics.ResidentMemory()
}

func measureOpen(database *bench.Database) (*openResult, error) {
	start := time.Now()
	if err := database.Attach(); err != nil {
		return nil, err
	}
	openTime := time.Since(start)
	if err := database.RunTransaction(); err != nil {
		return nil, err
	}
	commitTime := time.Since(start) - openTime
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	status, err := database.ReadStatus()
	return &openResult{status.Size, openTime.Seconds() * 1e3, commitTime.Seconds() * 1e3, memory.HeapAlloc, readResidentBytes()}, err
}
