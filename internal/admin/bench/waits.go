package bench

import "fmt"

// ClientCounters are metrics of a client process since its start. The times are in nanoseconds.
type ClientCounters struct{ CommitCount, CommitWaitTime, MissCount, MissWaitTime int64 }

// Subtract returns the increase since initial.
func (c ClientCounters) Subtract(initial ClientCounters) ClientCounters {
	return ClientCounters{c.CommitCount - initial.CommitCount, c.CommitWaitTime - initial.CommitWaitTime, c.MissCount - initial.MissCount, c.MissWaitTime - initial.MissWaitTime}
}

// Waits are the means per commit that the clients' metrics give. They include the work of jobs.
type Waits struct {
	CommitMilliseconds float64 `json:"commit_ms"`
	// MissCount is the number of reads that have waited for a block, and MissMilliseconds the sum of those waits.
	MissCount        float64 `json:"misses"`
	MissMilliseconds float64 `json:"miss_ms"`
}

// computeWaits returns zero if the processes have reported no commit.
func computeWaits(processes []ProcessResult) Waits {
	var commitCount, commitTime, missCount, missTime float64
	for _, process := range processes {
		commitCount, commitTime = commitCount+float64(process.Counters.CommitCount), commitTime+float64(process.Counters.CommitWaitTime)
		missCount, missTime = missCount+float64(process.Counters.MissCount), missTime+float64(process.Counters.MissWaitTime)
	}
	if commitCount <= 0 {
		return Waits{}
	}
	return Waits{commitTime / 1e6 / commitCount, missCount / commitCount, missTime / 1e6 / commitCount}
}

func (w Waits) describeMeans() string {
	return fmt.Sprintf("per commit: %.3f ms for its record, and %.3f ms for %.2f misses", w.CommitMilliseconds, w.MissMilliseconds, w.MissCount)
}

// ReadCounters returns the metrics at the first database's first commit after the latest CollectSamples, or at the end of its load.
func (h *Host) ReadCounters() ClientCounters {
	if databases := h.ListDatabases(); len(databases) > 0 {
		return databases[0].ReadLedger().Counters
	}
	return ClientCounters{}
}
