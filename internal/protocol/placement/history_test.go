package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// createElectedHistory returns a history at tick 10*timelineCount, in which timeline n has the ticks 10n-9 to 10n.
func createElectedHistory(timelineCount uint64) *History {
	history := &History{Tick: 10 * timelineCount, Signature: timelineCount}
	for index := range timelineCount {
		history.Timelines = append(history.Timelines, Timeline{ID: index + 1, FirstTick: 10*index + 1})
	}
	return history
}

func TestCoversPosition(t *testing.T) {
	for position, expected := range map[HistoryPosition]bool{
		{}: true, {1, 10}: true, {2, 20}: true,
		{1, 11}: false, {2, 21}: false, {3, 15}: false, {0, 1}: false,
	} {
		require.Equal(t, expected, createElectedHistory(2).CoversPosition(position), "position %v", position)
	}
}

func TestMergeHistoryAppendsASuffix(t *testing.T) {
	later := createElectedHistory(20)
	announcement := later.GetAnnouncement()
	for timelineCount := uint64(1); timelineCount <= 20; timelineCount++ {
		earlier := createElectedHistory(timelineCount)
		merged, err := earlier.MergeHistory(&announcement)
		if 20-timelineCount >= announcedTimelineCount {
			require.ErrorIs(t, err, ErrHistoryConflict)
			merged, err = earlier.MergeHistory(new(later.GetSuffix(earlier.Tick)))
		}
		require.NoError(t, err)
		require.Equal(t, later, merged)
	}
}

func TestMergeHistoryDropsTheOldestTimelines(t *testing.T) {
	later := createElectedHistory(MaxTimelineCount + 2)
	merged, err := createElectedHistory(MaxTimelineCount).MergeHistory(new(later.GetAnnouncement()))
	require.NoError(t, err)
	require.Equal(t, later.Timelines[2:], merged.Timelines)
}

// FuzzMergeHistory merges a peer's history, which need not be ordered, into a valid one.
func FuzzMergeHistory(f *testing.F) {
	for _, history := range []*History{{}, createElectedHistory(2), new(createElectedHistory(9).GetAnnouncement()), {Tick: 50, Timelines: []Timeline{{ID: 1}}}} {
		f.Add(codec.AppendValue(nil, history), uint8(3))
	}
	f.Fuzz(func(t *testing.T, data []byte, timelineCount uint8) {
		current, other := createElectedHistory(uint64(timelineCount)), new(History)
		if codec.DecodeValue(data, other) != nil {
			return
		}
		merged, err := current.MergeHistory(other)
		require.Equal(t, createElectedHistory(uint64(timelineCount)), current, "a history is immutable")
		require.Equal(t, current.CoversPosition(other.GetPosition()) || other.CoversPosition(current.GetPosition()), err == nil)
		if err == nil {
			require.Equal(t, max(current.Tick, other.Tick), merged.Tick)
			require.False(t, merged.HasRecoverySince(HistoryPosition{}))
		}
	})
}
