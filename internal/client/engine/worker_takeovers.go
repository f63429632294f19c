package engine

import (
	"crypto/sha256"
	"fmt"
)

// computeLossID returns a text that is the same for every agent.
func (w *Worker) computeLossID(name string) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q", w.keyring.id, name)))
}

// recordTakeover makes the agent remember a loss of the database for as long as any worker runs that has asked for it.
func (w *Worker) recordTakeover(name string) {
	r, key := &processRegistry, databaseKey{w.manager, name}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if w.takeoverKeys[key] {
		return
	}
	w.takeoverKeys[key] = true
	switch r.takeoverCounts[key]++; {
	case r.takeoverCounts[key] > 1:
	case w.peer.HasEarlierLoss(w.computeLossID(name)):
		r.lostDatabases.Store(key, nil)
	default:
		r.lostDatabases.Delete(key) // Any loss has followed the end of the last such worker.
	}
}

// ListLosses returns an ID for each database that the worker has opened with takeover=1, and that the agent has lost.
func (w *Worker) ListLosses() (ids []string) {
	r := &processRegistry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key := range w.takeoverKeys {
		if pending, isLost := r.lostDatabases.Load(key); isLost && pending == nil {
			ids = append(ids, w.computeLossID(key.name))
		}
	}
	return ids
}

func (w *Worker) forgetTakeovers() {
	r := &processRegistry
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key := range w.takeoverKeys {
		if r.takeoverCounts[key]--; r.takeoverCounts[key] == 0 {
			delete(r.takeoverCounts, key)
			r.lostDatabases.Delete(key)
		}
	}
}
