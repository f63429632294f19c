package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

const (
	// openRoundTripCount covers a probe, a grant and a barrier.
	openRoundTripCount = 3
	copyCount          = 3
	storedSizeGauge    = "shard_stored_bytes"

	// The last tenth of the machines differs from the others if it has this many more percentage points stolen, or this factor more work.
	minStolenDifference = 10
	minWorkRatio        = 1.5
	// A machine is saturated below this percentage of idle time.
	minIdlePercent = 10
)

// timeRow says where the time of one step of a run has gone.
type timeRow struct {
	Name string `json:"name"`
	// LimitSeconds is the least time that the hardware could need, and LimitMethod says how it is counted. Both are of one commit if Commit is set and the step has no finish times.
	LimitSeconds float64 `json:"limit_seconds"`
	LimitMethod  string  `json:"limit_method"`
	// FinishSeconds are the times by which half, 90% and all of the machines had finished. A load at a fixed rate has none.
	FinishSeconds []float64 `json:"finish_seconds,omitempty"`
	// UnfinishedCount machines count with the end of the step.
	UnfinishedCount int          `json:"unfinished_machines,omitempty"`
	Commit          *commitTimes `json:"commit,omitempty"`
	// The percentages are those of the cores until 90% of the machines had finished.
	AppPercent     coreTimes `json:"app_percent"`
	StoragePercent coreTimes `json:"storage_percent"`
	TailCause      string    `json:"tail_cause"`
}

// commitTimes describes the commits of a phase. The times are in milliseconds, and are means unless their names say otherwise.
type commitTimes struct {
	Limit float64 `json:"limit"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	// Queue is the wait for the database's earlier transactions, and Service the time from BEGIN to the end of COMMIT.
	Queue   float64     `json:"queue"`
	Service float64     `json:"service"`
	Waits   bench.Waits `json:"client_waits"`
	// The remaining times are those of one operation.
	MedianRoundTrip float64 `json:"median_round_trip"`
	NodeRead        float64 `json:"node_read"`
	DiskRead        float64 `json:"disk_read"`
	NodeAppend      float64 `json:"node_append"`
	Flush           float64 `json:"flush"`
}

// machineResult is one machine's part in a step.
type machineResult struct {
	record *machineRecord
	// value ranks the machines. It is the finish time from the start of the step, or for a load at a fixed rate the p99.
	value        float64
	isUnfinished bool
	// workSize is comparable within a step.
	workSize float64
}

// createTimeTable has rows for the set-up, the phases that have ended, and the verification if the run has ended.
func (r *run) createTimeTable(phases []phaseReport) (rows []timeRow) {
	if len(phases) == 0 || !slices.ContainsFunc(r.records, r.isApp) {
		return nil
	}
	rows = append(rows, r.describeFill(), r.describeOpens("Open all", 0, false))
	for index := range phases {
		current := &r.Phases[index]
		if current.Event.IsReference {
			continue
		}
		rows = append(rows, r.describeLoad(index, &phases[index]))
		if current.Event.AppFault != "" {
			rows = append(rows, r.describeOpens(current.Event.Name+": take over", index, true))
		}
		if current.Event.NodeFault == faultLose {
			rows = append(rows, r.describeRebuild(index))
		}
	}
	if len(phases) == len(r.Phases) {
		rows = append(rows, r.describeVerification())
	}
	return rows
}

// describeFinishes fills a row for a step that has taken all of p, or less on the machines that have finished.
func (r *run) describeFinishes(row timeRow, p period, results []machineResult) timeRow {
	var seconds []float64
	for index := range results {
		if results[index].isUnfinished {
			results[index].value = p.end - p.start
			row.UnfinishedCount++
		}
		seconds = append(seconds, results[index].value)
	}
	row.FinishSeconds = []float64{computeQuantile(seconds, 0.5), computeQuantile(seconds, 0.9), computeQuantile(seconds, 1)}
	row.TailCause = explainTail(results, func(result machineResult) period { return period{p.start, p.start + result.value} })
	return r.addCoreShares(row, period{p.start, p.start + row.FinishSeconds[1]})
}

func (r *run) addCoreShares(row timeRow, p period) timeRow {
	row.AppPercent, row.StoragePercent = sumCoreTimes(r.selectRecords(r.isApp), p).convertToPercent(), sumCoreTimes(r.selectRecords(r.isStorage), p).convertToPercent()
	return row
}

// explainTail compares the last tenth of results with the others, each in the period in which it has worked.
func explainTail(results []machineResult, getPeriod func(machineResult) period) string {
	if len(results) < 2 {
		return "no other machine"
	}
	results = slices.SortedFunc(slices.Values(results), func(a, b machineResult) int { return cmp.Compare(a.value, b.value) })
	summarize := func(group []machineResult) (percent coreTimes, meanWorkSize float64) {
		for _, result := range group {
			percent.addScaled(sumCoreTimes([]*machineRecord{result.record}, getPeriod(result)), 1)
			meanWorkSize += result.workSize / float64(len(group))
		}
		return percent.convertToPercent(), meanWorkSize
	}
	otherCount := len(results) * 9 / 10
	others, otherWorkSize := summarize(results[:otherCount])
	last, lastWorkSize := summarize(results[otherCount:])
	switch {
	case last.Stolen >= others.Stolen+minStolenDifference:
		return fmt.Sprintf("slower machines: %.0f%% stolen, the others %.0f%%", last.Stolen, others.Stolen)
	case lastWorkSize >= minWorkRatio*otherWorkSize && otherWorkSize > 0:
		return fmt.Sprintf("more work: %.1f times that of the others", lastWorkSize/otherWorkSize)
	case last.Idle+last.Disk < minIdlePercent:
		return fmt.Sprintf("busy cores: %.0f%% idle, the others %.0f%%", last.Idle+last.Disk, others.Idle+others.Disk)
	default:
		return fmt.Sprintf("waiting: %.0f%% idle, %.0f%% on disk and %.0f%% stolen", last.Idle, last.Disk, last.Stolen)
	}
}

// countTransferLimit sets the limit of a step in which each storage machine transfers size bytes.
func (r *run) countTransferLimit(name string, size float64, isReceived bool) timeRow {
	rate, direction := computePeakRate(r.selectRecords(r.isStorage), func(sample *timeSample) float64 {
		if isReceived {
			return sample.ReceivedSize
		}
		return sample.SentSize
	}), map[bool]string{true: "receives", false: "sends"}[isReceived]
	return timeRow{Name: name, LimitSeconds: size / max(rate, 1), LimitMethod: fmt.Sprintf("a storage machine %s %.0f MB, at the %.0f MB/s of the median one's best 2 s", direction, size/1e6, rate/1e6)}
}

// computeStoredSize returns the mean size of a storage machine's shards after the first phase.
func (r *run) computeStoredSize() (size float64) {
	for _, record := range r.records {
		for _, node := range record.Phases[0].Usage.Nodes {
			size += node.FinalValues[storedSizeGauge] / float64(r.HostCount)
		}
	}
	return size
}

func (r *run) countRows(record *machineRecord, isSelected func(*ownerRecord) bool) (rowCount float64) {
	for index := range record.Owners {
		if owner := &record.Owners[index]; isSelected(owner) {
			rowCount += float64(r.getDatabaseOptions(owner.DatabaseIndex).RowCount)
		}
	}
	return rowCount
}

// describeFill starts when the median machine has found the cluster healthy.
func (r *run) describeFill() timeRow {
	var results []machineResult
	var starts []float64
	for _, record := range r.selectRecords(r.isApp) {
		starts = append(starts, record.FillStartTime.Seconds())
		results = append(results, machineResult{
			record: record, value: (record.ReadyTime - record.FillStartTime).Seconds(),
			workSize: r.countRows(record, func(owner *ownerRecord) bool { return owner.PhaseIndex == setUpPhaseIndex }),
		})
	}
	return r.describeFinishes(r.countTransferLimit("Fill", r.computeStoredSize(), true), period{start: computeQuantile(starts, 0.5)}, results)
}

func (r *run) describeVerification() timeRow {
	var results []machineResult
	p := period{float64(r.getEnd()), float64(r.getEnd())}
	for _, record := range r.selectRecords(r.isApp) {
		p.end = max(p.end, record.FinishTime.Seconds())
		results = append(results, machineResult{
			record: record, value: record.FinishTime.Seconds() - p.start, isUnfinished: record.FinishTime == 0,
			workSize: r.countRows(record, func(owner *ownerRecord) bool { return owner.Ledger.IsScanned }),
		})
	}
	return r.describeFinishes(r.countTransferLimit("Read and verify", r.computeStoredSize()/copyCount, false), p, results)
}

// describeOpens covers the opens at the start of the plan's first load, or with isTakeover the first commits of a phase's successors.
func (r *run) describeOpens(name string, phaseIndex int, isTakeover bool) timeRow {
	for !isTakeover && phaseIndex+1 < len(r.Phases) && r.Phases[phaseIndex].Event.IsReference {
		phaseIndex++
	}
	current := &r.Phases[phaseIndex]
	p := period{float64(current.StartSecond), float64(current.getEnd())}
	roundTrip := computeRoundTrip(r.records, p)
	row := timeRow{Name: name, LimitSeconds: openRoundTripCount * roundTrip, LimitMethod: fmt.Sprintf("%d round trips of %.2f ms", openRoundTripCount, 1e3*roundTrip)}
	if isTakeover {
		p.start, row.LimitSeconds, row.LimitMethod = float64(current.getEventStart()), r.Lease.Seconds(), "one lease"
	}
	var results []machineResult
	for _, record := range r.records {
		result := machineResult{record: record}
		for _, owner := range record.Owners {
			if owner.PhaseIndex != phaseIndex || owner.IsSuccessor != isTakeover {
				continue
			}
			finishTime := map[bool]int64{false: owner.Ledger.OpenTime, true: owner.Ledger.FirstCommitTime}[isTakeover]
			result.value = max(result.value, time.Unix(0, finishTime).Sub(r.getTime(0)).Seconds()-p.start)
			result.isUnfinished = result.isUnfinished || finishTime == 0
			result.workSize++
		}
		if result.workSize > 0 {
			results = append(results, result)
		}
	}
	return r.describeFinishes(row, p, results)
}

// describeRebuild starts with the first copy. A machine that still copies in the last second of the event is unfinished.
func (r *run) describeRebuild(phaseIndex int) timeRow {
	current := &r.Phases[phaseIndex]
	p := period{float64(current.getEventEnd()), float64(current.getEventEnd())}
	var results []machineResult
	var totalSize float64
	for _, record := range r.selectRecords(r.isStorage) {
		result := machineResult{record: record}
		for second := current.getEventStart(); second < current.getEventEnd(); second++ {
			if size := float64(record.Seconds[second].CopiedSize); size > 0 {
				p.start, result.value, result.workSize = min(p.start, float64(second)), float64(second+1), result.workSize+size
			}
		}
		if result.isUnfinished = result.value == p.end; result.workSize > 0 {
			results, totalSize = append(results, result), totalSize+result.workSize
		}
	}
	for index := range results {
		results[index].value -= p.start
	}
	return r.describeFinishes(r.countTransferLimit(current.Event.Name+": rebuild", totalSize/float64(max(len(results), 1)), true), p, results)
}

// describeLoad gives a closed loop finish times: those at which the machines had made as many commits as the slowest made in the phase.
func (r *run) describeLoad(phaseIndex int, merged *phaseReport) timeRow {
	current := &r.Phases[phaseIndex]
	during := window{current.getEventStart(), current.getEventEnd()}
	p := period{float64(during.start), float64(during.end)}
	commit := r.computeCommitTimes(merged, during)
	row := timeRow{Name: current.Event.Name, Commit: commit, LimitSeconds: commit.Limit / 1e3, LimitMethod: "a round trip and a flush, and for at most one miss a round trip and a disk read"}

	var results []machineResult
	rates, owners, minCommitCount := r.computeRates(&current.Load), r.listOwners(phaseIndex), int64(math.MaxInt64)
	workSizes := make([]float64, r.countProcesses())
	for index, process := range owners {
		workSizes[process] += cmp.Or(rates[index], 1)
	}
	for index, record := range r.records {
		if own := merged.Machines[index].Small; own.CommitCount > 0 {
			results = append(results, machineResult{record: record, value: own.P99Milliseconds, workSize: workSizes[record.Index-r.HostCount]})
			minCommitCount = min(minCommitCount, own.CommitCount)
		}
	}
	if current.Load.Rate > 0 || len(results) == 0 {
		row.TailCause = explainTail(results, func(machineResult) period { return p })
		return r.addCoreShares(row, p)
	}
	for index := range results {
		results[index].value = findCommitTime(results[index].record, during, float64(minCommitCount))
	}
	concurrency := float64(r.countDatabases()*max(current.Load.ConnectionCount, 1)) / float64(r.countProcesses())
	row.LimitSeconds *= float64(minCommitCount) / concurrency
	row.LimitMethod = fmt.Sprintf("%d commits on a machine, %.0f at a time, each with %s", minCommitCount, concurrency, row.LimitMethod)
	return r.describeFinishes(row, p, results)
}

// findCommitTime returns the seconds from the start of w in which a machine has made commitCount commits.
func findCommitTime(record *machineRecord, w window, commitCount float64) float64 {
	for second := w.start; second < w.end; second++ {
		count := float64(summarizeWindow([]*machineRecord{record}, window{second, second + 1}, offeredSeries...).CommitCount)
		if count >= commitCount {
			return float64(second-w.start) + commitCount/count
		}
		commitCount -= count
	}
	return float64(w.end - w.start)
}

func (r *run) computeCommitTimes(merged *phaseReport, during window) *commitTimes {
	nodes, storage := merged.Cost.NodeCounters, merged.Cost.MachineCounters[bench.RoleStorage]
	divide := func(dividend, divisor float64) float64 { return dividend / cmp.Or(divisor, math.Inf(1)) }
	computeMeanMilliseconds := func(name, labels string) float64 {
		return 1e3 * divide(nodes[name+"_duration_seconds_sum"+labels], nodes[name+"_duration_seconds_count"+labels])
	}
	times := &commitTimes{
		P50: merged.Small.P50Milliseconds, P99: merged.Small.P99Milliseconds, Waits: merged.Cost.Waits,
		Queue: max(merged.Small.MeanMilliseconds-merged.Small.ServiceMeanMilliseconds, 0), Service: merged.Small.ServiceMeanMilliseconds,
		MedianRoundTrip: 1e3 * computeRoundTrip(r.records, period{float64(during.start), float64(during.end)}),
		NodeRead:        computeMeanMilliseconds("request", `{operation="read_blocks"}`), DiskRead: divide(storage["disk_read_ms"], storage["disk_reads"]),
		NodeAppend: computeMeanMilliseconds("request", `{operation="append"}`), Flush: computeMeanMilliseconds("flush", ""),
	}
	// A miss that the disk cache serves reaches no node.
	times.Limit = times.MedianRoundTrip + times.Flush + min(times.Waits.MissCount, merged.Cost.ReadCount, 1)*(times.MedianRoundTrip+times.DiskRead)
	return times
}
