package recorder

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"sync"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// viewsPerProcess is the mean number of transactions after which a reader's process is killed.
const viewsPerProcess = 50

// transientErrorPattern matches the failures of a command that correspond to SQLITE_BUSY and SQLITE_IOERR.
var transientErrorPattern = regexp.MustCompile(`locked by another owner|cluster is unavailable|must be reopened|pinned version is no longer available|outcome of the commit is unknown`)

// viewer reads one database without its lease.
type viewer struct {
	*Recorder
	database database
}

// repeatOperation calls run after random delays of up to maxDelay, from the first read of a writer until ctx ends.
func (v viewer) repeatOperation(ctx context.Context, maxDelay time.Duration, run func(context.Context) error) (err error) {
	for err == nil && clock.Sleep(ctx, rand.N(maxDelay)) == nil {
		if _, hasSchema := v.readDatabases.Load(v.database.name); hasSchema {
			err = run(ctx)
		}
	}
	return err
}

// readView completes event with the result of one transaction, which statements start.
func (v viewer) readView(client *sqlclient.Client, event *history.Event, statements ...string) {
	watchdog := time.AfterFunc(v.getWatchdogTimeout(), client.Kill)
	defer watchdog.Stop()
	if output, err := client.Execute(append(statements, v.database.buildReadStatement())...); err != nil {
		event.Code, event.Message = cmp.Or(sqlclient.GetCode(err), history.CodeCrashed), err.Error()
	} else {
		decodeReadOutput(output, event)
	}
}

func (v viewer) newEvent(source history.Source) *history.Event {
	return &history.Event{Kind: history.View, Source: source, Database: v.database.name, Start: v.GetTime()}
}

// runReader runs one process with mode=ro. It is sometimes stopped during a transaction, for up to two leases.
func (v viewer) runReader(ctx context.Context) error {
	command := v.newClientCommand(v.database.name + "?mode=ro")
	client, err := sqlclient.Start(command)
	if err != nil {
		return err
	}
	defer client.Kill()
	for rand.IntN(viewsPerProcess) > 0 && clock.Sleep(ctx, rand.N(v.options.TimeScale/4)) == nil {
		event := v.newEvent(history.ReadOnly)
		var pause sync.WaitGroup
		if rand.IntN(viewsPerProcess) == 0 {
			pause.Go(func() {
				time.Sleep(rand.N(10 * time.Millisecond))
				_ = command.Process.Signal(syscall.SIGSTOP) // The read reports a process that has ended.
				time.Sleep(rand.N(2 * v.options.Lease))
				_ = command.Process.Signal(syscall.SIGCONT)
			})
		}
		v.readView(client, event, generateSettings()...)
		v.AddEvent(event)
		pause.Wait()
	}
	return nil
}

// checkCopy creates a snapshot or a clone, and later reads and deletes it. Its event has the times of the creation.
func (v viewer) checkCopy(ctx context.Context) error {
	name, label := v.database.name, fmt.Sprintf("%x", generateID())
	source, uri := history.Snapshot, name+"?snapshot="+label
	creation, deletion := []string{"snapshot", "create", name, label}, []string{"snapshot", "delete", name, label}
	if cloneName := name + "-" + label; rand.IntN(2) == 0 {
		source, uri = history.Clone, cloneName+chooseElement([]string{"?mode=ro", "?mode=rw"})
		creation, deletion = []string{"db", "clone", name, cloneName}, []string{"db", "delete", cloneName}
	}
	defer v.runPicket(&history.Event{}, deletion) // A copy that remains does no harm.
	event := v.newEvent(source)
	defer v.writeEvent(event)
	if v.runPicket(event, creation); event.Code != history.CodeOK {
		return nil
	}
	_ = clock.Sleep(ctx, rand.N(2*v.options.TimeScale)) // The copy is read in any case.
	client, err := sqlclient.Start(v.newClientCommand(uri))
	if err != nil {
		return err
	}
	defer client.Kill()
	for created, deadline := *event, time.Now().Add(auditTimeout); time.Now().Before(deadline); time.Sleep(openRetryDelay) {
		*event = created
		v.readView(client, event)
		_, _ = client.Execute() // A failed close leaves no connection either.
		if event.Code != sqlclient.CodeBusy && event.Code != sqlclient.CodeIOError {
			return nil
		}
	}
	event.Damage = fmt.Sprintf("no read of %q succeeded within %v", uri, auditTimeout)
	return nil
}

// runPicket sets the result and the end of event.
func (v viewer) runPicket(event *history.Event, arguments []string) {
	ctx, cancel := context.WithTimeout(context.Background(), v.getWatchdogTimeout())
	defer cancel()
	output, err := v.newCommand(ctx, v.options.PicketPath, arguments...).CombinedOutput()
	if event.End = v.GetTime(); err == nil {
		return
	}
	if event.Code, event.Message = history.CodeCrashed, fmt.Sprintf("%v: %s", err, output); transientErrorPattern.Match(output) {
		event.Code = sqlclient.CodeIOError
	}
}
