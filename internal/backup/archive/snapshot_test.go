package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// A restore of disks revives a snapshot, with its creation time, after its label has been deleted or used again.
func TestRevivedSnapshotReplacesNoEarlierState(t *testing.T) {
	t.Parallel()
	for _, isLabelReused := range []bool{false, true} {
		runLogTest(t, nil, func(f *logFixture) {
			f.series = f.series.archive.GetSeriesByID(f.series.ID + "-" + f.series.ID)
			addSnapshot := func(content memorySource, creationTime time.Time) {
				time.Sleep(time.Second)
				writer := f.openWriter()
				writer.CreationTime = creationTime
				_, err := writer.AddState(f.Context(), testName, content, true)
				require.NoError(f, err)
				time.Sleep(time.Second)
			}
			findState := func(limit time.Time) *State {
				state, err := f.series.NewLogReader().FindState(f.Context(), f.series, &limit)
				require.NoError(f, err)
				return state
			}
			revived, creationTime := f.database, time.Now()
			addSnapshot(revived, creationTime)
			_, err := f.openWriter().AddDeletion(f.Context(), wire.LockState{Last: wire.Position{LSN: revived.position.LSN + 1}}, revived.GetHistory())
			require.NoError(f, err)
			time.Sleep(time.Second)
			limits := []time.Time{time.Now()}
			if isLabelReused {
				f.changeByte()
				addSnapshot(f.database, time.Now())
				limits = append(limits, time.Now())
			}
			addSnapshot(revived, creationTime)
			for _, limit := range limits {
				require.Equal(f, f.database.position, findState(limit).Position)
				require.Equal(f, isLabelReused, findState(limit).DeletionTime.IsZero())
			}
			require.Equal(f, revived.position, findState(creationTime).Position)
			require.Zero(f, findState(time.Now()).DeletionTime)
		})
	}
}

// The pass cannot tell it from a snapshot that has existed since its creation.
func TestKnownBugRevivedSnapshotWithoutAPointCountsFromItsCreation(t *testing.T) {
	t.Parallel()
	runLogTest(t, nil, func(f *logFixture) {
		f.series = f.series.archive.GetSeriesByID(f.series.ID + "-" + f.series.ID)
		creationTime := time.Now()
		time.Sleep(time.Minute)
		absenceTime := time.Now()
		time.Sleep(time.Minute)
		writer := f.openWriter()
		writer.CreationTime = creationTime
		_, err := writer.AddState(f.Context(), testName, f.database, true)
		require.NoError(f, err)
		var violation error
		if _, err := f.series.NewLogReader().FindState(f.Context(), f.series, &absenceTime); err == nil {
			violation = errors.New("the restore includes a snapshot that did not exist at that time")
		}
		knownbug.ExpectFailure(f, "a revived snapshot counts from its creation", violation)
	})
}
