package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// Conflicting commits share an LSN, and the version of a shard is only an LSN. So a reader of one commit would accept the blocks of another.
//
// Invariant: a conflicting commit is read or kept only if no replica and no hint has the batch of another. An owner
// writes a batch only after the commit's quorum, so such a batch also proves that this commit has failed.

// ErrFailedCommit reports a conflicting commit that the shards contradict.
var ErrFailedCommit = errors.New("that commit has failed: the shards already hold a part of another one")

// conflictingCommit is the state of a database with one of the records of a dispute. It is zero if that deletes the database.
type conflictingCommit struct {
	shardName  string
	blockCount uint64
	// checksums has those of the blocks that the record writes, by index.
	checksums map[uint64]uint64
	// isInLog has the blocks that the record or one of its predecessors above the checkpoint writes.
	isInLog map[blockChecksum]bool
}

type blockChecksum struct{ index, checksum uint64 }

// checkCommitFitsShards wraps ErrFailedCommit unless the shards allow the record of dispute with checksum. It changes the client's kept record.
func (c *Catalog) checkCommitFitsShards(ctx context.Context, name string, dispute *commitlog.DisputeError, checksum uint64) error {
	selected, err := c.readConflictingCommit(ctx, name, checksum)
	if err != nil || selected.blockCount == 0 {
		return err
	}
	batches, err := c.client.ReadShardChanges(ctx, selected.shardName, dispute.LSN)
	if err != nil || len(batches) == 0 {
		return err
	}
	clusterMap, err := c.client.FetchMap(ctx)
	if err != nil {
		return err
	}
	if selected.isMissingFrom(batches, clusterMap.Layout) {
		return ErrFailedCommit
	}
	for _, rivalChecksum := range dispute.Checksums {
		if rivalChecksum == checksum {
			continue
		}
		rival, err := c.readConflictingCommit(ctx, name, rivalChecksum)
		if err != nil && selected.explainsAllBlocks(batches) {
			continue // No content of the rival could refuse this commit.
		} else if err != nil {
			return err
		}
		if !rival.isMissingFrom(batches, clusterMap.Layout) && selected.lacksBlockOf(rival, batches) {
			return ErrFailedCommit
		}
	}
	return nil
}

func (c *Catalog) readConflictingCommit(ctx context.Context, name string, checksum uint64) (commit conflictingCommit, err error) {
	c.client.KeepDisputedRecord(checksum)
	var log *quorum.Recovery
	reader, err := c.client.OpenReader(ctx, name)
	if err == nil {
		defer reader.ReleasePins()
		log, err = reader.BeginRead(ctx)
	}
	if errors.Is(err, quorum.ErrNotFound) {
		return commit, nil
	} else if err != nil {
		return commit, err
	}
	defer reader.EndRead()
	commit = conflictingCommit{
		shardName: placement.GetShardName(name, log.GetOrigin()), blockCount: placement.CountBlocks(log.GetLast().Size), isInLog: map[blockChecksum]bool{},
	}
	for _, record := range log.Records {
		checksums, err := volume.ReadRecordChecksums(ctx, reader, &record)
		if err != nil {
			return commit, fmt.Errorf("read the log with commit %016x: %w", checksum, err)
		}
		for index, written := range checksums {
			commit.isInLog[blockChecksum{index, written}] = true
		}
		if record.Checksum == checksum {
			commit.checksums = checksums
		}
	}
	return commit, nil
}

// isMissingFrom reports whether a complete batch has another size than the commit, or lacks one of its blocks.
func (c conflictingCommit) isMissingFrom(batches []quorum.ShardChanges, layout placement.Layout) bool {
	return slices.ContainsFunc(batches, func(batch quorum.ShardChanges) bool {
		for index, checksum := range c.checksums {
			if batch.IsComplete && layout.GetShard(index) == batch.Shard && batch.Checksums[index] != checksum {
				return true
			}
		}
		return batch.IsComplete && batch.BlockCount != c.blockCount
	})
}

// lacksBlockOf reports whether a batch has a block that rival writes, and that the commit's log does not explain.
func (c conflictingCommit) lacksBlockOf(rival conflictingCommit, batches []quorum.ShardChanges) bool {
	return slices.ContainsFunc(batches, func(batch quorum.ShardChanges) bool {
		for index, checksum := range rival.checksums {
			if batch.Checksums[index] == checksum && !c.isInLog[blockChecksum{index, checksum}] {
				return true
			}
		}
		return false
	})
}

// explainsAllBlocks reports whether the commit's log writes every block that the successful commit may have written to batches.
// A copied replica lists further blocks. Those are unchanged if a complete batch of their shard omits them.
func (c conflictingCommit) explainsAllBlocks(batches []quorum.ShardChanges) bool {
	for _, batch := range batches {
		for index, checksum := range batch.Checksums {
			omitsBlock := func(other quorum.ShardChanges) bool {
				_, isListed := other.Checksums[index]
				return other.Shard == batch.Shard && other.IsComplete && !isListed
			}
			if !c.isInLog[blockChecksum{index, checksum}] && !slices.ContainsFunc(batches, omitsBlock) {
				return false
			}
		}
	}
	return true
}
