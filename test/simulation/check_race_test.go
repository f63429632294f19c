package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// Between the check's lists of locks and of shards, the name is deleted, and a new clone forks its shards but sends no batch.
func TestCheckListsNoNameThatIsBeingClonedAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		databases, checker := s.startOperator(), s.startOperator()
		defer databases.Close()
		defer checker.Close()
		source := s.requireOpen(databases, "orders")
		s.requireSuccess("fill the source", errors.Join(commitBlock(source, 'a'), source.Close(s.ctx)))
		cloneSource := func() error {
			_, err := databases.CloneDatabase(s.ctx, catalog.Reference{Name: "orders"}, "staging")
			return err
		}
		s.requireSuccess("clone", cloneSource())

		releaseLists, listCount := s.addFilter(simnet.Hold, selector{client: "admin", types: []wire.Message{&wire.ListShards{}}})
		var damages []catalog.Damage
		waitForCheck := startOperation(func() (err error) { damages, err = checker.FindDamage(s.ctx); return err })
		time.Sleep(50 * time.Millisecond)
		s.requireEqual("the check has read the locks", listCount.Load() > 0, true)
		s.requireSuccess("delete", databases.DeleteDatabase(s.ctx, "staging", false))
		releaseBatches := s.network.AddFilter(func(message *simnet.Message) simnet.Action {
			if request, isBatch := message.Request.(*wire.WriteShard); isBatch && request.Part.IsLast && request.Part.BlockCount > 0 {
				return simnet.Hold
			}
			return simnet.Deliver
		})
		waitForClone := startOperation(cloneSource)
		time.Sleep(200 * time.Millisecond)
		releaseLists()
		s.requireSuccess("check", waitForCheck())
		releaseBatches()
		s.requireSuccess("clone again", waitForClone())
		s.requireEqual("damaged databases", len(damages), 0)
	})
}
