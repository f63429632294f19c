package acceptor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func requireStatus(t *testing.T, expected wire.Status, err error) {
	t.Helper()
	require.Equal(t, expected, wire.GetStatus(err), "error: %v", err)
}

func TestVoteAndCatchUp(t *testing.T) {
	for name, test := range map[string]struct {
		node                                        placement.NodeID
		catchUpGeneration, changeGeneration, joined uint64
		expected                                    wire.Status
		needsCatchUp                                bool
	}{
		"restarted":                       {1, 0, 0, 1, wire.StatusNotReady, true},
		"caught up":                       {1, 3, 0, 1, wire.StatusOK, false},
		"caught up at its join":           {2, 5, 0, 5, wire.StatusOK, false},
		"caught up before it rejoined":    {2, 4, 0, 5, wire.StatusNotReady, true},
		"sender knows a later membership": {2, 5, 0, 9, wire.StatusNotReady, false},
		"no member":                       {3, 7, 0, 0, wire.StatusNotReady, true},
		"another member joins":            {1, 3, 5, 1, wire.StatusOK, false},
		"a member was removed":            {1, 5, 6, 1, wire.StatusOK, true},
		"caught up after the removal":     {1, 6, 6, 1, wire.StatusOK, false},
	} {
		t.Run(name, func(t *testing.T) {
			row := &placement.Group{Generation: 7, ChangeGeneration: test.changeGeneration}
			row.Members = []placement.Member{{Node: 1, Joined: 1}, {Node: 2, Joined: 5}}
			member := Member{CatchUpGeneration: test.catchUpGeneration}
			requireStatus(t, test.expected, member.CheckVoter(row, test.node, test.joined))
			require.Equal(t, test.needsCatchUp, member.NeedsCatchUp(row, test.node))
		})
	}
}

func TestTimeNeverDecreases(t *testing.T) {
	var member Member
	require.Equal(t, []time.Duration{5, 5, 6}, []time.Duration{member.AdvanceTime(5), member.AdvanceTime(4), member.AdvanceTime(6)})
}

func TestCheckGeneration(t *testing.T) {
	for generation, expected := range map[uint64]wire.Status{6: wire.StatusStaleGeneration, 7: wire.StatusOK, 8: wire.StatusOK} {
		requireStatus(t, expected, CheckGeneration(&placement.Group{Generation: 7}, generation))
	}
}

func TestResolveGroup(t *testing.T) {
	layout := placement.Layout{GroupCount: 2}
	home := layout.GetLockGroup("orders")
	for name, test := range map[string]struct {
		group         placement.LogGroup
		expected      wire.Status
		expectedIndex placement.GroupIndex
	}{
		"home":                  {placement.HomeGroup, wire.StatusOK, home},
		"other group":           {placement.LogGroup(2 - home), wire.StatusOK, 1 - home},
		"home by its index":     {placement.LogGroup(home + 1), wire.StatusInvalid, 0},
		"beyond the last group": {3, wire.StatusInvalid, 0},
	} {
		t.Run(name, func(t *testing.T) {
			route := &wire.Route{Name: "orders", Group: test.group}
			index, err := ResolveGroup(layout, route)
			requireStatus(t, test.expected, err)
			require.Equal(t, test.expectedIndex, index)
			requireStatus(t, wire.StatusOK, CheckHomeRoute(route, name == "home"))
			requireStatus(t, wire.StatusInvalid, CheckHomeRoute(route, name != "home"))
		})
	}
}
