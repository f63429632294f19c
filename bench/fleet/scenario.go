package main

import (
	"fmt"
	"math"
	"time"

	"github.com/spf13/pflag"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// role is the part that an application process has in a scenario.
type role string

const (
	// An unaffected process keeps its databases for the whole run.
	roleUnaffected role = "unaffected"
	// A failing process is stopped at the failure.
	roleFailing role = "failing"
	// A successor opens one failing process's databases after the failure.
	roleSuccessor role = "successor"
)

const (
	// Every mediumRankPeriod-th database of an application is of medium size, beginning at wideRank.
	mediumRankPeriod = 10
	// wideRank is the database of each application that runs the 300-page transactions.
	wideRank = 1
	keySkew  = 0.99
)

// scenario is the same on every machine of a run. Database i belongs to application
// i % AppCount, and has rank i / AppCount there. Applications below FailingCount are
// failing processes, and process AppCount + i is the successor of failing process i.
type scenario struct {
	Prefix           string  `json:"prefix"`
	AppCount         int     `json:"apps"`
	DatabaseCount    int     `json:"databases"`
	SmallRowCount    int     `json:"small_rows"`
	MediumRowCount   int     `json:"medium_rows"`
	LargeRowCount    int     `json:"large_rows"`
	LargeAppPeriod   int     `json:"large_every"`
	Rate             float64 `json:"rate"`
	FinalRate        float64 `json:"final_rate"`
	RateSkew         float64 `json:"rate_skew"`
	WideRate         float64 `json:"wide_rate"`
	FailingCount     int     `json:"failing"`
	WatchedNode      uint32  `json:"watch_node"`
	Creates          bool    `json:"create"`
	StartUnixSeconds int64   `json:"start"`

	// The offsets count from the start.
	IdleDuration  time.Duration `json:"idle_ns"`
	Duration      time.Duration `json:"duration_ns"`
	FailureOffset time.Duration `json:"fail_at_ns"`
	PauseDuration time.Duration `json:"pause_ns"`
}

func (s *scenario) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.Prefix, "prefix", "fleet", "name the databases PREFIX-0, PREFIX-1, ...")
	flags.IntVar(&s.AppCount, "apps", 300, "number of application processes")
	flags.IntVar(&s.DatabaseCount, "databases", 40000, "number of databases")
	flags.IntVar(&s.SmallRowCount, "small-rows", 1000, "rows of 220 bytes in most databases")
	flags.IntVar(&s.MediumRowCount, "medium-rows", 10000, "rows in every tenth database")
	flags.IntVar(&s.LargeRowCount, "large-rows", 4_600_000, "rows in a large database")
	flags.IntVar(&s.LargeAppPeriod, "large-every", 5, "the busiest database of every `N`th application is large; 0 for none")
	flags.Float64Var(&s.Rate, "rate", 2, "mean small transactions/s per database")
	flags.Float64Var(&s.FinalRate, "final-rate", 0, "to find the peak, change all rates linearly until --rate has this value at the end")
	flags.Float64Var(&s.RateSkew, "rate-skew", 0.7, "Zipf `exponent` of the rates of one application's databases")
	flags.Float64Var(&s.WideRate, "wide-rate", 1, "300-page transactions/s per application; 0 for none")
	flags.IntVar(&s.FailingCount, "failing", 0, "number of applications that stop at --fail-at; as many new processes take over")
	flags.Uint32Var(&s.WatchedNode, "watch-node", 0, "also report the latency of the databases whose commit log is on the node with this `ID`")
	flags.BoolVar(&s.Creates, "create", false, "create and fill the databases, which otherwise must exist with the same sizes")
	flags.Int64Var(&s.StartUnixSeconds, "start", 0, "Unix `time` of the start, by which every database must be open and scanned")
	flags.DurationVar(&s.IdleDuration, "idle", 0, "time from the start to the first transaction")
	flags.DurationVar(&s.Duration, "duration", 0, "time from the start to the end of the load; 0 only verifies")
	flags.DurationVar(&s.FailureOffset, "fail-at", 20*time.Second, "time from the start to the failing processes' SIGSTOP")
	flags.DurationVar(&s.PauseDuration, "pause", 0, "time until the failing processes continue (default: after the end of the load)")
}

func (s *scenario) validate() error {
	switch {
	case s.AppCount < 1 || s.DatabaseCount < s.AppCount:
		return fmt.Errorf("--apps is %d, expected 1 to --databases (%d)", s.AppCount, s.DatabaseCount)
	case min(s.SmallRowCount, s.MediumRowCount, s.LargeRowCount) < 1 || s.WideRate > 0 && s.MediumRowCount < bench.MinWideRowCount:
		return fmt.Errorf("row counts are %d, %d and %d, expected positive ones, and --medium-rows of at least %d with --wide-rate",
			s.SmallRowCount, s.MediumRowCount, s.LargeRowCount, bench.MinWideRowCount)
	case !(s.Rate > 0):
		return fmt.Errorf("--rate is %v, expected more than 0", s.Rate)
	case s.FailingCount < 0 || s.FailingCount > s.AppCount:
		return fmt.Errorf("--failing is %d, expected 0 to --apps (%d)", s.FailingCount, s.AppCount)
	case s.FailingCount > 0 && s.FailureOffset >= s.Duration:
		return fmt.Errorf("--fail-at is %v, expected less than --duration (%v)", s.FailureOffset, s.Duration)
	}
	return nil
}

func (s *scenario) getTime(offset time.Duration) time.Time {
	return time.Unix(s.StartUnixSeconds, 0).Add(offset)
}

// getPeriod returns the time from a transaction at scheduledStart to the next one of a database whose initial rate is rate.
func (s *scenario) getPeriod(rate float64, scheduledStart time.Time) time.Duration {
	if s.FinalRate > 0 {
		progress := scheduledStart.Sub(s.getTime(s.IdleDuration)).Seconds() / (s.Duration - s.IdleDuration).Seconds()
		rate *= 1 + progress*(s.FinalRate/s.Rate-1)
	}
	return time.Duration(float64(time.Second) / rate)
}

func (s *scenario) countProcesses() int { return s.AppCount + s.FailingCount }

func (s *scenario) getRole(processIndex int) role {
	switch {
	case processIndex < s.FailingCount:
		return roleFailing
	case processIndex < s.AppCount:
		return roleUnaffected
	default:
		return roleSuccessor
	}
}

// assignment is one database of an application.
type assignment struct {
	Index    int
	RowCount int
	Workload bench.Workload
	// Rate is in transactions per second.
	Rate float64
}

func (s *scenario) listAssignments(processIndex int) []assignment {
	appIndex := processIndex % s.AppCount
	var assignments []assignment
	totalWeight := 0.0
	for index := appIndex; index < s.DatabaseCount; index += s.AppCount {
		rank := len(assignments)
		next := assignment{index, s.SmallRowCount, bench.WorkloadSmall, math.Pow(float64(rank+1), -s.RateSkew)}
		if rank%mediumRankPeriod == wideRank {
			next.RowCount = s.MediumRowCount
		} else if rank == 0 && s.LargeAppPeriod > 0 && appIndex%s.LargeAppPeriod == 0 {
			next.RowCount = s.LargeRowCount
		}
		assignments, totalWeight = append(assignments, next), totalWeight+next.Rate
	}
	for rank := range assignments {
		assignments[rank].Rate *= s.Rate * float64(len(assignments)) / totalWeight
	}
	if s.WideRate > 0 && len(assignments) > wideRank {
		assignments[wideRank].Workload, assignments[wideRank].Rate = bench.WorkloadWide, s.WideRate
	}
	return assignments
}
