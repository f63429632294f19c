package main

import (
	"cmp"
	"context"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// detectionSeconds is the time from a process's fault until its successors start.
const detectionSeconds = 1

// appMachine runs one application process, its faults and its successors.
type appMachine struct {
	*machine
	// databases has an element for each of record.Owners, and shares its mutex.
	databases []*bench.HostDatabase
	// failedHost is the process that has had its fault in the current phase, if any.
	failedHost      *bench.Host
	initialUsage    bench.HostUsage
	initialCounters bench.ClientCounters
	tenant          tenant

	hostMutex sync.Mutex // Guards writes to the remaining fields, and their use in the background. Lock it before machine.mutex.
	host      *bench.Host
	// isInherited has the databases that host has taken over in the current phase.
	isInherited map[int]bool
}

func (a *appMachine) startHost(ctx context.Context) *bench.Host {
	host, err := bench.StartHost(a.flags.newClientCommand(ctx), a.flags.ExtensionPath)
	a.reportProblem("start a process", err)
	return host
}

// replaceHost returns the previous process, whose samples so far it has collected.
func (a *appMachine) replaceHost(host *bench.Host) (previous *bench.Host) {
	a.collectSamples()
	a.hostMutex.Lock()
	defer a.hostMutex.Unlock()
	previous, a.host, a.initialUsage, a.initialCounters = a.host, host, bench.HostUsage{}, bench.ClientCounters{}
	return previous
}

func (a *appMachine) setInherited(isInherited map[int]bool) {
	a.collectSamples()
	a.hostMutex.Lock()
	defer a.hostMutex.Unlock()
	a.isInherited = isInherited
}

// addDatabase makes host the next owner of a database. An empty uri stands for the database in the cluster.
func (a *appMachine) addDatabase(host *bench.Host, owner ownerRecord, uri string) *bench.HostDatabase {
	options := a.plan.getDatabaseOptions(owner.DatabaseIndex)
	options.ConfigPath, options.Seed = a.cluster.getClientConfigPath(), options.Seed+uint64(owner.PhaseIndex+1)
	database := host.AddDatabase(&options, cmp.Or(uri, options.FormatURI(owner.DatabaseIndex)), owner.DatabaseIndex)
	owner.AssignmentTime = time.Now().UnixNano()
	a.updateRecord(func(record *machineRecord) {
		record.Owners, a.databases = append(record.Owners, owner), append(a.databases, database)
	})
	return database
}

// listDatabases returns the indexes of the process's databases after phaseCount phases.
func (a *appMachine) listDatabases(phaseCount int) (indexes []int) {
	for index, owner := range a.plan.listOwners(phaseCount) {
		if owner == a.getProcess() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// requireHost starts a process with the databases that it has at the start of a phase, unless one is running.
func (a *appMachine) requireHost(ctx context.Context, phaseIndex int) bool {
	if a.host != nil {
		err := a.host.CheckRunning()
		if a.reportProblem("run the process", err); err == nil {
			return true
		}
	}
	if a.replaceHost(a.startHost(ctx)); a.host == nil {
		return false
	}
	for _, index := range a.listDatabases(phaseIndex) {
		a.addDatabase(a.host, ownerRecord{DatabaseIndex: index, PhaseIndex: phaseIndex}, "")
	}
	return true
}

func (a *appMachine) queueLoads(phaseIndex int, databases []*bench.HostDatabase) {
	current := &a.plan.Phases[phaseIndex]
	load, rates := current.Load, a.plan.computeRates(&current.Load)
	// An earlier start would count the delay of this call as latency.
	startTime := time.Now()
	load.Warmup, load.Duration = 0, a.plan.getTime(current.getEnd()).Sub(startTime)
	for _, database := range databases {
		if database.Index != a.plan.getTenantIndex() {
			database.QueueTask(bench.TaskSetJournalMode, load.JournalMode)
			database.QueueTask(bench.TaskOpen)
			database.QueueLoad(&load, startTime, rates[database.Index])
		}
	}
}

func (a *appMachine) startPhase(ctx context.Context, index int) {
	if a.requireHost(ctx, index) {
		if a.plan.Phases[index].Load.WarmsCache {
			a.host.QueueCacheWarming()
		}
		a.queueLoads(index, a.host.ListDatabases())
	}
}

func (a *appMachine) startEvent(ctx context.Context, index int) {
	current := &a.plan.Phases[index]
	if a.initialUsage = a.collectSamples(); a.host == nil {
		return
	}
	a.initialCounters = a.host.ReadCounters()
	if databases := a.host.ListDatabases(); len(databases) > 0 {
		a.updateRecord(func(record *machineRecord) { record.Phases[index].LogGroup = databases[0].ReadLedger().LogGroup })
	}
	if current.Event.Tenant != "" && a.getProcess() == 0 {
		a.startTenantOperation(ctx, index)
	}
	if a.plan.isFailing(&current.Event, a.getProcess()) {
		a.reportProblem("run the process", a.host.CheckRunning())
		a.failedHost = a.replaceHost(nil)
		// A killed process is stopped too, until the end of the phase. Its connections stay open, as those of a dead machine do.
		a.failedHost.SendSignal(syscall.SIGSTOP)
	}
	if current.Event.AppFault != "" && a.sleepUntil(ctx, current.getEventStart()+detectionSeconds) {
		a.takeOverDatabases(ctx, index)
	}
}

func (a *appMachine) takeOverDatabases(ctx context.Context, phaseIndex int) {
	if a.host == nil {
		if a.replaceHost(a.startHost(ctx)); a.host == nil {
			return
		}
	}
	var inherited []*bench.HostDatabase
	isInherited, previousOwners := map[int]bool{}, a.plan.listOwners(phaseIndex)
	for _, index := range a.listDatabases(phaseIndex + 1) {
		if a.plan.isFailing(&a.plan.Phases[phaseIndex].Event, previousOwners[index]) {
			isInherited[index] = true
			inherited = append(inherited, a.addDatabase(a.host, ownerRecord{DatabaseIndex: index, PhaseIndex: phaseIndex, IsSuccessor: true}, ""))
		}
	}
	a.setInherited(isInherited)
	a.queueLoads(phaseIndex, inherited)
}

func (a *appMachine) endEvent(_ context.Context, index int) {
	usage := a.collectSamples()
	var counters bench.ClientCounters
	if a.host != nil {
		counters = a.host.ReadCounters().Subtract(a.initialCounters)
	}
	a.updateRecord(func(record *machineRecord) {
		record.Phases[index].Usage.Processes = []bench.ProcessResult{{
			CPUTime: max(usage.CPUTime-a.initialUsage.CPUTime, 0), ContextSwitchCount: max(usage.ContextSwitchCount-a.initialUsage.ContextSwitchCount, 0),
			Counters: counters,
		}}
	})
	if a.failedHost != nil && a.plan.Phases[index].Event.AppFault == faultPause {
		a.failedHost.SendSignal(syscall.SIGCONT)
	}
}

func (a *appMachine) endPhase(index int) {
	if a.setInherited(nil); a.failedHost != nil {
		if a.plan.Phases[index].Event.AppFault == faultPause {
			a.addSamples(a.failedHost, func(int) series { return seriesSuperseded })
		}
		a.failedHost.SendSignal(os.Kill)
		a.failedHost = nil
	}
	a.copyLedgers()
}

func (a *appMachine) finishRun(ctx context.Context) {
	if ctx.Err() == nil && a.requireHost(ctx, len(a.plan.Phases)) {
		a.finishTenant()
		a.host.QueueScans()
		a.reportProblem("scan the databases", a.host.WaitForTasks(ctx))
	}
	a.copyLedgers()
}

func (a *appMachine) copyLedgers() {
	a.updateRecord(func(record *machineRecord) {
		for index, database := range a.databases {
			record.Owners[index].Ledger = database.ReadPoolLedger()
		}
	})
}

// collectSamples adds the running process's new samples to the record.
func (a *appMachine) collectSamples() bench.HostUsage {
	a.hostMutex.Lock()
	defer a.hostMutex.Unlock()
	if a.host == nil {
		return bench.HostUsage{}
	}
	return a.addSamples(a.host, func(databaseIndex int) series {
		if a.isInherited[databaseIndex] {
			return seriesInherited
		}
		return a.plan.getSeries(databaseIndex)
	})
}

func (a *appMachine) addSamples(host *bench.Host, getSeries func(databaseIndex int) series) (usage bench.HostUsage) {
	a.updateRecord(func(record *machineRecord) {
		// It fails only if the process has exited, which requireHost reports.
		usage, _ = host.CollectSamples(func(database *bench.HostDatabase, sample bench.Sample) {
			if database.Job != "" {
				record.addSample(seriesJob, sample)
			} else {
				record.addSample(getSeries(database.Index), sample)
			}
		})
	})
	return usage
}
