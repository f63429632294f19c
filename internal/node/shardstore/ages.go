package shardstore

import (
	"fmt"
	"math"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A transfer preserves the stamps, or a rebuilt replica would list every block as changed. The shard log has
// one stamp for a whole page, so a restart before the next fold raises the others to that.

// getAge returns the element of wire.ChangePage.Ages for a block that the window has loaded.
func (w *window) getAge(block windowBlock) uint32 {
	if block.isLost || block.stamp == 0 || block.stamp > w.begun {
		return 0
	}
	return uint32(min(w.begun-block.stamp, math.MaxUint32))
}

// adoptAges takes the ages of the deltas of received, which has each slot of r. r may be nil, and is not published yet.
func (r *run) adoptAges(received *run, ages []uint32) error {
	if r == nil || len(ages) == 0 {
		return nil
	}
	if len(ages) != len(received.index) {
		return fmt.Errorf("%w: page has %d ages, expected one for each of its %d deltas", wire.StatusInvalid, len(ages), len(received.index))
	}
	for index, element := range r.index {
		age := ages[len(ages)-len(received.findElements(element.slot))]
		if uint64(age) >= r.stamp {
			return fmt.Errorf("%w: page has the age %d, expected less than its version %d", wire.StatusInvalid, age, r.stamp)
		}
		r.index[index].age = age
	}
	return nil
}
