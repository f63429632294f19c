package harness

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// KillImport kills an import at its first request for which shouldHold returns true. No node receives that.
// nodesWithoutRecords receive no record of the log either.
func (c *Cluster) KillImport(path, name string, shouldHold func(wire.Message) bool, nodesWithoutRecords ...placement.NodeID) {
	c.t.Helper()
	proxies, configPath := c.StartMessageProxies()
	for index, proxy := range proxies {
		proxy.Hold(func(request wire.Message) bool {
			_, isAppend := request.(*wire.Append)
			return shouldHold(request) || isAppend && slices.Contains(nodesWithoutRecords, placement.NodeID(index+1))
		})
	}
	command := c.NewCommand(BuildPicket(c.t), "db", "import", path, name, "--overwrite", "--config", configPath)
	require.NoError(c.t, command.Start())
	proxies[0].WaitUntilHeld(c.t, shouldHold)
	require.NoError(c.t, command.Process.Kill())
	require.ErrorContains(c.t, command.Wait(), "killed")
}

// IsCheckpointOfContent selects the checkpoint that follows the commit of an import into a new database.
func IsCheckpointOfContent(request wire.Message) bool {
	checkpointRequest, isCheckpoint := request.(*wire.SetCheckpoint)
	return isCheckpoint && checkpointRequest.Checkpoint.Size > 0
}

// ListShardFiles returns the paths of the shard files of the database called name, on all nodes.
func (c *Cluster) ListShardFiles(name string) []string {
	hash := sha256.Sum256([]byte(name))
	paths, _ := filepath.Glob(fmt.Sprintf("%s/node-*/shards/files/%x-*", c.Directory, hash[:16])) // The pattern is well-formed.
	return paths
}
