package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

type historySource struct {
	memorySource
	history *placement.History
}

func (s historySource) GetHistory() *placement.History { return s.history }

func buildHistory(tick uint64, laterTimelines ...placement.Timeline) *placement.History {
	return &placement.History{Tick: tick, Timelines: append([]placement.Timeline{{}, {ID: 7, FirstTick: 1}}, laterTimelines...)}
}

func (f *fixture) openWriter() *Writer {
	writer, err := f.series.OpenWriter(f.Context())
	require.NoError(f, err)
	return writer
}

func (f *fixture) runPassInHistory(history *placement.History) Upload {
	f.contents[f.database.position] = f.database.content
	upload, err := f.openWriter().AddState(f.Context(), testName, historySource{f.database, history}, false)
	require.NoError(f, err)
	return upload
}

func TestDeletionNeedsAPointSinceTheLatestLoss(t *testing.T) {
	for name, history := range map[string]*placement.History{
		"accepted loss":  buildHistory(30, placement.Timeline{ID: 8, FirstTick: 25, IsRecovery: true}),
		"restored disks": buildHistory(30, placement.Timeline{ID: 8, FirstTick: 15}),
	} {
		f, purged := newFixture(t, nil), wire.LockState{Floors: wire.Floors{Epoch: 100, Purged: 100}}
		f.runPassInHistory(buildHistory(20))
		_, err := f.openWriter().AddDeletion(t.Context(), purged, history)
		require.ErrorIs(t, err, ErrLost, name)

		require.Equal(t, Upload{Kind: "increment"}, f.runPassInHistory(history), name)
		require.Equal(t, Unchanged, f.runPassInHistory(history), name)
		_, err = f.openWriter().AddDeletion(t.Context(), wire.LockState{}, history)
		require.ErrorIs(t, err, ErrLost, name)
		_, err = f.openWriter().AddDeletion(t.Context(), purged, history)
		require.NoError(t, err, name)
		f.checkAllPoints()
	}
}

func TestElectionAddsNoPoint(t *testing.T) {
	f := newFixture(t, nil)
	f.runPassInHistory(buildHistory(20))
	require.Equal(t, Unchanged, f.runPassInHistory(buildHistory(30, placement.Timeline{ID: 8, FirstTick: 25})))
}

func TestOverwrittenBlocksOfAnIdleDatabaseExpire(t *testing.T) {
	// Their channels must not belong to the bubble.
	getCompressor()
	getDecompressor()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, nil)
		f.addPoints("bi")
		for _, expected := range []string{"base", "unchanged"} {
			time.Sleep(maxBaseAge + time.Second)
			require.Equal(t, expected, f.runPass(false).Kind)
		}
	})
}

func TestDeletionHasItsReportedTimeUnlessThePointIsLater(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-time.Second, time.Second} {
		runLogTest(t, nil, func(f *logFixture) {
			writer := f.openWriter()
			writer.DeletionTime = time.Now().Add(offset)
			time.Sleep(time.Minute)
			_, err := writer.AddDeletion(f.Context(), wire.LockState{Last: wire.Position{LSN: f.database.position.LSN + 1}}, f.database.GetHistory())
			require.NoError(f, err)
			expected := time.Now()
			if offset > 0 {
				expected = writer.DeletionTime
			}
			require.Equal(f, expected.UnixMicro(), f.listPoints()[1].Time.UnixMicro())
		})
	}
}
