package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// role is the work of a storage or an application machine. Its methods note their failures with
// reportProblem, so that the following phases still run, and leave long operations to the background.
type role interface {
	setUp(ctx context.Context)
	startPhase(ctx context.Context, index int)
	startEvent(ctx context.Context, index int)
	endEvent(ctx context.Context, index int)
	endPhase(index int)
	finishRun(ctx context.Context)
}

// machine is one machine's part in a plan.
type machine struct {
	index       int
	flags       *planFlags
	plan        *plan
	hosts       []serverHost
	cluster     *cluster
	sampleNodes func(context.Context) []bench.NodeSample
	// lingerDuration is how long the servers run after the last phase.
	lingerDuration time.Duration
	background     sync.WaitGroup

	mutex  sync.Mutex
	record machineRecord
}

func newMachineCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "machine SHAPE --index INDEX --dir DIR --output DIR --start TIME",
		Short: "Run one machine's part of a plan of loads and faults, on a new cluster of several machines",
		Long: `Run one machine's part of a plan. Give every machine the same flags, except --index and the directories.
The first indexes are the --hosts of "fleet init", which run their nodes and monitors on empty directories.
Each further index runs one application process. The record is saved after each phase, for "fleet report".`,
		Args: cobra.ExactArgs(1),
	}
	m, flags := &machine{flags: addPlanFlags(command)}, command.Flags()
	flags.IntVar(&m.index, "index", 0, "`index` of this machine")
	flags.DurationVar(&m.lingerDuration, "linger", 10*time.Minute, "how long the servers run after the last phase, for the verification")
	configDirectory := flags.String("dir", "", "`directory` that \"fleet init\" wrote; it is only read")
	start := flags.Int64("start", 0, "Unix `time` of the first phase, by which the databases must be filled")
	_, _ = command.MarkFlagRequired("dir"), command.MarkFlagRequired("output") // The flags exist.
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if now := time.Now().Unix(); *start <= now {
			return fmt.Errorf("--start is %d, expected a Unix time after %d", *start, now)
		}
		if m.plan, m.hosts, err = loadPlan(m.flags, arguments[0], *configDirectory, *start); err != nil {
			return err
		}
		if m.index < 0 || m.index >= m.plan.countMachines() {
			return fmt.Errorf("--index is %d, expected 0 to %d for %d hosts and %d processes", m.index, m.plan.countMachines()-1, len(m.hosts), m.plan.countProcesses())
		}
		return m.runPlan(command.Context(), *configDirectory)
	}
	return command
}

func loadPlan(flags *planFlags, shape, configDirectory string, startUnixSeconds int64) (*plan, []serverHost, error) {
	settings, err := config.Load[config.Monitor](deployment.Directory(configDirectory).GetConfigPath(deployment.GetServerName(transport.RoleMonitor, 0)))
	if err != nil {
		return nil, nil, err
	}
	hosts, err := listHosts(settings)
	if err != nil {
		return nil, nil, err
	}
	p, err := flags.createPlan(shape, len(hosts), len(settings.InitialMap.Nodes))
	if err != nil {
		return nil, nil, err
	}
	p.StartUnixSeconds, p.Lease = startUnixSeconds, time.Duration(settings.InitialMap.Lease)
	for _, node := range settings.InitialMap.Nodes {
		flags.nodeAddresses = append(flags.nodeAddresses, node.Address)
	}
	return p, hosts, nil
}

// getProcess returns the index of the machine's application process, which is negative on a storage machine.
func (m *machine) getProcess() int { return m.index - m.plan.HostCount }

func (m *machine) runPlan(ctx context.Context, configDirectory string) error {
	m.record = machineRecord{Index: m.index, Plan: *m.plan, Seconds: make([]secondRecord, m.plan.getEnd()), Phases: make([]phaseRecord, len(m.plan.Phases))}
	return runInDirectory(m.flags.dataDirectory, func(c *cluster) (err error) {
		// Unlike os.CopyFS, this keeps the keys private.
		if err := runQuietly(ctx, "cp", "-R", configDirectory+"/.", string(c.directory)); err != nil {
			return err
		}
		var own role = &appMachine{machine: m}
		var nodeIndexes []int
		if m.cluster = c; m.getProcess() < 0 {
			own, nodeIndexes = &storageMachine{machine: m}, m.hosts[m.index].indexes[transport.RoleNode]
		}
		if m.sampleNodes, err = c.newNodeSampler(nodeIndexes); err != nil {
			return err
		}
		if m.runRole(ctx, own); len(m.record.Problems) > 0 {
			return errors.New(strings.Join(m.record.Problems, "\n"))
		}
		return nil
	})
}

func (m *machine) runRole(ctx context.Context, own role) {
	ctx, cancel := context.WithCancel(ctx)
	m.background.Go(func() { m.sampleTimes(ctx) })
	own.setUp(ctx)
	m.saveProgress("the set-up has ended", func(record *machineRecord) { record.ReadyTime = time.Since(m.plan.getTime(0)) })
	m.background.Go(func() { m.sampleSeconds(ctx) })
	for index := 0; index < len(m.plan.Phases) && m.runPhase(ctx, own, index); index++ {
		m.background.Go(func() {
			m.saveProgress("phase "+m.plan.Phases[index].Event.Name+" has ended", func(record *machineRecord) { record.EndedPhaseCount++ })
		})
	}
	own.finishRun(ctx)
	cancel()
	m.background.Wait()
	m.saveProgress("the run has ended", func(record *machineRecord) { record.FinishTime = time.Since(m.plan.getTime(0)) })
}

// runPhase returns false if ctx has ended.
func (m *machine) runPhase(ctx context.Context, own role, index int) bool {
	current := &m.plan.Phases[index]
	if !m.sleepUntil(ctx, current.StartSecond) {
		return false
	}
	if current.Event.IsReference {
		m.background.Go(func() { m.reportProblem("run the reference", m.runReference(context.WithoutCancel(ctx), index)) })
	} else {
		own.startPhase(ctx, index)
	}
	defer own.endPhase(index)
	if !m.sleepUntil(ctx, current.getEventStart()) {
		return false
	}
	finishUsage := bench.StartUsage(ctx, m.sampleNodes)
	own.startEvent(ctx, index)
	m.sleepUntil(ctx, current.getEventEnd())
	var usage bench.Measurement
	finishUsage(&usage, m.getProcess() >= 0)
	m.updateRecord(func(record *machineRecord) { record.Phases[index].Usage = usage })
	own.endEvent(ctx, index)
	return m.sleepUntil(ctx, current.getEnd())
}

// sleepUntil returns false if ctx ends before second.
func (m *machine) sleepUntil(ctx context.Context, second int) bool {
	deadline := m.plan.getTime(second)
	return clock.Sleep(ctx, time.Until(deadline)) == nil || time.Now().After(deadline)
}

// waitUntil polls isDone, and returns false if ctx ends first.
func waitUntil(ctx context.Context, interval time.Duration, isDone func() bool) bool {
	for !isDone() {
		if clock.Sleep(ctx, interval) != nil {
			return false
		}
	}
	return true
}

func (m *machine) runPicket(ctx context.Context, arguments ...string) error {
	return runQuietly(ctx, m.flags.build.getPath("picket"), append(arguments, "--config", m.cluster.getClientConfigPath())...)
}

func (m *machine) sampleSeconds(ctx context.Context) {
	for second := 0; second < m.plan.getEnd() && m.sleepUntil(ctx, second); second++ {
		finishUsage := bench.StartUsage(ctx, m.sampleNodes)
		m.sleepUntil(ctx, second+1)
		var usage bench.Measurement
		finishUsage(&usage, false)
		m.updateRecord(func(record *machineRecord) {
			record.Seconds[second].BusyPercent = int(100 * usage.Machines[0].GetBusyFraction())
			for _, node := range usage.Nodes {
				record.Seconds[second].RecordCount += int(node.Increases[bench.RecordCounter])
				record.Seconds[second].CopiedSize += int(node.Increases[copiedSizeCounter])
			}
		})
	}
}

func (m *machine) updateRecord(update func(*machineRecord)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.record)
}

func (m *machine) printProgress(text string) {
	m.flags.command.PrintErrf("machine %d, %.1f s: %s\n", m.index, time.Since(m.plan.getTime(0)).Seconds(), text)
}

func (m *machine) saveProgress(text string, update func(*machineRecord)) {
	var err error
	m.updateRecord(func(record *machineRecord) {
		update(record)
		err = saveRecord(m.flags.outputDirectory, record)
	})
	m.printProgress(text)
	m.reportProblem("save the record", err)
}

// reportProblem does nothing if err is nil.
func (m *machine) reportProblem(operation string, err error) {
	if err != nil {
		text := fmt.Sprintf("%s: %.500s", operation, err)
		m.printProgress(text)
		m.updateRecord(func(record *machineRecord) { record.Problems = append(record.Problems, text) })
	}
}

func (m *machine) recordOperationEnd(phaseIndex int) {
	elapsed := time.Since(m.plan.getTime(m.plan.Phases[phaseIndex].getEventStart()))
	m.updateRecord(func(record *machineRecord) { record.Phases[phaseIndex].OperationTime = elapsed })
}
