package etcdstore

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// damageValue applies damage to the first revision of key in a stopped member.
func damageValue(t *testing.T, directory, key string, damage func(*mvccpb.KeyValue)) {
	database, err := bbolt.Open(filepath.Join(directory, "member", "snap", "db"), 0, nil)
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(schema.Key.Name())
		cursor := bucket.Cursor()
		for revision, value := cursor.First(); ; revision, value = cursor.Next() {
			require.NotNil(t, revision, key)
			var entry mvccpb.KeyValue
			require.NoError(t, proto.Unmarshal(value, &entry))
			if strings.HasPrefix(string(entry.Key), key) {
				damage(&entry)
				value, err = proto.Marshal(&entry)
				require.NoError(t, err)
				return bucket.Put(slices.Clone(revision), value)
			}
		}
	}))
	require.NoError(t, database.Close())
}

func TestDamagedMemberNeverLeads(t *testing.T) {
	for name, damage := range map[string]func(*mvccpb.KeyValue){
		"key":   func(entry *mvccpb.KeyValue) { entry.Key[len(entry.Key)-1] ^= 2 },
		"value": func(entry *mvccpb.KeyValue) { entry.Value[len(entry.Value)-1] ^= 2 },
	} {
		for _, key := range []string{versionKey, entryPrefix, disksKey} {
			t.Run(name+" of "+key, func(t *testing.T) {
				options, _ := createOptions(t)
				store := startStore(t, options)
				require.NoError(t, store.SaveMap(t.Context(), nil, createMap(t, 3)))
				require.NoError(t, store.AddDiskRecords(t.Context(), wire.DiskRecords{{Node: 1, Position: wire.DiskPosition{{Incarnation: 1, End: 5}}}}))
				store.VerifyCopy(t.Context())
				require.False(t, store.IsDamaged())
				store.Close()
				damageValue(t, options.Directory, key, damage)
				store = startStore(t, options)
				defer store.Close()
				store.VerifyCopy(t.Context())
				require.True(t, store.IsDamaged())
				require.Zero(t, store.GetLeaderTerm())
			})
		}
	}
}

func TestDiskRecordsWithoutANewChecksumAreIntact(t *testing.T) {
	options, _ := createOptions(t)
	store := startStore(t, options)
	defer store.Close()
	require.NoError(t, store.AddDiskRecords(t.Context(), wire.DiskRecords{{Node: 1, Position: wire.DiskPosition{{Incarnation: 1, End: 5}}}}))
	// This is the write of a leader of release 0.2.0.
	_, err := store.client.Put(t.Context(), disksKey, string(codec.AppendValue(nil, &wire.DiskRecords{{Node: 2}})))
	require.NoError(t, err)
	store.VerifyCopy(t.Context())
	require.False(t, store.IsDamaged())
}
