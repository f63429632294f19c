package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// minScheduleShare is the share of the offered transactions that must end within a phase. The rest allows for random arrivals.
	minScheduleShare = 0.99
	// fullRateShare of their offered rate, in one second, counts as the full rate of the inherited databases.
	fullRateShare      = 0.95
	minClosedLoopShare = 0.9

	// A machine that loses maxStolenShare of its CPU time to the hypervisor can set the p99 of all, with or without a fault.
	maxStolenShare = 0.1

	// minRebuildRate is in bytes per second and node.
	minRebuildRate = 145e6

	maxStartSeconds       = 15
	maxFirstCommitSeconds = 12
	maxFullRateSeconds    = 15

	// The ratios are those of the p99.
	maxReferenceRatio = 1.25
	maxNodeFaultRatio = 1.25
	maxOperationRatio = 1.5
	maxLostRackRatio  = 2
)

// result is one row of the report's table. Target and Verdict are empty if it has no target.
type result struct {
	Measure string `json:"measure"`
	Value   string `json:"value"`
	Target  string `json:"target,omitempty"`
	Verdict string `json:"verdict,omitempty"`
}

// evaluation compares one phase with its targets.
type evaluation struct {
	*run
	phaseIndex int
	phase      *phase
	// before omits the start of the warmup, at which no database is behind its schedule yet.
	before, during, after window
	results               []result
}

func (e *evaluation) addFigure(measure, format string, arguments ...any) {
	e.results = append(e.results, result{Measure: measure, Value: fmt.Sprintf(format, arguments...)})
}

// setTarget applies to the latest figure.
func (e *evaluation) setTarget(isMet bool, format string, arguments ...any) {
	latest := &e.results[len(e.results)-1]
	if latest.Target, latest.Verdict = fmt.Sprintf(format, arguments...), "MISSED"; isMet {
		latest.Verdict = "met"
	}
}

// evaluatePhase compares a closed loop with baselineRate commits/s per node, unless that is 0.
func (r *run) evaluatePhase(index int, baselineRate float64) []result {
	current := &r.Phases[index]
	start, end := current.getEventStart(), current.getEventEnd()
	e := &evaluation{
		run: r, phaseIndex: index, phase: current,
		before: window{(3*current.StartSecond + start) / 4, start}, during: window{start, end}, after: window{end, current.getEnd()},
	}
	if current.Event.IsReference {
		return nil
	}
	isFirst := index == slices.IndexFunc(r.Phases, func(other phase) bool { return !other.Event.IsReference })
	if isFirst {
		e.evaluateStart()
	}
	switch own := &current.Event; {
	case own.AppFault != "":
		e.evaluateTakeover()
	case own.NodeFault == faultRestart:
		e.addFigure("Machines that have restarted their nodes", "%d", len(e.listOperationTimes()))
		e.compareSmallCommits("p99", r.records, maxOperationRatio)
	case own.NodeFault == faultLose:
		e.evaluateOperation("Three copies of all data", maxLostRackRatio)
		e.evaluateRebuild()
	case own.NodeFault != "":
		e.evaluateNodeFault()
	case own.Tenant != "":
		e.evaluateOperation("End of the "+own.Tenant, maxOperationRatio)
		e.compareLatency("p99 on the tenant's machine", r.selectRecords(func(record *machineRecord) bool { return record.Index == r.HostCount }), 0, smallSeries...)
		e.compareLatency("p99 on the other machines", r.selectRecords(func(record *machineRecord) bool { return record.Index != r.HostCount }), 0, smallSeries...)
	case !isFirst || current.Load.Warmup > 0:
		e.evaluateSteadyLoad(baselineRate)
	}
	errorCount := summarizeWindow(r.records, window{current.StartSecond, current.getEnd()}, liveSeries...).ErrorCount
	e.addFigure("Failed opens and transactions", "%d", errorCount)
	e.setTarget(errorCount == 0, "0")
	return e.results
}

// compareSmallCommits applies maxRatio to all of records. If some have lost maxStolenShare, it adds a figure without them, which has no target.
func (e *evaluation) compareSmallCommits(measure string, records []*machineRecord, maxRatio float64) {
	e.compareLatency(measure, records, maxRatio, smallSeries...)
	others := slices.DeleteFunc(slices.Clone(records), func(record *machineRecord) bool {
		usages := record.Phases[e.phaseIndex].Usage.Machines
		return e.isApp(record) && len(usages) > 0 && usages[0].GetStolenFraction() >= maxStolenShare
	})
	if len(others) < len(records) && slices.ContainsFunc(others, e.isApp) {
		e.compareLatency(fmt.Sprintf("  without %d machines with %g%% steal time", len(records)-len(others), 100*maxStolenShare), others, 0, smallSeries...)
	}
}

// compareLatency sets no target if maxRatio is 0.
func (e *evaluation) compareLatency(measure string, records []*machineRecord, maxRatio float64, kinds ...series) {
	before, during := summarizeWindow(records, e.before, kinds...), summarizeWindow(records, e.during, kinds...)
	if before.CommitCount == 0 {
		e.addFigure(measure, "no transaction before the event")
		return
	}
	e.addRatio(measure, before, during, maxRatio)
	if after := summarizeWindow(records, e.after, kinds...); after.CommitCount > 0 {
		e.results[len(e.results)-1].Value += fmt.Sprintf("; recovery %.0f, %.0f", after.P99Milliseconds, after.ServiceP99Milliseconds)
	}
}

// addRatio applies maxRatio to the latency, not to the service time.
func (e *evaluation) addRatio(measure string, baseline, measured summary, maxRatio float64) {
	formatRatio := func(from, to float64) string { return fmt.Sprintf("%.2fx (%.1f to %.1f)", to/from, from, to) }
	e.addFigure(measure, "%s, service %s", formatRatio(baseline.P99Milliseconds, measured.P99Milliseconds), formatRatio(baseline.ServiceP99Milliseconds, measured.ServiceP99Milliseconds))
	if maxRatio > 0 {
		e.setTarget(measured.CommitCount > 0 && measured.P99Milliseconds <= maxRatio*baseline.P99Milliseconds, "%gx", maxRatio)
	}
}

// evaluateDelays adds the times from second until getTime of each of owners.
func (e *evaluation) evaluateDelays(measure string, owners []*ownerRecord, second int, maxSeconds float64, getTime func(*ownerRecord) int64) {
	var delays []float64
	for _, owner := range owners {
		if nanoseconds := getTime(owner); nanoseconds != 0 {
			delays = append(delays, time.Unix(0, nanoseconds).Sub(e.getTime(second)).Seconds())
		}
	}
	if slices.Sort(delays); len(delays) == 0 {
		e.addFigure(measure, "none of %d databases", len(owners))
	} else {
		e.addFigure(measure, "%d of %d databases: %.1f to %.2f s, median %.1f", len(delays), len(owners), delays[0], slices.Max(delays), delays[len(delays)/2])
	}
	e.setTarget(len(delays) > 0 && len(delays) == len(owners) && slices.Max(delays) <= maxSeconds, "%g s", maxSeconds)
}

func (e *evaluation) evaluateStart() {
	readyTime := slices.MaxFunc(e.records, func(a, b *machineRecord) int { return cmp.Compare(a.ReadyTime, b.ReadyTime) }).ReadyTime
	e.addFigure("End of the set-up", "%+.1f s from the first phase", readyTime.Seconds())
	e.setTarget(readyTime <= 0, "0 s")
	owners := e.selectOwners(func(owner *ownerRecord) bool { return owner.PhaseIndex == e.phaseIndex && !owner.IsSuccessor })
	e.evaluateDelays("Open, as all processes start", owners, e.phase.StartSecond, maxStartSeconds, func(owner *ownerRecord) int64 { return owner.Ledger.OpenTime })
}

func (e *evaluation) evaluateSteadyLoad(baselineRate float64) {
	own, measured := &e.phase.Load, summarizeWindow(e.records, e.during, smallSeries...)
	if offered := own.Rate * float64(own.DatabaseCount); offered > 0 {
		e.addFigure("Share of the offered commits", "%.2f%% of %.0f/s", 100*measured.CommitsPerSecond/offered, offered)
		e.setTarget(measured.CommitsPerSecond >= minScheduleShare*offered, "%g%%", 100*minScheduleShare)
	} else {
		nodeRate := measured.CommitsPerSecond / float64(e.NodeCount)
		if e.addFigure("Commits/s per node", "%.0f", nodeRate); baselineRate > 0 {
			e.setTarget(nodeRate >= minClosedLoopShare*baselineRate, "%.0f", minClosedLoopShare*baselineRate)
		}
	}
	for _, other := range e.Phases {
		if !other.Event.IsReference || other.Load.Rate != own.Rate || other.Load.DatabaseSkew != own.DatabaseSkew || other.Load.ProcessSkew != own.ProcessSkew {
			continue
		}
		switch reference := summarizeWindow(e.records, window{other.getEventStart(), other.getEventEnd()}, seriesReference); {
		case reference.CommitCount == 0:
		case own.Rate == 0:
			e.addFigure("Commits/s over phase "+other.Event.Name, "%.2fx", measured.CommitsPerSecond/reference.CommitsPerSecond)
		default:
			e.addRatio("p99 over phase "+other.Event.Name, reference, measured, maxReferenceRatio)
		}
	}
}

func (e *evaluation) evaluateNodeFault() {
	// This shows whether an external fault came on time.
	nodes := e.listFaultyNodes(&e.phase.Event)
	hosts := e.selectRecords(func(record *machineRecord) bool {
		return slices.ContainsFunc(nodes, func(node int) bool { return node%e.HostCount == record.Index })
	})
	getRecordCount := func(second secondRecord) int { return second.RecordCount }
	e.addFigure("Records/s of a faulty machine", "%.0f to %.0f", computeMean(hosts, e.before, getRecordCount), computeMean(hosts, e.during, getRecordCount))
	e.compareSmallCommits("p99", e.records, maxNodeFaultRatio)
	e.compareLatency("p99 of 300 pages", e.records, maxNodeFaultRatio, seriesWide)
	users := e.selectRecords(func(record *machineRecord) bool {
		return e.isApp(record) && slices.Contains(e.records[0].Phases[e.phaseIndex].FaultyGroups, record.Phases[e.phaseIndex].LogGroup)
	})
	e.addFigure("Processes whose stream's group has it", "%d", len(users))
	e.compareSmallCommits("Their p99", users, maxNodeFaultRatio)
	e.compareLatency("Their p99 of 300 pages", users, maxNodeFaultRatio, seriesWide)
}

// evaluateRebuild covers the seconds from the first to the last copy, since the wait for the lost timeout would dilute its figures.
func (e *evaluation) evaluateRebuild() {
	measureRate := func(w window) float64 {
		return computeMean(e.records, w, func(second secondRecord) int { return second.CopiedSize }) * float64(len(e.records))
	}
	var seconds []int
	for second := e.during.start; second < e.during.end; second++ {
		if measureRate(window{second, second + 1}) > 0 {
			seconds = append(seconds, second)
		}
	}
	if len(seconds) == 0 {
		return
	}
	e.during = window{seconds[0], seconds[len(seconds)-1] + 1}
	nodeRate := measureRate(e.during) / float64(e.NodeCount-len(e.listFaultyNodes(&e.phase.Event)))
	e.addFigure("Rebuild per remaining node", "%.0f MB/s for %d s", nodeRate/1e6, e.during.end-e.during.start)
	e.setTarget(nodeRate >= minRebuildRate, "%.0f MB/s", minRebuildRate/1e6)
	e.compareLatency("p99 in those seconds", e.records, maxLostRackRatio, smallSeries...)
}

func (e *evaluation) evaluateTakeover() {
	owners := e.selectOwners(func(owner *ownerRecord) bool { return owner.PhaseIndex == e.phaseIndex && owner.IsSuccessor })
	e.evaluateDelays("First commit of a successor", owners, e.during.start, maxFirstCommitSeconds, func(owner *ownerRecord) int64 { return owner.Ledger.FirstCommitTime })
	var offered, totalBacklog, maxBacklog float64
	rates := e.computeRates(&e.phase.Load)
	for _, owner := range owners {
		backlog := float64(owner.Ledger.BacklogSize) / 1024
		offered, totalBacklog, maxBacklog = offered+rates[owner.DatabaseIndex], totalBacklog+backlog, max(maxBacklog, backlog)
	}
	e.addFigure("Recovered backlog", "mean %.0f KiB, largest %.0f", totalBacklog/float64(max(len(owners), 1)), maxBacklog)
	if e.phase.Load.Rate > 0 {
		e.evaluateFullRate(offered)
	}
	if e.phase.Event.AppFault == faultPause {
		woken := summarizeWindow(e.records, e.after, seriesSuperseded)
		e.addFigure("Woken processes", "%d earlier commits acknowledged, %d errors", woken.CommitCount, woken.ErrorCount)
	}
	// A longer window would dilute the takeovers.
	e.during.end = min(e.after.end, e.during.start+maxFullRateSeconds)
	others := e.selectRecords(func(record *machineRecord) bool { return !e.isFailing(&e.phase.Event, record.Index-e.HostCount) })
	e.compareSmallCommits("p99 of the other databases", others, maxOperationRatio)
}

func (e *evaluation) evaluateFullRate(offered float64) {
	delay := math.Inf(1)
	for second := e.after.end; second > e.during.start; second-- {
		if summarizeWindow(e.records, window{second - 1, second}, seriesInherited).CommitsPerSecond > fullRateShare*offered {
			delay = float64(second - e.during.start)
		}
	}
	e.addFigure("End of the first second at full rate", "%g s", delay)
	e.setTarget(delay <= maxFullRateSeconds, "%d s", maxFullRateSeconds)
}

func (e *evaluation) listOperationTimes() (times []time.Duration) {
	for _, record := range e.records {
		if elapsed := record.Phases[e.phaseIndex].OperationTime; elapsed > 0 {
			times = append(times, elapsed)
		}
	}
	return times
}

// evaluateOperation compares the latency only until the operation has ended.
func (e *evaluation) evaluateOperation(measure string, maxRatio float64) {
	times := e.listOperationTimes()
	if len(times) == 0 {
		e.addFigure(measure, "not reached")
	} else {
		e.addFigure(measure, "after %.1f s", times[0].Seconds())
		e.during.end = min(e.during.end, e.during.start+countSeconds(times[0])+1)
	}
	e.setTarget(len(times) > 0 && times[0] <= e.phase.Load.Duration, "in the phase")
	e.compareSmallCommits("p99", e.records, maxRatio)
}
