package backup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func confirmWithNodes(t *testing.T, times ...time.Time) (time.Time, error) {
	c, _ := newTestCollector(t)
	return ConfirmTime(t.Context(), c.archive, func(context.Context) ([]time.Time, error) { return times, nil })
}

func TestOnlyAMajorityOfNodesContradictsTheClock(t *testing.T) {
	t.Parallel()
	now, unknown := time.Now(), time.Time{}
	earlier, later := now.Add(-time.Hour), now.Add(time.Hour)
	for name, c := range map[string]struct {
		times   []time.Time
		isWrong bool
	}{
		"ahead":             {[]time.Time{earlier, now, earlier}, true},
		"behind":            {[]time.Time{later, later, unknown}, true},
		"one wrong node":    {[]time.Time{earlier, now, now}, false},
		"unsynchronized":    {[]time.Time{earlier, later, later.Add(time.Hour)}, false},
		"one upgraded node": {[]time.Time{earlier, unknown, unknown}, false},
	} {
		_, err := confirmWithNodes(t, c.times...)
		require.Equal(t, c.isWrong, errors.Is(err, ErrWrongClock), name)
	}
}

func TestConfirmedTimeIsThatOfTheEarlierClock(t *testing.T) {
	t.Parallel()
	const skew = 10 * time.Second
	confirmedTime, err := confirmWithNodes(t, time.Now().Add(-skew))
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(confirmedTime), skew)
}

// emptySource is a database without blocks.
type emptySource struct{ archive.Source }

func (emptySource) GetPosition() wire.Position     { return wire.Position{LSN: 1, Exists: true} }
func (emptySource) GetHistory() *placement.History { return &placement.History{} }
func (emptySource) GetChecksumSeed() uint64        { return 0 }

// A process cannot tell the sleep from a step of its clock.
func TestRetentionCountsFromTheNewestPointWithoutAnotherClock(t *testing.T) {
	t.Parallel()
	newTestCollector(t) // The channels of the shared compressors must not belong to the bubble.
	synctest.Test(t, func(t *testing.T) {
		const retention = time.Hour
		c, _ := newTestCollector(t)
		for range 2 {
			time.Sleep(2 * retention)
			writer, err := c.archive.GetSeries(testName).OpenWriter(t.Context())
			require.NoError(t, err)
			_, err = writer.AddState(t.Context(), testName, emptySource{}, true)
			require.NoError(t, err)
		}
		pointTime := time.Now()
		expectCutoff := func(expected time.Time, expectedErr error) {
			cutoff, err := FindCutoff(t.Context(), c.archive, func(context.Context) ([]time.Time, error) { return nil, nil }, retention)
			require.ErrorIs(t, err, expectedErr)
			require.WithinDuration(t, expected, cutoff, 0)
		}
		expectCutoff(pointTime.Add(-retention), nil)
		time.Sleep(retention / 2)
		expectCutoff(pointTime.Add(archive.MaxClockSkew-retention), nil)
		time.Sleep(retention)
		expectCutoff(pointTime.Add(archive.MaxClockSkew-retention), ErrUnconfirmedClock)
	})
}

// The process cannot tell which side is wrong.
func TestKnownBugWrongClocksOfTheNodesStopTheBackup(t *testing.T) {
	t.Parallel()
	earlier := time.Now().Add(-time.Hour)
	_, err := confirmWithNodes(t, earlier, earlier, earlier)
	knownbug.ExpectFailure(t, "a backup in a directory refuses a right clock that most nodes contradict", err)
}

// findCutoffWithoutCluster returns the error for a backup with one expired point of a live database, and then possibly its expired deletion.
func findCutoffWithoutCluster(t *testing.T, isDeleted bool) (cutoffErr error) {
	newTestCollector(t) // The channels of the shared compressors must not belong to the bubble.
	synctest.Test(t, func(t *testing.T) {
		c, _ := newTestCollector(t)
		writer, err := c.archive.GetSeries(testName).OpenWriter(t.Context())
		require.NoError(t, err)
		_, err = writer.AddState(t.Context(), testName, emptySource{}, true)
		require.NoError(t, err)
		if time.Sleep(time.Second); isDeleted {
			writer, err = c.archive.GetSeries(testName).OpenWriter(t.Context())
			require.NoError(t, err)
			_, err = writer.AddDeletion(t.Context(), wire.LockState{Last: wire.Position{LSN: 2}}, &placement.History{})
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Hour)
		_, cutoffErr = FindCutoff(t.Context(), c.archive, func(context.Context) ([]time.Time, error) { return nil, nil }, time.Hour)
	})
	return cutoffErr
}

func TestPruneThatExpiresNothingNeedsNoOtherClock(t *testing.T) {
	t.Parallel()
	require.NoError(t, findCutoffWithoutCluster(t, false))
}

// Nothing shows that the retention has passed since the deletion.
func TestKnownBugLastDeletionIsNotErasedWithoutAnotherClock(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "without a cluster, a prune of a directory never erases the deletion that is its newest point", findCutoffWithoutCluster(t, true))
}
