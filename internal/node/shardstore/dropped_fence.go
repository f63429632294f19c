package shardstore

import (
	"maps"
	"sync"
	"time"
)

// droppedFences keeps the epochs of dropped replicas while a delayed part of an earlier owner can have a valid deadline.
// It is not stored, because a deadline is valid for one process only.
type droppedFences struct {
	mutex  sync.Mutex
	fences map[Key]droppedFence
}

type droppedFence struct {
	epoch  uint64
	expiry time.Time
}

// addFence also removes the expired fences.
func (d *droppedFences) addFence(key Key, fence droppedFence) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(d.fences, func(_ Key, other droppedFence) bool { return !now.Before(other.expiry) })
	if d.fences == nil {
		d.fences = make(map[Key]droppedFence)
	}
	if now.Before(fence.expiry) {
		d.fences[key] = fence
	}
}

// getEpoch returns 0 if key has no fence, or an expired one.
func (d *droppedFences) getEpoch(key Key) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if fence := d.fences[key]; time.Now().Before(fence.expiry) {
		return fence.epoch
	}
	return 0
}
