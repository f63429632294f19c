package node

import (
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// leaseWatches holds the unanswered wire.WatchLeases of each client process. The zero value is ready for use.
type leaseWatches struct {
	mutex sync.Mutex
	// results has a channel with space for the one status of each watch.
	results map[uint64]chan error
}

// addWatch ends an earlier watch with watchID.
func (w *leaseWatches) addWatch(watchID uint64) chan error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.endWatchLocked(watchID, wire.StatusNotFound); w.results == nil {
		w.results = map[uint64]chan error{}
	}
	w.results[watchID] = make(chan error, 1)
	return w.results[watchID]
}

func (w *leaseWatches) removeWatch(watchID uint64, result chan error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.results[watchID] == result {
		w.endWatchLocked(watchID, wire.StatusNotFound)
	}
}

func (w *leaseWatches) notifyWatch(watchID uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.endWatchLocked(watchID, nil)
}

func (w *leaseWatches) endWatchLocked(watchID uint64, status error) {
	if result := w.results[watchID]; result != nil {
		result <- status
		delete(w.results, watchID)
	}
}

// watchLeases adds the watch before the connection's next request, so each later event reaches either the watch or that renewal.
func (n *Node) watchLeases(c *call, request *wire.WatchLeases) {
	result := n.watches.addWatch(request.WatchID)
	c.replyInBackground(func() (wire.Message, error) {
		defer func() { c.startUptime = time.Since(n.startTime) }() // The wait is no latency of the node.
		select {
		case err := <-result:
			return nil, err
		case <-time.After(wire.WatchTimeout):
		case <-n.ctx.Done():
		}
		n.watches.removeWatch(request.WatchID, result)
		return nil, <-result
	})
}
