package backup

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestKnownBugClockOfAPruneWithoutAClusterIsUnconfirmed(t *testing.T) {
	t.Parallel()
	var violation error
	if _, err := confirmWithNodes(t); err == nil {
		violation = errors.New("no other clock has confirmed the time")
	}
	knownbug.ExpectFailure(t, "a prune of a directory trusts the local clock without a cluster", violation)
}
