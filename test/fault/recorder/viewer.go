package recorder

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// viewsPerProcess is the mean number of transactions after which a reader's process is killed.
const viewsPerProcess = 50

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
