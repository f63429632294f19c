// Package quota divides a resource between holders that are not known in advance.
package quota

import "sync"

// maxHeldToFreeRatio gives a single holder four fifths of the capacity.
const maxHeldToFreeRatio = 4

// Pool counts the units of a resource by holder. A holder gets more only while it has less than maxHeldToFreeRatio
// times the free amount, so the largest holders are refused first. It is safe for concurrent use.
type Pool[Holder comparable] struct {
	mutex       sync.Mutex
	freeAmount  int
	heldAmounts map[Holder]int
}

// NewPool returns a pool with capacity free units.
func NewPool[Holder comparable](capacity int) *Pool[Holder] {
	return &Pool[Holder]{freeAmount: capacity, heldAmounts: map[Holder]int{}}
}

// TryAcquire gives amount units to holder, or reports false. heldAmount is what holder had before the call.
func (p *Pool[Holder]) TryAcquire(holder Holder, amount int) (heldAmount int, isAcquired bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	heldAmount = p.heldAmounts[holder]
	if amount > p.freeAmount || heldAmount >= maxHeldToFreeRatio*p.freeAmount {
		return heldAmount, false
	}
	p.freeAmount -= amount
	p.heldAmounts[holder] += amount
	return heldAmount, true
}

// Release returns amount units that holder has acquired.
func (p *Pool[Holder]) Release(holder Holder, amount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freeAmount += amount
	if p.heldAmounts[holder] -= amount; p.heldAmounts[holder] == 0 {
		delete(p.heldAmounts, holder)
	}
}
