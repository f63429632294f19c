package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
)

const (
	maxPrintedProblemCount = 10
	// fullRateFraction of the offered rate in one second counts as the full rate.
	fullRateFraction = 0.95
)

type report struct {
	Scenario      scenario `json:"scenario"`
	VerifiedCount int      `json:"verified_databases"`
	ProblemCount  int      `json:"problem_count"`
	Problems      []string `json:"problems,omitempty"`
	// The figures up to Takeover describe the unaffected processes.
	OfferedRate       float64         `json:"offered_commits_per_second"`
	ChangedEpochCount int             `json:"changed_epochs"`
	HedgeCount        uint64          `json:"hedges"`
	CPUSeconds        float64         `json:"client_cpu_seconds"`
	MaxResidentBytes  int             `json:"max_client_resident_bytes"`
	Takeover          *takeoverReport `json:"takeover,omitempty"`
	Windows           []windowReport  `json:"windows"`
	Health            []healthChange  `json:"health,omitempty"`
	// Timeline has one element for each second.
	Timeline []map[string]bench.Summary `json:"timeline"`
}

// takeoverReport counts its times from the failure.
type takeoverReport struct {
	DatabaseCount       int     `json:"databases"`
	FirstCommitSeconds  float64 `json:"first_commit_seconds"`
	MedianCommitSeconds float64 `json:"median_commit_seconds"`
	LastCommitSeconds   float64 `json:"last_commit_seconds"`
	// FullRateSeconds is the end of the first second at the full rate of small transactions, or 0.
	FullRateSeconds float64 `json:"full_rate_seconds"`
	BacklogSize     int64   `json:"recovered_backlog_bytes"`
}

type windowReport struct {
	FirstSecond int                      `json:"from"`
	EndSecond   int                      `json:"to"`
	Series      map[string]bench.Summary `json:"series"`
	// NodeRates is the mean increase of each counter, per node and second.
	NodeRates map[string]float64 `json:"per_node_per_second,omitempty"`
}

type healthChange struct {
	Seconds         float64             `json:"seconds"`
	Health          status.Health       `json:"health"`
	MapVersion      uint64              `json:"map_version"`
	Groups          status.GroupSummary `json:"groups"`
	StaleShardCount uint64              `json:"stale_shards"`
}

func newReportCommand() *cobra.Command {
	var boundaries []int
	command := &cobra.Command{
		Use:   "report DIR...",
		Short: "Merge the records of one run, print JSON, and fail unless every database is verified",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			r, err := loadRun(directories)
			if err != nil {
				return err
			}
			result := r.createReport(boundaries)
			if err := printJSON(command.OutOrStdout(), result); err != nil || result.ProblemCount == 0 {
				return err
			}
			return fmt.Errorf("the run has %d problems; the first is: %s", result.ProblemCount, result.Problems[0])
		},
	}
	command.Flags().IntSliceVar(&boundaries, "split", nil, "`seconds` from the start at which to split the run into windows")
	return command
}

func (r *run) createReport(boundaries []int) *report {
	s := &r.scenario
	verifiedCount, problems := r.verifyDatabases()
	result := &report{
		Scenario: *s, VerifiedCount: verifiedCount, ProblemCount: len(problems), Problems: problems[:min(len(problems), maxPrintedProblemCount)],
	}
	for processIndex, record := range r.apps {
		if s.getRole(processIndex) == roleUnaffected {
			result.addUnaffectedApp(record)
		}
	}
	secondCount := int(s.Duration / time.Second)
	for second := range secondCount {
		result.Timeline = append(result.Timeline, r.summarizeSeries(second, second+1))
	}
	boundaries = slices.Compact(slices.Sorted(slices.Values(append(boundaries, 0, secondCount))))
	for index, end := range boundaries[1:] {
		first := boundaries[index]
		result.Windows = append(result.Windows, windowReport{first, end, r.summarizeSeries(first, end), r.computeNodeRates(first, end)})
	}
	result.Takeover = r.summarizeTakeover(result.Timeline)
	for index, o := range r.observations {
		if index == 0 || o.Health != r.observations[index-1].Health || o.Groups != r.observations[index-1].Groups {
			result.Health = append(result.Health, healthChange{o.Time.Sub(s.getTime(0)).Seconds(), o.Health, o.MapVersion, o.Groups, o.StaleShardCount})
		}
	}
	return result
}

func (r *report) addUnaffectedApp(record *appRecord) {
	r.CPUSeconds += record.CPUTime.Seconds()
	r.MaxResidentBytes = max(r.MaxResidentBytes, record.ResidentBytes)
	for _, database := range record.Databases {
		r.OfferedRate += database.Assignment.Rate
		if r.HedgeCount += database.HedgeCount; database.HasChangedEpoch {
			r.ChangedEpochCount++
		}
	}
}

// summarizeSeries omits the series without commits.
func (r *run) summarizeSeries(firstSecond, endSecond int) map[string]bench.Summary {
	summaries := map[string]bench.Summary{}
	for name, timeline := range r.series {
		if summary := timeline.Summarize(max(firstSecond, 0), endSecond, time.Duration(endSecond-firstSecond)*time.Second); summary.CommitCount > 0 {
			summaries[name] = summary
		}
	}
	return summaries
}

// computeNodeRates uses the observations whose periods lie within the window, and omits constant counters.
func (r *run) computeNodeRates(firstSecond, endSecond int) map[string]float64 {
	rates, nodeSeconds := map[string]float64{}, 0.0
	for _, o := range r.observations {
		if end := o.Time.Sub(r.scenario.getTime(0)).Seconds(); end-o.Period.Seconds() < float64(firstSecond) || end > float64(endSecond) {
			continue
		}
		nodeSeconds += float64(o.NodeCount) * o.Period.Seconds()
		for name, increase := range o.Increases {
			if increase != 0 {
				rates[name] += float64(increase)
			}
		}
	}
	for name := range rates {
		rates[name] /= nodeSeconds
	}
	return rates
}

// summarizeTakeover returns nil if no successor has committed.
func (r *run) summarizeTakeover(timeline []map[string]bench.Summary) *takeoverReport {
	s, result := &r.scenario, &takeoverReport{}
	var commitSeconds []float64
	offeredRate := 0.0
	for _, record := range r.apps {
		for _, database := range record.Databases {
			if database.FirstCommitOffset == 0 {
				continue
			}
			commitSeconds = append(commitSeconds, (database.FirstCommitOffset - s.FailureOffset).Seconds())
			if result.BacklogSize += database.BacklogSize; database.Assignment.Workload == bench.WorkloadSmall {
				offeredRate += database.Assignment.Rate
			}
		}
	}
	if result.DatabaseCount = len(commitSeconds); result.DatabaseCount == 0 {
		return nil
	}
	slices.Sort(commitSeconds)
	result.FirstCommitSeconds, result.LastCommitSeconds = commitSeconds[0], slices.Max(commitSeconds)
	result.MedianCommitSeconds = commitSeconds[len(commitSeconds)/2]
	// The seconds before the last first commit do not count, since those commits are not on the schedule.
	for second := int(s.FailureOffset.Seconds()+result.LastCommitSeconds) + 1; second < len(timeline); second++ {
		if timeline[second][getSeriesName(roleSuccessor, series{Workload: bench.WorkloadSmall})].CommitsPerSecond >= fullRateFraction*offeredRate {
			result.FullRateSeconds = float64(second+1) - s.FailureOffset.Seconds()
			break
		}
	}
	return result
}
