package etcdstore

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestDiskRecordsOnlyRiseAndSurviveRestart(t *testing.T) {
	createRecords := func(end uint64) wire.DiskRecords {
		return wire.DiskRecords{{Node: 1, Position: wire.DiskPosition{{Incarnation: 1, End: end}}}}
	}
	options, _ := createOptions(t)
	store := startStore(t, options)
	for end := range uint64(diskCompactionPeriod) {
		require.NoError(t, store.AddDiskRecords(t.Context(), createRecords(end+1)))
	}
	require.NoError(t, store.AddDiskRecords(t.Context(), createRecords(1)))
	_, err := store.client.Get(t.Context(), disksKey, clientv3.WithRev(2))
	require.ErrorContains(t, err, "compacted")
	store.Close()

	store = startStore(t, options)
	defer store.Close()
	actual, err := store.LoadDiskRecords(t.Context())
	require.NoError(t, err)
	require.Equal(t, createRecords(diskCompactionPeriod), actual)
}
