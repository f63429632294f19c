package node

import (
	"errors"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// runMutator calls mutator under the group's mutex, waiting for log space if necessary.
func (n *Node) runMutator(index placement.GroupIndex, payloadSize int, mutator func(*group) (wal.Sequence, error)) error {
	g := &n.groups[index]
	_, err := n.retryMutator(payloadSize, func() (wal.Sequence, error) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return mutator(g)
	})
	return err
}

func (n *Node) setCatchUpGeneration(index placement.GroupIndex, generation uint64) (wal.Sequence, error) {
	return n.retryMutator(0, func() (wal.Sequence, error) { return n.locks.SetCatchUpGeneration(index, generation) })
}

func (n *Node) retryMutator(payloadSize int, mutator func() (wal.Sequence, error)) (wal.Sequence, error) {
	for {
		sequence, err := mutator()
		if !errors.Is(err, wire.StatusOverloaded) {
			return sequence, err
		}
		if err := n.locks.WaitForSpace(payloadSize); err != nil {
			return 0, err
		}
	}
}
