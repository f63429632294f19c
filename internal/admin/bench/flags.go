package bench

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// WorkloadHelp describes the values of --workload.
const WorkloadHelp = `Workloads:
  small     insert one indexed 200-byte row and update one row
  reopen    the same, on a new connection each time
  index     insert one row with a random 36-character primary key and two secondary indexes
  customer  insert one row into a full table with two random indexes, and update one row
  wide      update 300 rows on 300 pages
  read      select one row with an empty SQLite page cache
  cold      select one row with an empty SQLite page cache and an empty block cache`

// Flags are the command-line flags that describe a run.
type Flags struct {
	Options
	// PhaseTexts has the value of each --phase.
	PhaseTexts []string
	// ExtendPhaseFlags, unless it is nil, adds further flags before each of PhaseTexts is parsed.
	ExtendPhaseFlags func(*pflag.FlagSet)
	flagSet          *pflag.FlagSet
}

// AddFlags adds the flags to flagSet.
func AddFlags(flagSet *pflag.FlagSet) *Flags {
	f := &Flags{flagSet: flagSet, Options: Options{JournalMode: "delete", KeySkew: 0.99, BurstSize: 1, Warmup: 2 * time.Second, Duration: 10 * time.Second}}
	flagSet.StringVar((*string)(&f.Workload), "workload", string(WorkloadSmall), workloadNames)
	flagSet.IntVar(&f.DatabaseCount, "databases", 1, "number of databases, over all processes")
	flagSet.IntVar(&f.ProcessCount, "processes", 0, "number of client processes (default one for 16 databases, at most one per core)")
	flagSet.IntVar(&f.RowCount, "rows", 10000, "rows of about 200 bytes that each database starts with")
	flagSet.IntVar(&f.CacheKiB, "cache-kib", 0, "SQLite's page cache for each connection (default SQLite's)")
	flagSet.StringVar(&f.Begin, "begin", beginImmediate, "start each transaction as immediate or deferred; none is autocommit, for the workloads index and wide")
	flagSet.StringVar(&f.URIParameters, "uri-parameters", "", "further `parameters` of each database's URI, separated by &")
	addPhaseFlags(flagSet, &f.Options)
	flagSet.StringArrayVar(&f.PhaseTexts, "phase", nil, "run and report a phase with these load `flags`; repeat it for consecutive phases")
	flagSet.Uint64Var(&f.Seed, "seed", 0, "seed of the keys, payloads and arrivals (default random)")
	flagSet.DurationVar(&f.TimelineInterval, "timeline", 0, "also report throughput and latency for each `interval`")
	flagSet.StringVar(&f.Prefix, "prefix", "", "name the databases PREFIX-0, PREFIX-1, ... (default random)")
	return f
}

// addPhaseFlags adds the flags that can differ between phases, with the values in options as defaults.
func addPhaseFlags(flags *pflag.FlagSet, options *Options) {
	flags.StringVar(&options.JournalMode, "journal-mode", options.JournalMode, "SQLite journal `mode`")
	flags.Float64Var(&options.Rate, "rate", options.Rate, "mean transactions/s per database; 0 is a closed loop")
	flags.BoolVar(&options.IsPoisson, "poisson", options.IsPoisson, "random arrivals at the mean --rate, instead of a fixed period")
	flags.Float64Var(&options.KeySkew, "key-skew", options.KeySkew, "Zipf `exponent` of the row IDs; 0 is uniform, and the default of read and cold")
	flags.Float64Var(&options.DatabaseSkew, "database-skew", options.DatabaseSkew, "Zipf `exponent` of the rates of each process's databases (default equal rates)")
	flags.Float64Var(&options.ProcessSkew, "process-skew", options.ProcessSkew, "Zipf `exponent` of the processes' rates (default equal rates)")
	flags.IntVar(&options.BurstSize, "burst", options.BurstSize, "transactions of a database that arrive together, at the same mean rate")
	flags.Float64Var(&options.DeleteFraction, "delete-fraction", options.DeleteFraction, "fraction of the small transactions that also delete the oldest inserted row")
	flags.BoolVar(&options.WarmsCache, "warm-cache", options.WarmsCache, "fill the disk cache before the warmup")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "unmeasured load before the measurement")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "length of the measurement")
}

// ListPhases returns valid options for each --phase, or for the only phase if there is none.
func (f *Flags) ListPhases() ([]Options, error) {
	options := f.Options
	if options.ProcessCount == 0 {
		options.ProcessCount = min((options.DatabaseCount+15)/16, runtime.NumCPU())
	}
	if options.Prefix == "" && !options.Reuses {
		options.Prefix = fmt.Sprintf("bench-%08x", rand.Uint32())
	}
	if options.Workload.IsReadOnly() && !f.flagSet.Changed("key-skew") {
		options.KeySkew = 0
	}
	if !f.flagSet.Changed("seed") {
		options.Seed = uint64(rand.Uint32())
	}
	phases := slices.Repeat([]Options{options}, max(len(f.PhaseTexts), 1))
	for index, text := range f.PhaseTexts {
		flags := pflag.NewFlagSet("phase", pflag.ContinueOnError)
		addPhaseFlags(flags, &phases[index])
		if f.ExtendPhaseFlags != nil {
			f.ExtendPhaseFlags(flags)
		}
		if err := flags.Parse(strings.Fields(text)); err != nil {
			return nil, fmt.Errorf("--phase is %q: %w", text, err)
		}
		if flags.NArg() > 0 {
			return nil, fmt.Errorf("--phase is %q, expected only flags", text)
		}
	}
	for index := range phases {
		if err := phases[index].Validate(); err != nil {
			return nil, err
		}
	}
	return phases, nil
}
