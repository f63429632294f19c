package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// maxPrintedProblemCount applies to the machines' problems, and again to those of the databases.
const maxPrintedProblemCount = 10

// report is the result of a plan.
type report struct {
	StartUnixSeconds int64         `json:"start"`
	Phases           []phaseReport `json:"phases"`
	DatabaseCount    int           `json:"databases"`
	VerifiedCount    int           `json:"verified_databases"`
	MachineProblems  []string      `json:"machine_problems"`
	DatabaseProblems []string      `json:"database_problems"`
	Times            []timeRow     `json:"times"`
	// Timeline has an element for each second.
	Timeline []load `json:"timeline"`
}

// phaseReport describes the duration of a phase, without its warmup and recovery.
type phaseReport struct {
	Name        string `json:"name"`
	StartSecond int    `json:"start_second"`
	EndSecond   int    `json:"end_second"`
	load
	Results []result `json:"results"`
	// Cost has the worst process, and the work per small commit.
	Cost     bench.Report    `json:"cost"`
	Machines []machineReport `json:"machines"`
}

// machineReport describes one machine in one phase.
type machineReport struct {
	Index       int     `json:"index"`
	BusyPercent float64 `json:"busy_percent"`
	Small       summary `json:"small,omitzero"`
}

func newReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "report DIR...",
		Short: "Compare the records of \"fleet machine\" with the targets, show where the time went, and fail unless every database is verified",
		Args:  cobra.MinimumNArgs(1),
	}
	writeReport := addOutputFlags(command)
	command.RunE = func(_ *cobra.Command, directories []string) error { return writeReport(directories) }
	return command
}

// addOutputFlags returns a function that reports the records below directories, also if some are missing or unfinished.
func addOutputFlags(command *cobra.Command) func(directories []string) error {
	jsonPath := command.Flags().String("json", os.DevNull, "also write the report, with its timeline and the cost per commit, to this `file`")
	plotPath := command.Flags().String("plot", os.DevNull, "write the timeline to this `file` as SVG")
	baselineRate := command.Flags().Float64("baseline-rate", 0, "commits/s per node of a smaller cluster, as the target of a closed loop")
	return func(directories []string) error {
		r, err := loadRun(directories)
		if err != nil {
			return err
		}
		var encoded bytes.Buffer
		merged := r.createReport(*baselineRate)
		if count := len(merged.MachineProblems) + len(merged.DatabaseProblems); count > 0 {
			err = fmt.Errorf("the run has %d problems", count)
		}
		return errors.Join(
			err, merged.printTables(command.OutOrStdout()), printJSON(&encoded, merged),
			os.WriteFile(*jsonPath, encoded.Bytes(), 0o644), os.WriteFile(*plotPath, merged.drawTimeline(), 0o644))
	}
}

func (r *run) createReport(baselineRate float64) *report {
	merged := &report{StartUnixSeconds: r.StartUnixSeconds, MachineProblems: r.listMachineProblems()}
	merged.DatabaseCount, merged.DatabaseProblems = r.verifyDatabases()
	merged.VerifiedCount = merged.DatabaseCount - len(merged.DatabaseProblems)
	phaseCount := slices.MaxFunc(r.records, func(a, b *machineRecord) int { return a.EndedPhaseCount - b.EndedPhaseCount }).EndedPhaseCount
	for _, record := range r.selectRecords(func(record *machineRecord) bool { return record.EndedPhaseCount < phaseCount }) {
		merged.MachineProblems = append(merged.MachineProblems, fmt.Sprintf("machine %d has recorded %d of %d phases", record.Index, record.EndedPhaseCount, phaseCount))
	}
	for index, current := range r.Phases[:phaseCount] {
		merged.Phases = append(merged.Phases, r.createPhaseReport(index, baselineRate))
		for second := current.StartSecond; second < current.getEnd(); second++ {
			merged.Timeline = append(merged.Timeline, r.summarizeLoad(window{second, second + 1}))
		}
	}
	merged.Times = r.createTimeTable(merged.Phases)
	return merged
}

func (r *run) createPhaseReport(index int, baselineRate float64) phaseReport {
	current := &r.Phases[index]
	during := window{current.getEventStart(), current.getEventEnd()}
	p := phaseReport{Name: current.Event.Name, StartSecond: during.start, EndSecond: during.end, load: r.summarizeLoad(during), Results: r.evaluatePhase(index, baselineRate)}
	p.Cost = bench.Report{Options: current.Load, Seconds: current.Load.Duration.Seconds(), Summary: p.Small.Summary, NodeCount: r.NodeCount}
	var usage bench.Measurement
	for _, record := range r.records {
		own, records := &record.Phases[index].Usage, []*machineRecord{record}
		usage.Processes, usage.Nodes, usage.Machines = append(usage.Processes, own.Processes...), append(usage.Nodes, own.Nodes...), append(usage.Machines, own.Machines...)
		small := summarizeWindow(records, during, offeredSeries...)
		p.Machines = append(p.Machines, machineReport{record.Index, computeMean(records, during, getBusyPercent), small})
		if small.P99Milliseconds > p.Cost.WorstProcess.P99Milliseconds {
			p.Cost.WorstProcess = bench.ProcessSummary{Index: record.Index - r.HostCount, Summary: small.Summary}
		}
	}
	p.Cost.AddUsage(&usage)
	return p
}

// getMedianP99 returns the median over the processes that have committed.
func (p *phaseReport) getMedianP99() float64 {
	var values []float64
	for _, own := range p.Machines {
		if own.Small.CommitCount > 0 {
			values = append(values, own.Small.P99Milliseconds)
		}
	}
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[len(values)/2]
}

func (r *report) printTables(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printRow := func(format string, arguments ...any) {
		_, _ = fmt.Fprintf(table, format+"\n", arguments...) // Flush fails too.
	}
	printRow("Latencies are in ms from the scheduled start. A service time omits the wait for the database's earlier transactions.")
	printRow("The processes' p99 is their median and their maximum.\n")
	printRow("Phase\tSeconds\tCommits/s\tp50\tp99\tp99.9\tService p99\tProcesses' p99\tLarge p99\t300-page p50, p99\tStorage, app busy\tNode, client µs")
	for _, p := range r.Phases {
		printRow("%s\t%d-%d\t%.0f\t%.1f\t%.1f\t%.0f\t%.1f\t%.0f, %.0f\t%.0f\t%.0f, %.0f\t%.0f%%, %.0f%%\t%.0f, %.0f", p.Name, p.StartSecond, p.EndSecond, p.Small.CommitsPerSecond,
			p.Small.P50Milliseconds, p.Small.P99Milliseconds, p.Small.P999Milliseconds, p.Small.ServiceP99Milliseconds, p.getMedianP99(), p.Cost.WorstProcess.P99Milliseconds, p.Large.P99Milliseconds,
			p.Wide.P50Milliseconds, p.Wide.P99Milliseconds, p.StorageBusyPercent, p.AppBusyPercent, p.Cost.StorageCPUMicroseconds, p.Cost.ClientCPUMicroseconds)
	}
	printRow("\nPhase\tMeasure\tResult\tTarget\t")
	for _, p := range r.Phases {
		name := p.Name
		for _, row := range p.Results {
			printRow("%s\t%s\t%s\t%s\t%s", name, row.Measure, row.Value, row.Target, row.Verdict)
			name = ""
		}
	}
	printRow("\n%s", formatTimeTable(r.Times))
	printRow("%d of %d databases are verified.", r.VerifiedCount, r.DatabaseCount)
	for _, problems := range [][]string{r.MachineProblems, r.DatabaseProblems} {
		for _, problem := range problems[:min(len(problems), maxPrintedProblemCount)] {
			printRow("%s", problem)
		}
	}
	return table.Flush()
}
