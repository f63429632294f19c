package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

func TestFormat1MapDecodesAndIsRaisedToLatestClusterVersion(t *testing.T) {
	const format1Map = "\x01" + "\x00\x07\x01\x02\x03\x04" + "\x03" +
		"\x01\x05\x03a:1\x01r\x01\x01\x01\x09\x00\x00\x00\x00\x00\x00\x00" +
		"\x02\x01\x03b:1\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" +
		"\x03\x01\x03c:1\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" +
		"\x01" + "\x00\x06\x03\x03\x01\x02\x01\x01\x06\x02\x06\x00\x02"
	m, err := (*Map)(nil).ApplyEncodedUpdate(codec.AppendChecksum([]byte(format1Map)))
	require.NoError(t, err)
	require.EqualValues(t, 1, m.Settings.ClusterVersion)
	require.Equal(t, Node{ID: 1, Version: 5, Address: "a:1", Rack: "r", State: NodeDraining, IsUp: true, IsInitialized: true, BootID: 9}, m.Nodes[0])
	require.Equal(t, []*Group{{Generation: 6, Members: []Member{{3, 1}, {2, 1}, {1, 6}}, Leaving: 2, ChangeGeneration: 6, SourceCount: 2}}, m.Groups)

	editor := NewEditor(m)
	editor.RaiseClusterVersion(LatestClusterVersion)
	raised, err := m.ApplyEncodedUpdate(editor.GetMap().EncodeUpdate(m.Version))
	require.NoError(t, err)
	require.Equal(t, editor.GetMap(), raised)
	require.EqualValues(t, LatestClusterVersion, raised.Settings.ClusterVersion)
}

func TestOnlyServersRefuseUnknownClusterVersion(t *testing.T) {
	base := createTestMap(t, 3)
	editor := NewEditor(base)
	editor.SetSettings(Settings{ClusterVersion: LatestClusterVersion + 1})
	_, err := base.ApplyEncodedUpdate(editor.GetMap().EncodeUpdate(base.Version))
	require.ErrorIs(t, err, ErrUnknownClusterVersion)
	_, err = base.ApplyUpdate(new(editor.GetMap().CreateUpdate(base.Version)))
	require.NoError(t, err)
}

func FuzzApplyEncodedUpdate(f *testing.F) {
	base := newModel(f, 3, 0, 2).current
	seed := base.Reissue(base.Version + 1).EncodeUpdate(base.Version)
	f.Add(seed[:len(seed)-codec.ChecksumSize])
	f.Fuzz(func(t *testing.T, content []byte) {
		data := codec.AppendChecksum(content)
		if next, err := base.ApplyEncodedUpdate(data); err == nil && len(next.Groups) != int(next.Layout.GroupCount) {
			t.Fatalf("accepted a map with %d groups and layout %+v", len(next.Groups), next.Layout)
		}
		data[0]++
		if _, err := base.ApplyEncodedUpdate(data); err == nil {
			t.Fatal("accepted a damaged update")
		}
	})
}
