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

// ConfirmTime returns a current time that is later neither than the local clock nor than the one that confirms it.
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
	return time.Now(), nil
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
