package placement

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newLimitEditor() *Editor {
	return NewEditor(&Map{Version: 1, Settings: Settings{ClusterVersion: HistoryVersion}})
}

func FuzzFindLimit(f *testing.F) {
	for _, name := range []string{"", "a", "aa", "abb", "abcd", "abd", "b", "c"} {
		f.Add("ab,a,abc,aba,ba", name)
		f.Add("abca,,b", name)
	}
	f.Fuzz(func(t *testing.T, prefixes, name string) {
		editor, expected := newLimitEditor(), Limit{}
		for prefix := range strings.SplitSeq(prefixes, ",") {
			limit := Limit{Prefix: prefix, MaxSize: 1}
			if editor.SetLimit(limit) == nil && strings.HasPrefix(name, prefix) && len(prefix) >= len(expected.Prefix) && !strings.Contains(name, snapshotSeparator) {
				expected = limit
			}
		}
		require.Equal(t, expected, editor.GetMap().Limits.FindLimit(name))
	})
}

func TestUpdateHasLimitsOnlyAfterTheirChange(t *testing.T) {
	editor := newLimitEditor()
	require.NoError(t, editor.SetLimit(Limit{MaxSize: 1}))
	m := editor.GetMap()
	require.Len(t, m.CreateUpdate(m.Version-1).Limits.Rows, 1)
	require.Len(t, m.Reissue(m.Version+9).CreateUpdate(m.Version+1).Limits.Rows, 1)
	editor = NewEditor(m)
	editor.SetNode(Node{ID: 1})
	require.Zero(t, editor.GetMap().CreateUpdate(m.Version).Limits)
}

func TestSetLimitRefusals(t *testing.T) {
	require.ErrorIs(t, NewEditor(&Map{Settings: Settings{ClusterVersion: PreviousClusterVersion}}).SetLimit(Limit{}), ErrLimitsUnsupported)
	editor := newLimitEditor()
	for index := range MaxLimitCount {
		editor.current.Limits.Rows = append(editor.current.Limits.Rows, Limit{Prefix: strconv.Itoa(10_000 + index)})
	}
	require.ErrorContains(t, editor.SetLimit(Limit{Prefix: "a"}), "maximum")
	require.NoError(t, editor.SetLimit(Limit{Prefix: "10000", MaxSize: 1}))
}
