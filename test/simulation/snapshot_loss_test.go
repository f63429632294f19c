package simulation

import (
	"strings"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// Only the restored members had the snapshot's log, and the others have its shards.
func TestDeleteIncludesASnapshotWhoseLogIsLost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		databases := s.startOperator()
		defer databases.Close()
		database := s.requireOpen(databases, "orders")
		s.requireSuccess("commit", commitBlock(database, 1))
		s.requireSuccess("close", database.Close(s.ctx))
		unblockListings := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if _, isList := message.Request.(*wire.ListLocks); isList && strings.HasPrefix(message.Client, "node-") {
				return simnet.Reset
			}
			return simnet.Deliver
		})
		restoreDisks := s.copyDisks("CDE")
		unblockLog := s.blockMessages(selectTypes("AB", &wire.Acquire{}, &wire.Renew{}, &wire.Append{}, &wire.SetCheckpoint{}))
		_, err := databases.CreateSnapshot(s.ctx, "orders", "nightly")
		s.requireSuccess("create the snapshot", err)
		s.acceptRestoredDisks("CDE", func() {
			restoreDisks()
			unblockListings()
			unblockLog()
		})
		s.waitForDamage()
		deleter := s.startOperator()
		defer deleter.Close()
		s.requireError("delete without the snapshots", deleter.DeleteDatabase(s.ctx, "orders", false), catalog.ErrHasSnapshots)
		s.requireSuccess("delete", deleter.DeleteDatabase(s.ctx, "orders", true))
		s.waitForHealth(status.Healthy)
		damages, err := deleter.FindDamage(s.ctx)
		s.requireSuccess("check", err)
		s.requireEqual("damaged databases after the delete", len(damages), 0)
	})
}
