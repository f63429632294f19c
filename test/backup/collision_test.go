package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta/deltatest"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// These tests change a row without a change of its block's checksum. The row is the only one of its page, and so ends there.
const (
	recordSize        = 3000
	recordFieldOffset = deltatest.FieldOffset - (placement.BlockSize - recordSize)
	createAccount     = "CREATE TABLE account(record BLOB)"
	// selectAccount reads enough blocks for a reader to ask which of them have changed.
	selectAccount = "SELECT hex(record) FROM account WHERE (SELECT sum(length(hex(value))) FROM item) > 0"
)

func generateRecord(value uint16) []byte {
	record := bytes.Repeat([]byte{'.'}, recordSize)
	deltatest.SetCollidingFields(record[recordFieldOffset:], value)
	return record
}

func formatRecord(value uint16) string { return fmt.Sprintf("%X", generateRecord(value)) }

func insertRecord(value uint16) string {
	return fmt.Sprintf("INSERT INTO account VALUES (x'%s')", formatRecord(value))
}

func TestReaderAndBackupSeeAChangeThatKeepsTheChecksum(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable, insertRows(100), createAccount, insertRecord(1))
	s.runBackup("create")
	reader := s.StartClient(harness.Driver, "orders?mode=ro")
	reader.ExpectOutput(selectAccount, formatRecord(1))
	s.executeAndClose("orders", fmt.Sprintf("UPDATE account SET record = x'%s'", formatRecord(2)))
	s.executeAndClose("orders", "CREATE TABLE later(value)")
	reader.ExpectOutput(selectAccount, formatRecord(2))
	s.expectStatuses(s.runBackup("create"), "orders increment")
	require.Equal(t, s.hashDatabase("orders"), hashFile(t, s.restoreFile()))
}

// The second replica gets another row, as a rebuild by release 0.3.0 could give it. The first copies one of the other two.
func TestReplicasWithEqualChecksumsAreComparedAndRepaired(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	proxies, configPath := s.StartMessageProxies()
	proxies[0].RefuseRequests(func(request wire.Message) error {
		if _, isWrite := request.(*wire.WriteShard); isWrite {
			return wire.StatusShardBehind
		}
		return nil
	})
	proxies[1].RewriteRequests(func(request wire.Message) {
		if write, isWrite := request.(*wire.WriteShard); isWrite {
			if offset := bytes.Index(write.Part.Deltas, generateRecord(1)[recordFieldOffset:][:deltatest.FieldSize]); offset >= 0 {
				deltatest.SetCollidingFields(write.Part.Deltas[offset:], 2)
			}
		}
	})
	writer := s.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: "orders", ConfigPath: configPath})
	writer.MustExecute(createTable, insertRows(2000), createAccount, insertRecord(1))
	writer.MustClose()
	s.executeAndClose("other", createTable, insertRows(10))

	compareReplicas := func(arguments ...string) ([]byte, error) {
		return s.RunPicket(append([]string{"db", "compare", "--config", s.AdminConfigPath}, arguments...)...)
	}
	output, err := compareReplicas("--json")
	require.Error(t, err)
	var divergences []catalog.Divergence
	require.NoError(t, json.Unmarshal(output, &divergences))
	require.Len(t, divergences, 1)
	require.Equal(t, "orders", divergences[0].Name)
	require.Len(t, divergences[0].Blocks, 1)
	require.Contains(t, [][][]placement.NodeID{{{1, 2}, {3}}, {{1, 3}, {2}}}, divergences[0].Blocks[0].NodesByContent)
	_, err = compareReplicas("other")
	require.NoError(t, err)
	_, err = compareReplicas("absent")
	require.Error(t, err)

	exportReplica := func(replica string) ([]byte, error) {
		path := filepath.Join(t.TempDir(), "orders.db")
		if _, err := s.RunPicket("db", "export", "orders", path, "--replica", replica); err != nil {
			return nil, err
		}
		return os.ReadFile(path)
	}
	for _, nodes := range divergences[0].Blocks[0].NodesByContent {
		for _, node := range nodes {
			content, err := exportReplica("0=" + node.GetName())
			require.NoError(t, err)
			require.Equal(t, slices.Contains(nodes, 3), bytes.Contains(content, generateRecord(1)[recordFieldOffset:][:deltatest.FieldSize]), node.GetName())
		}
	}
	for _, replica := range []string{"", "0", "0=node-9", "200=node-0", "0=node-0,0=node-1"} {
		_, err = exportReplica(replica)
		require.Error(t, err, replica)
	}
	_, err = s.RunPicket("db", "export", "orders", filepath.Join(t.TempDir(), "orders.db"), "--replica", "0=node-0", "--replica", "0=node-1")
	require.ErrorContains(t, err, "once for each shard")
	// An unset variable of a script must not select the live database, or another operation.
	_, err = compareReplicas("orders", "--shard", "0", "--keep", "node-0", "--snapshot", "")
	assert.ErrorContains(t, err, "invalid snapshot label")
	_, err = compareReplicas("orders", "--shard", "0", "--keep", "")
	assert.ErrorContains(t, err, `node is ""`)
	_, err = s.RunPicket("db", "export", "orders", filepath.Join(t.TempDir(), "orders.db"), "--commit", "")
	assert.ErrorContains(t, err, "has no conflicting commits")

	output, err = compareReplicas("orders", "--shard", "0", "--keep", "node-2")
	require.NoError(t, err)
	require.Contains(t, string(output), "Replaced 1 blocks")
	_, err = compareReplicas()
	require.NoError(t, err)
	s.GetNode(2).Kill()
	s.StartClient(harness.Driver, "orders").ExpectOutput(selectAccount, formatRecord(1))
}
