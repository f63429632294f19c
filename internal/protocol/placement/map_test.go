package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createTestMap(t testing.TB, nodeCount int) *Map {
	m, err := CreateMap(Layout{GroupCount: uint32(32 * nodeCount), StripeBlockCount: 1, ShardCount: 1}, time.Second, make([]Node, nodeCount))
	require.NoError(t, err)
	return m
}

func TestDerivedVersionsLeaveSharedRowsUnchanged(t *testing.T) {
	base := createTestMap(t, 6)
	expected := base.EncodeUpdate(0)
	editor := NewEditor(base)
	editor.RaiseGenerations(map[NodeID]bool{1: true})
	_, err := base.ApplyEncodedUpdate(editor.GetMap().EncodeUpdate(base.Version))
	require.NoError(t, err)
	base.Reissue(10)
	require.Equal(t, expected, base.EncodeUpdate(0))
}

// BenchmarkApplyUpdate measures what the restart of one of 1,000 nodes costs each node and client.
func BenchmarkApplyUpdate(b *testing.B) {
	base := createTestMap(b, 1000)
	editor := NewEditor(base)
	editor.RaiseGenerations(map[NodeID]bool{1: true})
	update := editor.GetMap().CreateUpdate(base.Version)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := base.ApplyUpdate(&update); err != nil {
			b.Fatal(err)
		}
	}
}
