package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pumice-fleetworks/picket/test/fault/history"
)

// drawOwnerAddress returns one of the addresses that the writers share.
func drawOwnerAddress() string { return fmt.Sprint("app-", rand.IntN(2)) }

// runCommands moves, evicts and suspends the database until ctx ends.
func (v viewer) runCommands(ctx context.Context) error {
	commandCount := 0
	return v.repeatOperation(ctx, 8*v.options.TimeScale, func(context.Context) error {
		switch commandCount++; commandCount % 4 {
		case 0:
			v.runCommand(history.Move, "--to", drawOwnerAddress())
		case 2:
			v.runCommand(history.Suspend)
			time.Sleep(rand.N(v.options.TimeScale / 2))
			for deadline := time.Now().Add(auditTimeout); !v.runCommand(history.Resume) && time.Now().Before(deadline); {
				time.Sleep(openRetryDelay)
			}
		default:
			v.runCommand(history.Evict)
		}
		return nil
	})
}

func (v viewer) runCommand(kind history.Kind, flags ...string) (isSuccess bool) {
	event := &history.Event{Kind: kind, Database: v.database.name, Start: v.GetTime(), RequestsHandover: kind != history.Resume}
	v.runPicket(event, append([]string{"db", string(kind), v.database.name}, flags...))
	v.writeEvent(event)
	return event.Code == history.CodeOK
}
