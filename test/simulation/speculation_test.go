package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestNodeRefusesOnlySpeculativeReadsBeyondItsBudget(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.createStripes()
		readBlocks := func(isSpeculative bool) error {
			return s.callMember('A', &wire.ReadBlocks{
				Route: wire.Route{Name: s.model.name}, MaxVersion: math.MaxUint64, IsSpeculative: isSpeculative,
				Blocks: slices.Repeat([]uint64{1}, wire.MaxListedBlockCount),
			})
		}
		// The rounds together exceed the limit of unfinished reads.
		for range 3 {
			var err error
			admittedCount := -1
			for ; err == nil && admittedCount < 1000; admittedCount++ {
				err = readBlocks(true)
			}
			s.requireError("speculative read beyond the budget", err, wire.StatusOverloaded)
			s.requireEqual("at least 1,024 scattered blocks were admitted", admittedCount*wire.MaxListedBlockCount >= 1024, true)
			s.requireSuccess("read for a statement", readBlocks(false))
			time.Sleep(time.Second)
		}
	})
}
