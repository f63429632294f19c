package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

// setUpPhaseIndex is the ownerRecord.PhaseIndex of the process that fills the databases.
const setUpPhaseIndex = -1

// setUp fills the databases in a process of its own, so that all processes start together in the first phase.
func (a *appMachine) setUp(ctx context.Context) {
	budgetMiB := a.flags.memoryBudgetMiB
	for _, current := range a.plan.Phases {
		if a.plan.isFailing(&current.Event, a.getProcess()) {
			budgetMiB = cmp.Or(current.Event.AppBudgetMiB, budgetMiB)
		}
	}
	a.reportProblem("set the memory budget", a.cluster.setMemoryBudget(budgetMiB))
	a.reportProblem("set the disk cache", a.cluster.setDiskCache(a.flags.cacheSizeMiB, a.flags.isCachePersistent))
	if host := a.startHost(ctx); host != nil {
		a.reportProblem("fill the databases", a.fillDatabases(ctx, host))
		host.SendSignal(os.Kill)
		a.copyLedgers()
	}
	a.background.Go(func() {
		for second := 0; second < a.plan.getEnd() && a.sleepUntil(ctx, second); second++ {
			a.collectSamples()
		}
	})
}

// fillDatabases fills the large ones as local files while the cluster starts, because an import writes a third as much as SQL does.
func (a *appMachine) fillDatabases(ctx context.Context, host *bench.Host) error {
	queueFill := func(index int, uri string) {
		database := a.addDatabase(host, ownerRecord{DatabaseIndex: index, PhaseIndex: setUpPhaseIndex}, uri)
		database.QueueTask(bench.TaskFill)
		database.QueueTask(bench.TaskClose)
	}
	queueLocalFill := func(index int) { queueFill(index, "file:"+url.PathEscape(a.getLocalPath(index))+"?vfs=unix") }
	if a.getProcess() == 0 && a.plan.hasImport() {
		queueLocalFill(a.plan.getTenantIndex())
	}
	var largeIndexes, otherIndexes []int
	for _, index := range a.listDatabases(0) {
		if a.plan.getSeries(index) == seriesLarge {
			largeIndexes = append(largeIndexes, index)
			queueLocalFill(index)
		} else {
			otherIndexes = append(otherIndexes, index)
		}
	}
	a.waitForCluster(ctx)
	for _, index := range otherIndexes {
		queueFill(index, "")
	}
	err := host.WaitForTasks(ctx)
	a.printProgress(fmt.Sprintf("filled the databases, importing %d", len(largeIndexes)))
	for _, index := range largeIndexes {
		if importErr := a.importDatabase(ctx, index); importErr != nil {
			// The second attempt saves the rest of the run.
			err = errors.Join(err, importErr, a.importDatabase(ctx, index))
		}
	}
	return err
}

// waitForCluster times out halfway to the start. The cluster may work by then, and otherwise the opens report the cause.
func (a *appMachine) waitForCluster(ctx context.Context) {
	// Each status connects to every node, so all machines together ask at most this often.
	const statusInterval = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, time.Until(a.plan.getTime(0))/2)
	defer cancel()
	_ = clock.Sleep(ctx, time.Duration(a.getProcess())*statusInterval) // waitUntil notices the end of ctx.
	waitUntil(ctx, time.Duration(max(a.plan.countProcesses(), 30))*statusInterval, func() bool { return a.runPicket(ctx, "status") == nil })
	a.updateRecord(func(record *machineRecord) { record.FillStartTime = time.Since(a.plan.getTime(0)) })
	a.printProgress("filling the databases")
}

func (a *appMachine) getLocalPath(databaseIndex int) string {
	return a.cluster.directory.GetPath(fmt.Sprint(databaseIndex, ".db"))
}

func (a *appMachine) importDatabase(ctx context.Context, index int) error {
	return a.runPicket(ctx, "db", "import", "--skip-existing", a.getLocalPath(index), a.plan.Phases[0].Load.GetDatabaseName(index))
}
