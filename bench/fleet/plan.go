package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// rackCount is the number of storage racks, and that of application racks.
const rackCount = 10

// The values of --node-fault and --app-fault.
const (
	faultExternal = "external"
	faultPause    = "pause"
	faultKill     = "kill"
	faultLose     = "lose"
	faultRestart  = "restart"
)

// The values of --tenant.
const (
	tenantImport = "import"
	tenantVacuum = "vacuum"
	tenantScan   = "scan"
)

// event is what happens between the end of a phase's warmup and the end of its duration.
type event struct {
	Name                string
	Recovery            time.Duration
	IsReference         bool
	NodeFault           string
	Nodes               []int
	NodeRack            int
	AppFault            string
	AppRack             int
	AppBudgetMiB        int
	HasLoadedSuccessors bool
	Tenant              string
}

func (e *event) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&e.Name, "name", "", "`name` of the phase in the report (default its index)")
	flags.DurationVar(&e.Recovery, "recovery", 0, "further load after --duration, when the fault has ended")
	flags.BoolVar(&e.IsReference, "reference", false, "run --reference-program while the databases are idle")
	flags.StringVar(&e.NodeFault, "node-fault", "", "pause, kill, lose (kill for good), restart (one at a time, whenever the cluster is healthy), or external (applied by another program)")
	flags.IntSliceVar(&e.Nodes, "nodes", nil, "`indexes` of the nodes with the fault (default all, for restart)")
	flags.IntVar(&e.NodeRack, "node-rack", -1, "`index` of a storage rack, instead of --nodes")
	flags.StringVar(&e.AppFault, "app-fault", "", "pause or kill the processes of --app-rack; successors open their databases 1 s later")
	flags.IntVar(&e.AppRack, "app-rack", 0, "`index` of a consecutive tenth of the processes")
	flags.IntVar(&e.AppBudgetMiB, "app-budget-mib", 0, "memory_budget_mib of --app-rack for the whole run; a large one permits the largest backlogs")
	flags.BoolVar(&e.HasLoadedSuccessors, "loaded-successors", false, "spread the databases over the other processes, instead of starting new ones")
	flags.StringVar(&e.Tenant, "tenant", "", "import, vacuum or scan a further database of --large-rows in process 0, or repeat a query of all its rows, an index build or a write of 1 MB")
}

func describeEventFlags() string {
	flags := pflag.NewFlagSet("event", pflag.ContinueOnError)
	new(event).addFlags(flags)
	return "A phase takes these flags beside the load flags. Its event begins after its warmup:\n" + flags.FlagUsages()
}

// phase has whole seconds as its durations.
type phase struct {
	Load  bench.Options
	Event event
	// StartSecond counts from the start of the plan, as do the results of the methods.
	StartSecond int
}

func countSeconds(duration time.Duration) int { return int(duration / time.Second) }

func (p *phase) getEventStart() int { return p.StartSecond + countSeconds(p.Load.Warmup) }
func (p *phase) getEventEnd() int   { return p.getEventStart() + countSeconds(p.Load.Duration) }
func (p *phase) getEnd() int        { return p.getEventEnd() + countSeconds(p.Event.Recovery) }

// plan is the same on every machine of a run. The first HostCount machines run servers, and each further one an application process.
type plan struct {
	Phases               []phase
	Mix                  mix
	HostCount, NodeCount int
	StartUnixSeconds     int64
	Lease                time.Duration
}

func (p *plan) getTime(second int) time.Time { return time.Unix(p.StartUnixSeconds+int64(second), 0) }
func (p *plan) getEnd() int                  { return p.Phases[len(p.Phases)-1].getEnd() }
func (p *plan) countProcesses() int          { return p.Phases[0].Load.ProcessCount }
func (p *plan) countDatabases() int          { return p.Phases[0].Load.DatabaseCount }
func (p *plan) countMachines() int           { return p.HostCount + p.countProcesses() }

func (p *plan) listFaultyNodes(e *event) (nodes []int) {
	for index := range p.NodeCount {
		isSelected := slices.Contains(e.Nodes, index) || index%p.HostCount%rackCount == e.NodeRack
		if e.NodeFault != "" && isSelected || e.NodeFault == faultRestart && len(e.Nodes) == 0 && e.NodeRack < 0 {
			nodes = append(nodes, index)
		}
	}
	return nodes
}

func (p *plan) isFailing(e *event, process int) bool {
	return e.AppFault != "" && process*rackCount/p.countProcesses() == e.AppRack
}

// listOwners returns the process of each database after the first phaseCount phases.
func (p *plan) listOwners(phaseCount int) []int {
	owners, processes := make([]int, p.countDatabases()), make([]int, p.countProcesses())
	for index := range owners {
		owners[index] = index % len(processes)
	}
	copy(processes, owners)
	for _, current := range p.Phases[:phaseCount] {
		if !current.Event.HasLoadedSuccessors {
			continue
		}
		isFailing := func(process int) bool { return p.isFailing(&current.Event, process) }
		if processes = slices.DeleteFunc(processes, isFailing); len(processes) == 0 {
			return nil
		}
		movedCount := 0
		for index, owner := range owners {
			if isFailing(owner) {
				owners[index] = processes[movedCount%len(processes)]
				movedCount++
			}
		}
	}
	return owners
}

// planFlags are common to the commands that run a plan.
type planFlags struct {
	*shapeFlags
	mix                                                 mix
	path, referencePath, dataDirectory, outputDirectory string
	networkProcess                                      string
	// nodeAddresses is set by loadPlan.
	nodeAddresses []string
}

func addPlanFlags(command *cobra.Command) *planFlags {
	f, flags := &planFlags{shapeFlags: addShapeFlags(command)}, command.Flags()
	command.Long += "\n\n" + describeEventFlags() + "\n" + describeShapes()
	f.mix.addFlags(flags)
	f.addPoolFlags()
	flags.StringVar(&f.path, "plan", "", "`file` with the flags of one --phase in each line; # starts a comment")
	flags.StringVar(&f.referencePath, "reference-program", "", "`path` of the program that a phase with --reference runs; see bench/fleet/reference.go")
	flags.StringVar(&f.dataDirectory, "data", "", "`directory` for temporary data (default $TMPDIR or /var/tmp)")
	flags.StringVar(&f.outputDirectory, "output", "", "`directory` for the records")
	flags.StringVar(&f.networkProcess, "network-process", "", "`name` of a process that carries the machine's traffic, such as a tunnel; its CPU time counts as sending")
	_ = flags.MarkHidden("timeline") // The flag exists. A record always has a timeline.
	return f
}

// createPlan returns a plan without a start time.
func (f *planFlags) createPlan(shape string, hostCount, nodeCount int) (*plan, error) {
	if f.path != "" {
		content, err := os.ReadFile(f.path)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(content)) {
			if text, _, _ := strings.Cut(line, "#"); strings.TrimSpace(text) != "" {
				f.PhaseTexts = append(f.PhaseTexts, strings.TrimSpace(text))
			}
		}
	}
	events, nextIndex := make([]event, max(len(f.PhaseTexts), 1)), 0
	f.ExtendPhaseFlags = func(flags *pflag.FlagSet) {
		events[nextIndex].addFlags(flags)
		nextIndex++
	}
	loads, err := f.listPhases(shape)
	if err != nil {
		return nil, err
	}
	p, startSecond := &plan{Mix: f.mix, HostCount: hostCount, NodeCount: nodeCount}, 0
	for index, load := range loads {
		events[index].Name = cmp.Or(events[index].Name, fmt.Sprint(index))
		p.Phases = append(p.Phases, phase{load, events[index], startSecond})
		if err := f.validateLastPhase(p); err != nil {
			return nil, fmt.Errorf("phase %s: %w", events[index].Name, err)
		}
		startSecond = p.getEnd()
	}
	return p, nil
}

func (f *planFlags) validateLastPhase(p *plan) error {
	last := &p.Phases[len(p.Phases)-1]
	e, faultyCount, failingCount := &last.Event, len(p.listFaultyNodes(&last.Event)), 0
	for process := range p.countProcesses() {
		if p.isFailing(e, process) {
			failingCount++
		}
	}
	durations := []time.Duration{last.Load.Warmup, last.Load.Duration, e.Recovery}
	return bench.CheckFlags([]bench.FlagCheck{
		{Flag: "warmup, --duration or --recovery", Value: durations, Expected: "whole seconds",
			IsValid: !slices.ContainsFunc(durations, func(duration time.Duration) bool { return duration < 0 || duration%time.Second != 0 })},
		{Flag: "node-fault", Value: e.NodeFault, Expected: "pause, kill, lose, restart or external",
			IsValid: slices.Contains([]string{"", faultPause, faultKill, faultLose, faultRestart, faultExternal}, e.NodeFault)},
		{Flag: "nodes", Value: e.Nodes, Expected: fmt.Sprintf("indexes below %d or a --node-rack with nodes, together with --node-fault", p.NodeCount),
			IsValid: faultyCount >= len(e.Nodes) && (e.NodeFault == "") == (faultyCount == 0)},
		{Flag: "app-fault", Value: e.AppFault, Expected: "pause or kill", IsValid: slices.Contains([]string{"", faultPause, faultKill}, e.AppFault)},
		{Flag: "app-rack", Value: e.AppRack, Expected: "a rack with a process", IsValid: e.AppFault == "" || failingCount > 0},
		{Flag: "loaded-successors", Value: true, Expected: "a process outside the failed racks", IsValid: p.listOwners(len(p.Phases)) != nil},
		{Flag: "tenant", Value: e.Tenant, Expected: "import, or after that vacuum, scan, query, index or write", IsValid: e.Tenant == "" ||
			(slices.Contains([]string{tenantImport, tenantVacuum, tenantScan}, e.Tenant) || tenantLoopScripts[e.Tenant] != "") && p.hasImport()},
		// The verification allows one unknown commit for each owner, and a failed pool can leave several.
		{Flag: "connections", Value: last.Load.ConnectionCount, Expected: "1 with --app-fault", IsValid: last.Load.ConnectionCount <= 1 || e.AppFault == ""},
		{Flag: "job-interval", Value: last.Load.JobInterval, Expected: "0s with --app-fault", IsValid: last.Load.JobInterval == 0 || e.AppFault == ""},
		{Flag: "reference", Value: true, Expected: "--reference-program, and no other event",
			IsValid: !e.IsReference || f.referencePath != "" && e.NodeFault+e.AppFault+e.Tenant == ""},
		{Flag: "medium-rows", Value: f.mix.MediumRowCount, Expected: fmt.Sprintf("at least %d with --wide-rate", bench.MinWideRowCount),
			IsValid: f.mix.WideRate <= 0 || f.mix.MediumRowCount >= bench.MinWideRowCount},
		{Flag: "large-rows", Value: f.mix.LargeRowCount, Expected: "at least 1", IsValid: f.mix.LargeRowCount >= 1},
	})
}

func (p *plan) hasImport() bool {
	return slices.ContainsFunc(p.Phases, func(other phase) bool { return other.Event.Tenant == tenantImport })
}
