package node

import (
	"fmt"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// shardWrites counts the running writes to shards and hints, by the map version at their start. A write
// can wait for memory long after its checks, and a recovery must not survey the disk before it has ended.
type shardWrites struct {
	mutex  sync.Mutex
	counts map[uint64]int
}

// beginShardWrite must precede the checks of the write.
func (n *Node) beginShardWrite() (endWrite func()) {
	w := &n.shardWrites
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.counts == nil {
		w.counts = map[uint64]int{}
	}
	version := n.clusterMap.Load().Version
	w.counts[version]++
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.counts[version]--; w.counts[version] == 0 {
			delete(w.counts, version)
		}
	}
}

func (w *shardWrites) hasWriteBefore(mapVersion uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for version := range w.counts {
		if version < mapVersion {
			return true
		}
	}
	return false
}

// beginShardCopy implements repair.Options.BeginCopy. A queued repair has the row of its source from an earlier map.
func (n *Node) beginShardCopy(source placement.NodeID) (endCopy func(), err error) {
	endCopy = n.beginShardWrite()
	if n.clusterMap.Load().GetNode(source).IsDeregistered() {
		endCopy()
		return nil, fmt.Errorf("%w: a recovery has ended the registration of %s", wire.StatusNotReady, source.GetName())
	}
	return endCopy, nil
}
