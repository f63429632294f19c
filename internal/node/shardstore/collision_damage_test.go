package shardstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// The disk loses the write of one block, and keeps every other byte of the file.
func TestKnownBugLostWriteWithEqualChecksumIsRead(t *testing.T) {
	r, history := createReplica(t, 48)
	r.writeCollision(history, 1, collidingBlock)
	require.NoError(t, r.FoldAll())
	path, offset, _ := r.GetBlockLocation(testKey, collidingBlock)
	previousFile, err := r.fileSystem.Clone().OpenFile(path, 0)
	require.NoError(t, err)
	previousContent := make([]byte, placement.BlockSize)
	_, err = previousFile.ReadAt(previousContent, offset)
	require.NoError(t, err)

	r.writeCollision(history, 2, collidingBlock)
	require.NoError(t, r.FoldAll())
	require.NoError(t, history.VerifyCurrent(r.Store))
	fileSystem := r.fileSystem.Clone()
	path, offset, _ = r.GetBlockLocation(testKey, collidingBlock)
	file, err := fileSystem.OpenFile(path, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(previousContent, offset)
	require.NoError(t, err)
	r.restartOn(fileSystem)
	_, err = history.VerifyReplica(r.Store)
	knownbug.ExpectFailure(t, "a block's checksum hides the loss of a change that was chosen to keep it", err)
}
