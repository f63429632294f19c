package shardtest

import (
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// forkLSN is the first version of a fork.
const forkLSN = 2

// Fork returns the history of a clone called name that starts with the latest version. parts create
// it on a store that has version base pinned by PinVersion.
func (h *History) Fork(name string, base uint64) (clone *History, parts []*wire.ShardPart) {
	key := shardstore.Key{Name: placement.GetShardName(name, placement.GetFamilyName(h.Key.Name)), Shard: h.Key.Shard}
	clone = NewHistory(key, h.layout, h.random.Uint64())
	clone.commits = append(make([]commit, forkLSN), commit{blocks: h.commits[h.GetLSN()].blocks})
	parts = h.CreateBatch(base, 200)
	parts = slices.Insert(parts, 0, &wire.ShardPart{StreamID: parts[0].StreamID, BlockCount: parts[0].BlockCount})
	for index, part := range parts {
		part.Base, part.Target, part.Index = 0, forkLSN, uint32(index)
		part.Source = wire.ForkSource{Name: h.Key.Name, PinID: base, MinVersion: base, MaxVersion: h.GetLSN()}
	}
	return clone, parts
}

// PinVersion pins the store's version, and returns it. That is also the ID of the pin.
func (h *History) PinVersion(store shardstore.Interface) (uint64, error) {
	state, _ := store.GetState(h.Key)
	_, err := store.CreatePin(h.Key, state.AppliedLSN, "reader", time.Hour)
	return state.AppliedLSN, err
}

// CopyReplica takes the shard in destination to its version in source, as repair does. It returns the size of the transferred deltas.
func (h *History) CopyReplica(source, destination shardstore.Interface) (size int, err error) {
	receiver := destination.StartTransfer(h.Key)
	if receiver.CanAdoptRelative() {
		err = receiver.AdoptRelative(source.ListRelatives(h.Key))
	}
	for err == nil && !receiver.IsComplete() {
		var page *wire.ChangePage
		if page, err = source.ReadChanges(receiver.GetRequest()); err == nil {
			size, err = size+len(page.Deltas), receiver.ApplyPage(page)
		}
	}
	return size, err
}
