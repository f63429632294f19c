// Package bench generates SQL load on many databases from many processes,
// verifies the results, and reports throughput, latency and cost per commit.
package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Workload names a kind of transaction.
type Workload string

// The workloads.
const (
	// WorkloadSmall inserts one indexed 200-byte row and updates one row.
	WorkloadSmall Workload = "small"
	// WorkloadReopen is WorkloadSmall with a new connection, and so a new lease, for each transaction.
	WorkloadReopen Workload = "reopen"
	// WorkloadIndex inserts one row with a random 36-character primary key and two secondary indexes.
	WorkloadIndex Workload = "index"
	// WorkloadCustomer is WorkloadSmall on a full table of events with two random indexes, so it reads three random pages.
	WorkloadCustomer Workload = "customer"
	// WorkloadWide updates 300 rows that are spread evenly over the database.
	WorkloadWide Workload = "wide"
	// WorkloadRead selects one row with an empty SQLite page cache.
	WorkloadRead Workload = "read"
	// WorkloadCold is WorkloadRead with an empty block cache too.
	WorkloadCold Workload = "cold"
)

const workloadNames = "small, reopen, index, customer, wide, read or cold"

// The values of Options.Begin.
const (
	beginImmediate = "immediate"
	beginDeferred  = "deferred"
	// beginNone runs the only statement of a transaction in autocommit mode.
	beginNone = "none"
)

// IsReadOnly reports whether the workload only selects.
func (w Workload) IsReadOnly() bool { return w == WorkloadRead || w == WorkloadCold }

// Options describes a run.
type Options struct {
	// ConfigPath is the client configuration, or "" for $PICKET_CONFIG.
	ConfigPath string `json:"-"`
	// ExtensionPath is the libpicket.so that the workers load, or "" for the Go driver.
	ExtensionPath string   `json:"extension,omitempty"`
	Workload      Workload `json:"workload"`
	DatabaseCount int      `json:"databases"`
	ProcessCount  int      `json:"processes"`
	// ConnectionCount is the size of each database's connection pool, or 0 for one connection.
	ConnectionCount int  `json:"connections,omitempty"`
	UsesGroupCommit bool `json:"group_commit,omitempty"`
	// Begin says how a transaction starts. "" stands for beginImmediate.
	Begin string `json:"begin,omitempty"`
	// URIParameters end each database's URI, as in "run_ahead=0".
	URIParameters string `json:"uri_parameters,omitempty"`
	// WarmsCache runs PRAGMA picket_warm_cache before each phase.
	WarmsCache bool `json:"warm_cache,omitempty"`
	// JobInterval is the period of each Job in each database, or 0 for no jobs.
	JobInterval time.Duration `json:"job_interval_ns,omitempty"`
	// RoundTrip is the delay that the caller has added between the clients and the nodes.
	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`
	// RowCount is the number of rows that each database starts with.
	RowCount    int    `json:"rows"`
	JournalMode string `json:"journal_mode"`
	// CacheKiB is the size of SQLite's page cache, or 0 for its default.
	CacheKiB int `json:"cache_kib"`
	// Rate is the mean number of transactions per second and database, or 0 for a closed loop.
	Rate      float64 `json:"rate"`
	IsPoisson bool    `json:"poisson"`
	// The skews are the Zipf exponents of the row IDs, of the rates of one process's databases, and of the processes' rates. 0 is uniform.
	KeySkew      float64 `json:"key_skew"`
	DatabaseSkew float64 `json:"database_skew"`
	ProcessSkew  float64 `json:"process_skew"`
	// BurstSize transactions of a database have the same scheduled start.
	BurstSize int `json:"burst"`
	// DeleteFraction of the small transactions also delete the oldest inserted row.
	DeleteFraction float64 `json:"delete_fraction"`
	Seed           uint64  `json:"seed"`

	Warmup   time.Duration `json:"-"`
	Duration time.Duration `json:"-"`
	// EndsOnTime drops the transactions that have not started by the end of Duration. The measurement
	// then has those that start within it, instead of those that end after Warmup. The extension's host always does so.
	EndsOnTime bool `json:"-"`
	// Fault is the argument of Runner.InjectFault, or "". The first phase has none.
	Fault string `json:"fault,omitempty"`
	// TimelineInterval is the length of each interval of Report.Timeline, or 0 for no timeline.
	TimelineInterval time.Duration `json:"-"`

	// The databases are named Prefix-0, Prefix-1 and so on.
	Prefix string `json:"prefix"`
	// Reuses runs on the databases that an earlier run has kept. They are never deleted.
	Reuses bool `json:"reuse"`
	// Keeps leaves new databases in the cluster.
	Keeps bool `json:"-"`
}

// GetDatabaseName returns the name of the database with index.
func (o *Options) GetDatabaseName(index int) string { return fmt.Sprintf("%s-%d", o.Prefix, index) }

// Validate returns an error that names the first invalid flag.
func (o *Options) Validate() error {
	isWithin := func(value, maximum float64) bool { return value >= 0 && value <= maximum }
	return CheckFlags([]FlagCheck{
		{"workload", o.Workload, slices.Contains([]Workload{WorkloadSmall, WorkloadReopen, WorkloadIndex, WorkloadCustomer, WorkloadWide, WorkloadRead, WorkloadCold}, o.Workload), workloadNames},
		{"databases", o.DatabaseCount, o.DatabaseCount >= 1, "at least 1"},
		{"processes", o.ProcessCount, o.ProcessCount >= 1 && o.ProcessCount <= o.DatabaseCount, "1 to --databases"},
		{"connections", o.ConnectionCount, o.ConnectionCount >= 0 && o.ConnectionCount <= maxConnectionCount, fmt.Sprintf("1 to %d", maxConnectionCount)},
		{"begin", o.Begin, slices.Contains([]string{"", beginImmediate, beginDeferred, beginNone}, o.Begin), "immediate, deferred or none"},
		{"begin", o.Begin, o.Begin != beginNone || o.Workload == WorkloadIndex || o.Workload == WorkloadWide, "immediate or deferred unless --workload is index or wide"},
		{"job-interval", o.JobInterval, o.JobInterval >= 0, "at least 0s"},
		{"job-interval", o.JobInterval, o.JobInterval == 0 || o.Workload == WorkloadCustomer && o.ExtensionPath != "", "0s except for --workload customer with the extension"},
		{"rows", o.RowCount, o.RowCount >= 1 && o.RowCount <= 1e9, "1 to 1000000000"},
		{"rows", o.RowCount, o.Workload != WorkloadWide || o.RowCount >= MinWideRowCount, fmt.Sprintf("at least %d for workload wide", MinWideRowCount)},
		{"rate", o.Rate, isWithin(o.Rate, 1e6), "0 to 1000000"},
		{"key-skew", o.KeySkew, isWithin(o.KeySkew, 10), "0 to 10"},
		{"database-skew", o.DatabaseSkew, isWithin(o.DatabaseSkew, 10), "0 to 10"},
		{"database-skew", o.DatabaseSkew, o.Rate > 0 || o.DatabaseSkew == 0, "0 without --rate"},
		{"process-skew", o.ProcessSkew, isWithin(o.ProcessSkew, 10), "0 to 10"},
		{"process-skew", o.ProcessSkew, o.Rate > 0 || o.ProcessSkew == 0, "0 without --rate"},
		{"journal-mode", o.JournalMode, slices.Contains([]string{"delete", "truncate", "persist", "memory", "wal"}, strings.ToLower(o.JournalMode)), "delete, truncate, persist, memory or wal"},
		{"cache-kib", o.CacheKiB, o.CacheKiB >= 0, "at least 0"},
		{"burst", o.BurstSize, o.ExtensionPath == "" || o.BurstSize == 1, "1 with the extension"},
		{"delete-fraction", o.DeleteFraction, o.ExtensionPath == "" || o.DeleteFraction == 0, "0 with the extension"},
		{"burst", o.BurstSize, o.BurstSize >= 1, "at least 1"},
		{"burst", o.BurstSize, o.Rate > 0 || o.BurstSize == 1, "1 without --rate"},
		{"delete-fraction", o.DeleteFraction, isWithin(o.DeleteFraction, 1), "0 to 1"},
		{"delete-fraction", o.DeleteFraction, o.Workload == WorkloadSmall || o.Workload == WorkloadCustomer || o.DeleteFraction == 0, "0 unless --workload is small or customer"},
		{"warmup", o.Warmup, o.Warmup >= 0, "at least 0s"},
		{"duration", o.Duration, o.Duration > 0, "more than 0s"},
		{"timeline", o.TimelineInterval, o.TimelineInterval == 0 || o.TimelineInterval >= 10*time.Millisecond, "at least 10ms"},
		{"prefix", `""`, o.Prefix != "", "the prefix of the databases"},
	})
}

// FlagCheck is a condition on the value of a command-line flag.
type FlagCheck struct {
	Flag     string
	Value    any
	IsValid  bool
	Expected string
}

// CheckFlags returns an error for the first of checks that is not valid.
func CheckFlags(checks []FlagCheck) error {
	for _, check := range checks {
		if !check.IsValid {
			return fmt.Errorf("--%s is %v, expected %s", check.Flag, check.Value, check.Expected)
		}
	}
	return nil
}
