package shardstore

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ListChecksums reads blocks at a pin, and returns their digests.
// It wraps wire.StatusPinLost if there is no such pin within the request's versions.
func (s *Store) ListChecksums(request *wire.ListChecksums) (*wire.ChecksumList, error) {
	layout := s.options.Layout
	if !request.HasValidRange(layout) {
		return nil, fmt.Errorf("%w: list of %d digests among %d blocks from block %d, expected ascending blocks among 1 to %d within a stripe of %d",
			wire.StatusInvalid, len(request.Blocks), request.BlockCount, request.FirstBlock, wire.MaxListedChecksumCount, layout.StripeBlockCount)
	}
	shard, err := s.getReadableShard(Key{request.Name, layout.GetShard(request.FirstBlock)})
	if err != nil {
		return nil, err
	}
	version, err := s.findPinnedVersion(shard.key, request.PinID, request.MinVersion, request.MaxVersion)
	if err != nil {
		return nil, err
	}
	slots, digests := make([]slot, len(request.Blocks)), make([]wire.BlockDigest, len(request.Blocks))
	for index, block := range request.Blocks {
		slots[index] = shard.countSlots(block)
	}
	// The current blocks are read first: one that has changed by then is already saved.
	if err := s.readDigests(shard, slots, digests); err != nil {
		return nil, err
	}
	var content [blockSize]byte
	for index, block := range request.Blocks {
		checksum, isSaved, err := s.readSavedBlock(version, slots[index], block, content[:])
		switch {
		case err != nil:
			return nil, err
		case slots[index] >= version.slotCount || isSaved && checksum == 0:
			digests[index] = wire.BlockDigest{}
		case isSaved:
			digests[index] = wire.ComputeBlockDigest(content[:])
		}
	}
	return &wire.ChecksumList{Digests: digests}, s.checkStillPinned(version)
}

// readDigests sets those of the intact blocks among the ascending slots. It delays the shard's writer for one window at a time.
func (s *Store) readDigests(shard *shard, slots []slot, digests []wire.BlockDigest) error {
	for count := 0; len(slots) > 0; slots, digests = slots[count:], digests[count:] {
		count, _ = slices.BinarySearch(slots, getWindowSpan(slots[0], maxBlockCount).end)
		err := s.readSnapshot(shard, span{slots[0], slots[count-1] + 1}, readOnce, func(w *window, blocks span) error {
			storedCount, _ := slices.BinarySearch(slots[:count], blocks.end)
			if storedCount == 0 {
				return nil
			}
			w.loadSlots(slots[:storedCount])
			for index, listed := range slots[:storedCount] {
				digests[index] = w.computeDigest(int(listed - w.first))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
