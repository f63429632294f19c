package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// One of copiesPerFinalCheck copies is kept until the end of the run, and as many deleted ones are opened then.
const copiesPerFinalCheck = 8

// transientErrorPattern matches the failures of a command that correspond to SQLITE_BUSY and SQLITE_IOERR.
var transientErrorPattern = regexp.MustCompile(`locked by another owner|cluster is unavailable|must be reopened|pinned version is no longer available|outcome of the commit is unknown`)

// databaseCopy is a snapshot or a clone.
type databaseCopy struct {
	uri string
	// creation and deletion are arguments of the picket command.
	creation, deletion []string
	// event has the times of the creation, and the result of the read.
	event *history.Event
}

func (v viewer) newCopy() databaseCopy {
	name, label := v.database.name, fmt.Sprintf("%x", generateID())
	if cloneName := name + "-" + label; rand.IntN(2) == 0 {
		uri := cloneName + chooseElement([]string{"?mode=ro", "?mode=rw"})
		return databaseCopy{uri, []string{"db", "clone", name, cloneName}, []string{"db", "delete", cloneName}, v.newEvent(history.Clone)}
	}
	return databaseCopy{name + "?snapshot=" + label, []string{"snapshot", "create", name, label}, []string{"snapshot", "delete", name, label}, v.newEvent(history.Snapshot)}
}

// checkCopies creates snapshots and clones until ctx ends, and reads and deletes each later.
func (v viewer) checkCopies(ctx context.Context) error {
	var finalChecks []func() error
	err := v.repeatOperation(ctx, 4*v.options.TimeScale, func(ctx context.Context) error {
		created := v.newCopy()
		v.runPicket(created.event, created.creation)
		draw := rand.IntN(copiesPerFinalCheck)
		if draw == 0 {
			finalChecks = append(finalChecks, func() error { return v.readCopy(created) })
			return nil
		}
		_ = clock.Sleep(ctx, rand.N(2*v.options.TimeScale)) // The copy is read in any case.
		err, deletion := v.readCopy(created), &history.Event{}
		if v.runPicket(deletion, created.deletion); deletion.Code == history.CodeOK && draw == 1 {
			finalChecks = append(finalChecks, func() error { return v.readDeletedCopy(created) })
		}
		return err
	})
	var checks errgroup.Group
	checks.SetLimit(copiesPerFinalCheck)
	for _, check := range finalChecks {
		checks.Go(check)
	}
	return errors.Join(err, checks.Wait())
}

func (v viewer) readCopy(created databaseCopy) error {
	defer v.writeEvent(created.event)
	if created.event.Code != history.CodeOK {
		return nil
	}
	return v.repeatRead(created.uri, created.event)
}

func (v viewer) readDeletedCopy(deleted databaseCopy) error {
	event := v.newEvent(deleted.event.Source)
	event.Kind, event.End = history.DeletedView, event.Start
	defer v.writeEvent(event)
	return v.repeatRead(deleted.uri, event)
}

// repeatRead completes event with the first result other than SQLITE_BUSY and SQLITE_IOERR.
func (v viewer) repeatRead(uri string, event *history.Event) error {
	client, err := sqlclient.Start(v.newClientCommand(uri))
	if err != nil {
		return err
	}
	defer client.Kill()
	for initial, deadline := *event, time.Now().Add(auditTimeout); time.Now().Before(deadline); time.Sleep(openRetryDelay) {
		*event = initial
		v.readView(client, event)
		_, _ = client.Execute() // A failed close leaves no connection either.
		if event.Code != sqlclient.CodeBusy && event.Code != sqlclient.CodeIOError {
			return nil
		}
	}
	event.Damage = fmt.Sprintf("no read of %q had a result within %v", uri, auditTimeout)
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
