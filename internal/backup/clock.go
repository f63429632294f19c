package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/archive"
)

// The local clock gives states their times, and decides what expires. So a process
// adds and deletes nothing if there are other clocks, and none of them confirms its own.

// ErrWrongClock reports a local clock that all other clocks contradict.
var ErrWrongClock = errors.New("the clock of this machine is wrong")

// ErrUnconfirmedClock reports that nothing shows the local clock not to be ahead.
var ErrUnconfirmedClock = errors.New("no other clock confirms that of this machine")

// ConfirmTime returns a current time that is later neither than the local clock nor than the one that confirms it, or zero if there is no other clock.
// fetchNodeTimes is catalog.Catalog.FetchNodeTimes. It is called unless the storage confirms the clock.
func ConfirmTime(ctx context.Context, backups *archive.Archive, fetchNodeTimes func(context.Context) ([]time.Time, error)) (time.Time, error) {
	fetchClusterTime := func(ctx context.Context) (time.Time, error) {
		times, err := fetchNodeTimes(ctx)
		return findMajorityTime(times), err
	}
	var contradictions []string
	for _, source := range []struct {
		name      string
		fetchTime func(context.Context) (time.Time, error)
	}{{"storage", backups.FetchStorageTime}, {"nodes", fetchClusterTime}} {
		startTime := time.Now()
		otherTime, err := source.fetchTime(ctx)
		switch now := time.Now(); {
		case err != nil:
			return time.Time{}, fmt.Errorf("read the clock of the %s: %w", source.name, err)
		case otherTime.IsZero():
		case otherTime.Before(startTime.Add(-archive.MaxClockSkew)) || otherTime.After(now.Add(archive.MaxClockSkew)):
			contradictions = append(contradictions, fmt.Sprintf("%s on the %s", archive.FormatTime(otherTime), source.name))
		default:
			return slices.MinFunc([]time.Time{now, otherTime.Add(now.Sub(startTime))}, time.Time.Compare), nil
		}
	}
	if len(contradictions) > 0 {
		return time.Time{}, fmt.Errorf("%w: it is %s here, but %s; synchronize the clocks to within %v",
			ErrWrongClock, archive.FormatTime(time.Now()), strings.Join(contradictions, ", and "), archive.MaxClockSkew)
	}
	return time.Time{}, nil
}

// FindCutoff returns a time that precedes the present by at least retention. It is also valid with ErrUnconfirmedClock,
// which says that the local clock would expire more. fetchNodeTimes is that of ConfirmTime, and returns none without a cluster.
func FindCutoff(ctx context.Context, backups *archive.Archive, fetchNodeTimes func(context.Context) ([]time.Time, error), retention time.Duration) (time.Time, error) {
	var nodeTimes []time.Time
	now, err := ConfirmTime(ctx, backups, func(ctx context.Context) (_ []time.Time, err error) {
		nodeTimes, err = fetchNodeTimes(ctx)
		return nodeTimes, err
	})
	if err != nil || !now.IsZero() {
		return now.Add(-retention), err
	}
	localCutoff := time.Now().Add(-retention)
	if retention == 0 {
		return localCutoff, nil
	}
	pointTimes, expiryTimes, err := listPointTimes(ctx, backups)
	if err != nil {
		return time.Time{}, err
	}
	// The newest point is a lower bound of the present, unless the nodes have not confirmed the clock of its writer either.
	cutoff, advice := time.UnixMicro(0), "upgrade the nodes, and synchronize their clocks"
	if len(nodeTimes) == 0 && len(pointTimes) > 0 {
		cutoff, advice = slices.MaxFunc(pointTimes, time.Time.Compare).Add(archive.MaxClockSkew-retention), "set --config to that of a client of a running cluster"
	}
	if slices.ContainsFunc(expiryTimes, func(pointTime time.Time) bool { return pointTime.After(cutoff) && !pointTime.After(localCutoff) }) {
		return cutoff, fmt.Errorf("%w, so restore points up to %s have not expired; %s", ErrUnconfirmedClock, archive.FormatTime(localCutoff), advice)
	}
	return slices.MinFunc([]time.Time{cutoff, localCutoff}, time.Time.Compare), nil
}

// listPointTimes also returns expiryTimes, those of the points that expire a predecessor or erase a database when the cutoff passes them.
func listPointTimes(ctx context.Context, backups *archive.Archive) (times, expiryTimes []time.Time, _ error) {
	all, err := backups.ListSeries(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, series := range all {
		points, err := series.ListPoints(ctx)
		if err != nil {
			return nil, nil, err
		}
		for index, point := range points {
			if times = append(times, point.Time); index > 0 || point.IsDeleted {
				expiryTimes = append(expiryTimes, point.Time)
			}
		}
	}
	return times, expiryTimes, nil
}

// findMajorityTime returns the median, or zero unless most of times agree with it. Nodes need no synchronized clocks.
func findMajorityTime(times []time.Time) time.Time {
	if len(times) == 0 {
		return time.Time{}
	}
	median := slices.SortedFunc(slices.Values(times), time.Time.Compare)[len(times)/2]
	if agreeing := slices.DeleteFunc(slices.Clone(times), func(other time.Time) bool { return other.Sub(median).Abs() > archive.MaxClockSkew }); 2*len(agreeing) <= len(times) {
		return time.Time{}
	}
	return median
}

func (c *Copier) confirmTime(ctx context.Context) (time.Time, error) {
	return ConfirmTime(ctx, c.Archive, c.Catalog.FetchNodeTimes)
}
