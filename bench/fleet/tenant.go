package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// tenantLoopScripts has the values of --tenant that repeat a script.
var tenantLoopScripts = map[string]string{
	"query": "SELECT sum(length(payload)) FROM account",
	"index": "DROP INDEX IF EXISTS account_by_payload; CREATE INDEX account_by_payload ON account(substr(payload, 1, 32))",
	"write": "CREATE TABLE IF NOT EXISTS upload(id INTEGER PRIMARY KEY, content BLOB); REPLACE INTO upload VALUES(abs(random() % 100), randomblob(1000000))",
}

// tenantLoopMargin is the time before the end of an event at which the last repetition starts.
const tenantLoopMargin = 3 * time.Second

// tenant is the database of --tenant. It is used in process 0, beside that process's other databases.
type tenant struct {
	// mutex is held during an operation, which may outlast its phase.
	mutex sync.Mutex
	// database is nil until host has it.
	host     *bench.Host
	database *bench.HostDatabase
}

func (a *appMachine) startTenantOperation(ctx context.Context, phaseIndex int) {
	host, operation := a.host, a.plan.Phases[phaseIndex].Event.Tenant
	if !a.tenant.mutex.TryLock() {
		a.reportProblem("start the tenant's "+operation, errors.New("the previous operation has not ended"))
		return
	}
	a.background.Go(func() {
		defer a.tenant.mutex.Unlock()
		var err error
		switch operation {
		case tenantImport:
			err = a.importDatabase(ctx, a.plan.getTenantIndex())
		case tenantVacuum:
			err = runTask(ctx, a.getTenantLocked(host, phaseIndex), bench.TaskExecute, "VACUUM")
		case tenantScan:
			err = runTask(ctx, a.getTenantLocked(host, phaseIndex), bench.TaskScan)
		default:
			err = a.repeatScript(ctx, a.getTenantLocked(host, phaseIndex), phaseIndex)
		}
		if a.reportProblem("run the tenant's "+operation, err); err == nil {
			a.recordOperationEnd(phaseIndex)
		}
	})
}

func (a *appMachine) repeatScript(ctx context.Context, database *bench.HostDatabase, phaseIndex int) error {
	current, startTime := &a.plan.Phases[phaseIndex], time.Now()
	script, repetitionCount := tenantLoopScripts[current.Event.Tenant], 0
	for ; repetitionCount == 0 || time.Until(a.plan.getTime(current.getEventEnd())) > tenantLoopMargin; repetitionCount++ {
		if err := waitForTask(ctx, database, bench.TaskExecute, script); err != nil {
			return err
		}
	}
	a.printProgress(fmt.Sprintf("the tenant's %s ran %.2f times per second", current.Event.Tenant, float64(repetitionCount)/time.Since(startTime).Seconds()))
	return waitForTask(ctx, database, bench.TaskClose)
}

// runTask also closes the database, which waits for its checkpoint.
func runTask(ctx context.Context, database *bench.HostDatabase, task bench.Task, arguments ...any) error {
	return errors.Join(waitForTask(ctx, database, task, arguments...), waitForTask(ctx, database, bench.TaskClose))
}

func waitForTask(ctx context.Context, database *bench.HostDatabase, task bench.Task, arguments ...any) error {
	errorCount := database.ReadLedger().ErrorCount
	database.QueueTask(task, arguments...)
	err := database.WaitForTasks(ctx)
	if err == nil && database.ReadLedger().ErrorCount > errorCount {
		return errors.New("SQLite returned an error, which the machine has printed")
	}
	return err
}

func (a *appMachine) getTenantLocked(host *bench.Host, phaseIndex int) *bench.HostDatabase {
	if a.tenant.host != host {
		a.tenant.host, a.tenant.database = host, a.addDatabase(host, ownerRecord{DatabaseIndex: a.plan.getTenantIndex(), PhaseIndex: phaseIndex}, "")
	}
	return a.tenant.database
}

// finishTenant waits for the last operation, and gives the database to the running process for the verification.
func (a *appMachine) finishTenant() {
	if a.getProcess() == 0 && a.plan.hasImport() {
		a.tenant.mutex.Lock()
		defer a.tenant.mutex.Unlock()
		a.getTenantLocked(a.host, len(a.plan.Phases))
	}
}
