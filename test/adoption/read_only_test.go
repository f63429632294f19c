package adoption

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// listEmptyMessages returns a message of each registered type.
func listEmptyMessages() (messages []wire.Message) {
	for messageType := range math.MaxUint8 + 1 {
		var request wire.Request
		_ = codec.DecodeValue(binary.AppendUvarint(nil, uint64(messageType)), &request) // The input ends after the type.
		if request.Body != nil {
			messages = append(messages, request.Body)
		}
	}
	return messages
}

func TestReadOnlyCertificate(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	expectPicketError(t, cluster, "read-only", "cluster", "add-client", "--dir", cluster.Directory, "reports", "--read-only", "--admin")
	cluster.MustRunPicket("cluster", "add-client", "--dir", cluster.Directory, "reports", "--read-only", "--prefix", "shop/")
	cluster.MustRunPicket("cluster", "renew", "--dir", cluster.Directory, "reports")
	const name = "shop/orders"
	configPath := filepath.Join(cluster.Directory, "reports.json")
	owner := cluster.StartClient(harness.Driver, name)
	owner.MustExecute(createTable, insertRows(1, 10))
	cluster.MustRunPicket("snapshot", "create", name, "first")
	lock := describeDatabase(t, cluster, name).Lock
	network, clusterMap := cluster.ConnectNetwork(configPath), cluster.GetNode(0).FetchMap()
	route := wire.Route{Name: name, Generation: clusterMap.Groups[clusterMap.Layout.GetLockGroup(name)].Generation, Joined: placement.InitialVersion}

	t.Run("SQLite reads, and a writable open does not wait for the owner", func(t *testing.T) {
		for _, clientInterface := range []harness.Interface{harness.Driver, harness.Extension} {
			startClient := func(database string) *harness.Client {
				return cluster.StartClientWithOptions(harness.ClientOptions{Interface: clientInterface, Database: database, ConfigPath: configPath})
			}
			startClient(name+"?mode=ro").ExpectOutput(selectRows, formatRows(10))
			startClient(name+"?snapshot=first").ExpectOutput(selectRows, formatRows(10))
			_, err := startClient(name + "?lock_timeout=1h").Execute(selectRows)
			expectError(t, err, "the certificate is read-only")
			_, err = startClient("ledger?mode=ro").Execute(selectRows)
			expectError(t, err, "only names that start with")
		}
	})

	t.Run("commands", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "export")
		listArguments := func(command string) []string {
			return append(strings.Fields(strings.NewReplacer("NAME", name, "FILE", path).Replace(command)), "--config", configPath)
		}
		for _, command := range []string{"db list", "db info NAME", "snapshot list NAME", "db export NAME FILE", "db export NAME FILE --overwrite --snapshot first"} {
			cluster.MustRunPicket(listArguments(command)...)
		}
		for _, command := range []string{
			"db import FILE shop/new", "db clone NAME shop/new", "db delete NAME --with-snapshots",
			"snapshot create NAME second", "snapshot restore NAME first", "snapshot delete NAME first",
		} {
			expectPicketError(t, cluster, "the certificate is read-only", listArguments(command)...)
		}
	})

	t.Run("a node refuses every other message type", func(t *testing.T) {
		var allowedTypes []string
		for _, request := range listEmptyMessages() {
			_, err := transport.Call(t.Context(), network, transport.GetNodeEndpoint(&clusterMap.Nodes[0]), transport.ClassControl, request)
			if !errors.Is(err, wire.StatusDenied) || !strings.Contains(err.Error(), "read-only") {
				allowedTypes = append(allowedTypes, strings.TrimPrefix(fmt.Sprintf("%T", request), "*wire."))
			}
		}
		// Revocations has only what the authority has signed. The reply to ListBackupServices has only the node's time.
		require.ElementsMatch(t, strings.Fields(`GetMap GetNodeReport Revocations ListLocks ListVersions MeasureSnapshots Probe ProbeLog ReadLog
			ConfirmRecord FinishTakeover PinChunks ReadChunk PinShard ReadPinnedBlocks ListChecksums ListChangedBlocks ListBackupServices`), allowedTypes)
	})

	t.Run("a reader's messages store no record of its making", func(t *testing.T) {
		owner.MustExecute(insertRows(11, 11))
		last := describeDatabase(t, cluster, name).Last
		deletion := wire.Record{Position: wire.Position{LSN: last.LSN + 1}, PreviousChecksum: last.Checksum}
		deletion.Checksum = deletion.ComputeChecksum()
		for _, node := range clusterMap.Nodes {
			endpoint := transport.GetNodeEndpoint(&node)
			for _, source := range clusterMap.Nodes {
				for _, epoch := range []uint64{lock.Epoch, lock.Epoch + 1} {
					_, err := transport.Call(t.Context(), network, endpoint, transport.ClassControl,
						&wire.ConfirmRecord{Route: route, Epoch: epoch, Position: deletion.Position, Source: source.ID})
					require.ErrorContains(t, err, "has no such entry")
				}
			}
			_, err := transport.Call(t.Context(), network, endpoint, transport.ClassControl, &wire.FinishTakeover{Route: route})
			require.NoError(t, err)
		}
		expectEqual(t, "last position", describeDatabase(t, cluster, name).Last, last)
	})

	owner.MustExecute(insertRows(12, 12))
	expectEqual(t, "lock", describeDatabase(t, cluster, name).Lock, lock)

	t.Run("a node finishes an abandoned takeover for it", func(t *testing.T) {
		owner.Kill()
		contender := cluster.ConnectNetwork(cluster.ClientConfigPath)
		for _, node := range clusterMap.Nodes {
			for _, request := range []wire.Message{
				&wire.Release{Claim: wire.Claim{Route: route, Epoch: lock.Epoch, Token: lock.Owner.Token}},
				&wire.Acquire{Route: route, Epoch: lock.Epoch + 1, Owner: wire.Owner{Token: 1}},
				&wire.Release{Claim: wire.Claim{Route: route, Epoch: lock.Epoch + 1, Token: 1}},
			} {
				_, err := transport.Call(t.Context(), contender, transport.GetNodeEndpoint(&node), transport.ClassControl, request)
				require.NoError(t, err)
			}
		}
		cluster.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: name + "?mode=ro", ConfigPath: configPath}).ExpectOutput(selectRows, formatRows(12))
		expectEqual(t, "epoch", describeDatabase(t, cluster, name).Lock.Epoch, lock.Epoch+2)
	})
}
