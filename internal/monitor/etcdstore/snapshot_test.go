package etcdstore

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// startThreeMembers returns the options and the stores of a new cluster. The test's cleanup closes the stores that are not nil.
func startThreeMembers(t *testing.T) ([]Options, []*Store) {
	options, stores := make([]Options, 3), make([]*Store, 3)
	var peers []wire.MonitorPeer
	for index, name := range []string{"monitor-0", "monitor-1", "monitor-2"} {
		for options[index].Directory == "" || slices.ContainsFunc(peers, func(peer wire.MonitorPeer) bool { return peer.PeerAddress == options[index].Self.PeerAddress }) {
			options[index], _ = createOptions(t)
		}
		options[index].Self.Name = name
		options[index].Credentials, options[index].PeerCommonNames = options[0].Credentials, options[0].PeerCommonNames
		peers = append(peers, options[index].Self)
	}
	t.Cleanup(func() {
		for _, store := range stores {
			if store != nil {
				store.Close()
			}
		}
	})
	for index := range options {
		options[index].Peers = peers
		var err error
		stores[index], err = Start(options[index])
		require.NoError(t, err)
	}
	for _, store := range stores {
		<-store.etcd.Server.ReadyNotify()
	}
	return options, stores
}

func TestPowerLossUndoesTheRenameOfASnapshot(t *testing.T) {
	options, stores := startThreeMembers(t)
	follower := slices.IndexFunc(stores, func(store *Store) bool { return store.GetLeaderTerm() == 0 })
	writer, directory := stores[(follower+1)%len(stores)], options[follower].Directory
	stopFollower := func() {
		stores[follower].Close()
		stores[follower] = nil
	}
	first := createMap(t, 3)
	expected := first.Reissue(2)
	require.NoError(t, writer.SaveMap(t.Context(), nil, first))
	_, err := stores[follower].LoadMap(t.Context())
	require.NoError(t, err)
	stopFollower()
	require.NoError(t, writer.SaveMap(t.Context(), first, expected))
	// The leader discards the entries that the follower lacks.
	var writes errgroup.Group
	writes.SetLimit(50)
	for range 2 * raftSnapshotCount {
		writes.Go(func() error {
			_, err := writer.client.Put(t.Context(), "padding", "")
			return err
		})
	}
	require.NoError(t, writes.Wait())

	// The link keeps the database that the snapshot replaces, with etcd's last write to it.
	databasePath, replacedPath := datadir.ToBackendFileName(directory), filepath.Join(directory, "replaced")
	require.NoError(t, os.Link(databasePath, replacedPath))
	stores[follower] = startStore(t, options[follower])
	stopFollower()
	database, err := os.Stat(databasePath)
	require.NoError(t, err)
	replaced, err := os.Stat(replacedPath)
	require.NoError(t, err)
	require.False(t, os.SameFile(database, replaced), "the follower has received no snapshot")
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(directory))
	require.NoError(t, err)
	require.NoError(t, os.Rename(databasePath, getSnapshotPath(directory, snapshots[len(snapshots)-1].GetIndex())))
	require.NoError(t, os.Rename(replacedPath, databasePath))

	stores[follower] = startStore(t, options[follower])
	actual, err := stores[follower].LoadMap(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected.Version, actual.GetVersion())
}

func TestSnapshotThatRaftHasNotAcceptedIsIgnored(t *testing.T) {
	options, _ := createOptions(t)
	store := startStore(t, options)
	expected := createMap(t, 3)
	require.NoError(t, store.SaveMap(t.Context(), nil, expected))
	store.Close()
	require.NoError(t, os.WriteFile(getSnapshotPath(options.Directory, 1000), nil, 0o600))
	store = startStore(t, options)
	defer store.Close()
	actual, err := store.LoadMap(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected.Version, actual.GetVersion())
}
