package history

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckRequiresMoves(t *testing.T) {
	for name, test := range map[string]struct {
		sampledGroups []uint32
		// expected has the counts of moves, repeated moves, takeovers of moved logs and violations.
		expected [4]int
	}{
		"log stays at home": {[]uint32{0, 0}, [4]int{0, 0, 0, 2}},
		"log moves twice":   {[]uint32{5, 5, 6}, [4]int{2, 1, 1, 0}},
		"log returns home":  {[]uint32{5, 0}, [4]int{2, 1, 0, 1}},
	} {
		h := createValidHistory()
		h["open 1"].LogGroup = new(uint32(0))
		events := slices.Collect(maps.Values(h))
		for index, group := range test.sampledGroups {
			start := time.Duration(2+index) * time.Second
			events = append(events, &Event{Kind: Configure, Database: "orders", Session: 1, Start: start, End: start, LogGroup: &group})
		}
		summary, violations := Check(events, Options{MinMoveCount: 1, MinMovedTakeoverCount: 1})
		require.Equal(t, test.expected, [4]int{summary.MoveCount, summary.RepeatedMoveCount, summary.MovedTakeoverCount, len(violations)}, name)
	}
}
