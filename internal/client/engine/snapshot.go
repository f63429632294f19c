package engine

import (
	"io"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A transaction in WAL mode reads the snapshot that its connection claims. These invariants make that correct:
//
//  1. The volume has the content of the head, except during a commit, from an unknown outcome to its settlement, and for pending commits.
//  2. Before a commit changes a block of the volume, it raises the number of the block's class and saves the block's version.
//     The only connection in WAL mode saves none, and no other one can open the WAL from the sending of its record to the end of its commit.
//  3. A commit becomes the head only when it is durable, or else is pending; see group_pipeline.go.
//  4. A version is dropped only if no snapshot needs it that is claimed, or can still be claimed.

func (f *file) hasSnapshot() bool { return f.claims.CommitNumber.Load() != 0 }

// getHeadLocked requires the mutex of d.connections, as do the other such methods in this file.
func (d *Database) getHeadLocked() engineabi.Snapshot {
	return d.state.Heads[d.state.CommitNumber.Load()%engineabi.HeadCount]
}

// publishHeadLocked returns head with its commit number.
func (d *Database) publishHeadLocked(head engineabi.Snapshot) engineabi.Snapshot {
	head.CommitNumber = d.state.CommitNumber.Load() + 1
	d.state.Heads[head.CommitNumber%engineabi.HeadCount] = head
	if d.state.CommitNumber.Store(head.CommitNumber); len(d.groups) == 0 {
		d.state.DurableNumber.Store(head.CommitNumber)
	}
	return head
}

// publishVolume follows a change of the volume other than by a commit in WAL mode. No snapshot may be in use.
func (d *Database) publishVolume() {
	d.connections.mutex.Lock()
	defer d.connections.mutex.Unlock()
	head := d.getHeadLocked()
	head.Size = d.volume.GetSize()
	d.publishHeadLocked(head)
}

// publishEmptyWALLocked resets the backfill count after the frame count, so that the glue never combines the new one with the old head.
func (d *Database) publishEmptyWALLocked() engineabi.Snapshot {
	defer d.state.BackfillCount.Store(0)
	return d.publishHeadLocked(engineabi.Snapshot{Size: d.volume.GetSize()})
}

func (d *Database) dropUnusedVersionsLocked() {
	numbers := append(make([]uint64, 0, 16), d.state.DurableNumber.Load())
	for _, group := range d.groups {
		numbers = append(numbers, group.lastNumber)
	}
	for f := range d.connections.listFilesLocked {
		if number := f.claims.CommitNumber.Load(); number != 0 {
			numbers = append(numbers, number)
		}
	}
	d.versions.DropUnusedVersions(numbers)
}

// prepareChange precedes the commit that will change the bytes from start to end of the volume, and establishes invariant 2.
// Beyond the volume's size there is nothing to save: the commit that truncated those blocks has saved them.
func (d *Database) prepareChange(commitNumber uint64, start, end int64, savesVersions bool, scratch []byte) error {
	for blockIndex := start / placement.BlockSize; blockIndex*placement.BlockSize < end; blockIndex++ {
		d.state.ClassCommitNumbers[blockIndex%engineabi.BlockClassCount].Store(commitNumber)
		if !savesVersions || blockIndex*placement.BlockSize >= d.getLatestSize() {
			continue
		}
		if err := d.readLatest(scratch, blockIndex*placement.BlockSize); err != nil && !isShortRead(err) {
			return err
		}
		if err := d.versions.SaveBlock(commitNumber, uint32(blockIndex), scratch); err != nil {
			return err
		}
	}
	return nil
}

// readSnapshot is readPadded for the snapshot of f. It reads the volume first, because a concurrent commit saves a version before it changes the volume.
func (f *file) readSnapshot(data []byte, offset int64) error {
	snapshot := &f.state.Snapshot
	size := min(int64(len(data)), max(snapshot.Size-offset, 0))
	volumeError := f.database.readLatest(data[:size], offset)
	switch isReplaced, err := f.database.versions.RevertBytes(snapshot.CommitNumber, data[:size], offset); {
	case err != nil:
		return err
	case !isReplaced && volumeError != nil && !isShortRead(volumeError):
		return volumeError
	case size < int64(len(data)):
		clear(data[size:])
		return io.EOF
	default:
		return nil
	}
}
