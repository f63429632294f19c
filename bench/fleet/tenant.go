package main

import (
	"context"
	"errors"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// tenant is the database of --tenant. It is vacuumed and scanned in process 0, beside that process's other databases.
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
		}
		if a.reportProblem("run the tenant's "+operation, err); err == nil {
			a.recordOperationEnd(phaseIndex)
		}
	})
}

// runTask also closes the database, which waits for its checkpoint.
func runTask(ctx context.Context, database *bench.HostDatabase, task bench.Task, arguments ...any) error {
	errorCount := database.ReadLedger().ErrorCount
	database.QueueTask(task, arguments...)
	database.QueueTask(bench.TaskClose)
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
