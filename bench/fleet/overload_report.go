package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

const (
	// Goodput has returned from the first of recoverySecondCount consecutive seconds with recoveredFraction of the offered rate.
	recoveredFraction   = 0.9
	recoverySecondCount = 3
)

// overloadCounters are the counters of the nodes that the timeline shows.
var overloadCounters = []string{
	"cpu_nanoseconds", "appended_records", "appended_frames", "received_requests", "dropped_requests",
	"accepted_connections", "network_received_bytes", "network_sent_bytes",
}

type overloadResult struct {
	apps []overloadRecord
	// samples has the nodes' counters at the start of each second, and at the end.
	samples [][]bench.NodeSample
}

// sumIncreases returns the increase of a counter on all nodes during second, or since each node last answered.
func (r *overloadResult) sumIncreases(name string, second int) (sum float64) {
	for index, sample := range r.samples[second+1] {
		previous := second
		for previous > 0 && r.samples[previous][index].Counters == nil {
			previous--
		}
		sum += max(sample.Counters[name]-r.samples[previous][index].Counters[name], 0)
	}
	return sum
}

func (r *overloadRun) printResult(output io.Writer, result *overloadResult) error {
	var text strings.Builder
	r.formatTimeline(&text, result)
	verificationErr := r.formatOutcomes(&text, result)
	_, err := io.WriteString(output, text.String())
	return cmp.Or(verificationErr, err)
}

func (r *overloadRun) formatTimeline(text *strings.Builder, result *overloadResult) {
	fmt.Fprintln(text, "second commits errors  opens  p99_ms", strings.Join(overloadCounters, " "))
	faultEnd, secondCount := int((r.faultOffset+r.faultDuration)/time.Second), len(result.samples)-1
	var commitCount, recordCount float64
	recovery, goodSecondCount := "", 0
	var latencies bench.Timeline
	for index := range result.apps {
		latencies.MergeIntervals(result.apps[index].Latencies)
	}
	for second := range secondCount {
		var total overloadSecond
		for index := range result.apps {
			if seconds := result.apps[index].Seconds; second < len(seconds) {
				total.addCounts(seconds[second])
			}
		}
		fmt.Fprintf(text, "%6d %7d %6d %6d %7.1f", second, total.CommitCount, total.ErrorCount, total.OpenCount, latencies.Summarize(second, second+1, time.Second).P99Milliseconds)
		for _, name := range overloadCounters {
			fmt.Fprintf(text, " %*.0f", len(name), result.sumIncreases(name, second))
		}
		if text.WriteByte('\n'); second < faultEnd {
			continue
		}
		commitCount, recordCount = commitCount+float64(total.CommitCount), recordCount+result.sumIncreases(bench.RecordCounter, second)
		if goodSecondCount++; float64(total.CommitCount) < recoveredFraction*r.totalRate {
			goodSecondCount = 0
		} else if goodSecondCount == recoverySecondCount {
			recovery = cmp.Or(recovery, fmt.Sprintf("after %d s", second+1-recoverySecondCount-faultEnd))
		}
	}
	fmt.Fprintf(text, "After the fault: %.0f commits/s, %.3f stored records per commit; 90%% of the offered rate: %s\n",
		commitCount/float64(secondCount-faultEnd), recordCount/max(commitCount, 1), cmp.Or(recovery, "never"))
}

// formatOutcomes returns an error unless each database holds its acknowledged commits, and no others but failed ones.
func (r *overloadRun) formatOutcomes(text *strings.Builder, result *overloadResult) (err error) {
	var total overloadOutcome
	var takeoverDuration time.Duration
	lastError, verifiedCount := "none", 0
	for index := range result.apps {
		lastError = cmp.Or(result.apps[index].LastError, lastError)
		for name, outcome := range result.apps[index].Databases {
			total.CommitCount, total.ErrorCount = total.CommitCount+outcome.CommitCount, total.ErrorCount+outcome.ErrorCount
			total.HedgeCount, total.EpochCount = total.HedgeCount+outcome.HedgeCount, total.EpochCount+outcome.EpochCount
			firstCommitOffset, previous := cmp.Or(outcome.FirstCommitOffset, r.duration), &overloadOutcome{}
			if index >= r.processCount {
				previous = result.apps[index-r.processCount].Databases[name]
				takeoverDuration, total.MemtableSize = max(takeoverDuration, firstCommitOffset-r.faultOffset), total.MemtableSize+previous.MemtableSize
			} else {
				total.FirstCommitOffset = max(total.FirstCommitOffset, firstCommitOffset)
			}
			minCount, content := outcome.CommitCount+previous.CommitCount, outcome.Content
			switch maxCount := minCount + outcome.ErrorCount + previous.ErrorCount; {
			case index < r.failingCount:
			case content.AccountCount == overloadRowCount && content.EventCount >= minCount && content.EventCount <= maxCount && content.CounterSum == content.EventCount:
				verifiedCount++
			default:
				err = fmt.Errorf("database %q has the content %+v, expected %d to %d commits", name, content, minCount, maxCount)
			}
		}
	}
	fmt.Fprintf(text, "Start: the last database committed after %.2f s\n", total.FirstCommitOffset.Seconds())
	if r.failingCount > 0 {
		fmt.Fprintf(text, "Takeover: the last database committed %.2f s after the failure; backlog of %d MiB\n", takeoverDuration.Seconds(), total.MemtableSize>>20)
	}
	fmt.Fprintf(text, "Total: %d commits, %d hedges, %d errors, %d further epochs, %d databases verified\nLast error: %s\n",
		total.CommitCount, total.HedgeCount, total.ErrorCount, total.EpochCount, verifiedCount, lastError)
	return err
}
