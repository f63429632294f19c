package cluster_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// storeConflictingCommits stores a commit of statement on the first three nodes. The others get an empty one, as from a clone of the owner.
func storeConflictingCommits(t *testing.T, cluster *harness.Cluster, database, statement string) {
	proxies, configPath := cluster.StartMessageProxies()
	owner := cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: database, ConfigPath: configPath})
	owner.MustExecute("CREATE TABLE item(id)")
	const createLSN = 2
	var records sync.Map
	for index, proxy := range proxies {
		proxy.RefuseRequests(func(request wire.Message) error {
			appended, isAppend := request.(*wire.Append)
			if !isAppend || len(appended.Records[0].Record.Payload) == 0 || appended.Records[0].Record.LSN <= createLSN {
				return nil
			}
			guarded := appended.Records[0]
			guarded.Name, guarded.Record.Payload = database, slices.Clone(guarded.Record.Payload)
			records.Store(index, guarded)
			return wire.StatusNotReady
		})
	}
	commit := startCall(func() error { _, err := owner.Execute(statement); return err })
	requests := make([]wire.GuardedRecord, len(proxies))
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		for index := range requests {
			guarded, isFound := records.Load(index)
			if !isFound || guarded.(wire.GuardedRecord).Deadline.BootID == 0 {
				return fmt.Errorf("the owner has sent no record with a deadline to node %d", index)
			}
			requests[index] = guarded.(wire.GuardedRecord)
		}
		return nil
	})
	owner.Kill()
	require.Error(t, <-commit)
	network, clusterMap := cluster.ConnectNetwork(cluster.ClientConfigPath), cluster.GetNode(0).FetchMap()
	for index, request := range requests {
		if index >= placement.ReplicaCount {
			request.Record.Payload = nil
			request.Record.Checksum = request.Record.ComputeChecksum()
		}
		endpoint := transport.GetNodeEndpoint(clusterMap.GetNode(cluster.GetNode(index).LoadNodeConfig().ID))
		_, err := transport.Call(t.Context(), network, endpoint, transport.ClassCommit, &wire.Append{Records: []wire.GuardedRecord{request}})
		require.NoError(t, err)
	}
}

func TestOperatorResolvesConflictingCommits(t *testing.T) {
	t.Parallel()
	const database, countItems = "orders", "SELECT count(*) FROM item"
	cluster := harness.StartCluster(t)
	storeConflictingCommits(t, cluster, database, "INSERT INTO item VALUES (1)")
	cluster.GetNode(2).Kill()
	cluster.GetNode(2).Wipe()
	cluster.Start()

	_, err := cluster.StartClient(harness.Driver, database).Execute(countItems)
	require.Equal(t, sqlclient.CodeIOError, sqlclient.GetCode(err))
	require.ErrorContains(t, err, "conflicting commits")
	output, err := cluster.RunPicket("db", "check", "--json")
	require.Error(t, err)
	var damages []catalog.Damage
	require.NoError(t, json.Unmarshal(output, &damages))
	require.Len(t, damages, 1)
	commitIDs := map[string]string{}
	for _, commitID := range damages[0].ConflictingCommits {
		path := filepath.Join(t.TempDir(), "export.db")
		cluster.MustRunPicket("db", "export", database, path, "--commit", commitID)
		commitIDs[harness.MustRunCommand(t, harness.NewCommand(t, harness.RequireTool(t, "sqlite3"), path, countItems))] = commitID
	}
	require.Len(t, commitIDs, 2)

	_, err = cluster.RunPicket("db", "resolve", database, "unknown")
	require.ErrorContains(t, err, "expected one of")
	cluster.MustRunPicket("db", "resolve", database, commitIDs["1"])
	_, err = cluster.RunPicket("db", "resolve", database, commitIDs["0"])
	require.ErrorContains(t, err, "no conflicting commits")
	cluster.StartClient(harness.Driver, database).ExpectOutput(countItems, "1")
	cluster.MustRunPicket("db", "check")
}
