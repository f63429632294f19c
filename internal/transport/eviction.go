package transport

import (
	"container/list"
	"sync"
)

// evictionSet bounds the total cost of a set of connections without making a new one wait. Above
// maxCost it evicts the oldest entry of the key with the highest cost, so a flood displaces only itself.
type evictionSet[Key, Connection comparable] struct {
	maxCost int

	mutex     sync.Mutex
	totalCost int
	queues    map[Key]*evictionQueue
	entries   map[Connection]evictionEntry[Key]
}

type evictionQueue struct {
	cost        int
	connections list.List
}

type evictionEntry[Key any] struct {
	key     Key
	cost    int
	element *list.Element
}

func newEvictionSet[Key, Connection comparable](maxCost int) *evictionSet[Key, Connection] {
	return &evictionSet[Key, Connection]{maxCost: maxCost, queues: map[Key]*evictionQueue{}, entries: map[Connection]evictionEntry[Key]{}}
}

// putConnection adds connection, or replaces its key and cost. The caller must close the evicted connections.
func (s *evictionSet[Key, Connection]) putConnection(connection Connection, key Key, cost int) (evicted []Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(connection)
	for s.totalCost > 0 && s.totalCost+cost > s.maxCost {
		var costliest *evictionQueue
		for _, queue := range s.queues {
			if costliest == nil || queue.cost > costliest.cost {
				costliest = queue
			}
		}
		oldest := costliest.connections.Front().Value.(Connection)
		s.removeLocked(oldest)
		evicted = append(evicted, oldest)
	}
	queue := s.queues[key]
	if queue == nil {
		queue = &evictionQueue{}
		s.queues[key] = queue
	}
	queue.cost += cost
	s.totalCost += cost
	s.entries[connection] = evictionEntry[Key]{key, cost, queue.connections.PushBack(connection)}
	return evicted
}

// removeConnection does nothing if connection is not in the set.
func (s *evictionSet[Key, Connection]) removeConnection(connection Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(connection)
}

func (s *evictionSet[Key, Connection]) removeLocked(connection Connection) {
	entry, isPresent := s.entries[connection]
	if !isPresent {
		return
	}
	delete(s.entries, connection)
	queue := s.queues[entry.key]
	queue.connections.Remove(entry.element)
	queue.cost -= entry.cost
	s.totalCost -= entry.cost
	if queue.connections.Len() == 0 {
		delete(s.queues, entry.key)
	}
}
