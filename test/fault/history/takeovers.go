package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

type interval struct{ start, end time.Duration }

// checkTakeoverTimes checks P5 from each owner's own kill, pause or close to the next open. Nothing restarts that time.
func (c *checker) checkTakeoverTimes(events []*Event, owners ownerList) {
	for index := 1; index < len(owners.opens); index++ {
		owner, next, isReported := owners.opens[index-1], owners.opens[index], false
		for _, event := range events {
			waited, isTimed := findWait(events, owner, event, next)
			if !isTimed {
				continue
			}
			if event.Kind == Kill {
				c.summary.MaxKillToOpenTime = max(c.summary.MaxKillToOpenTime, waited.end-waited.start)
			}
			if duration, limit := c.measureOpenableTime(events, owner, waited), c.Lease+TakeoverTimeout; duration > limit && !isReported {
				isReported = true
				c.addViolation(P5, fmt.Sprintf("no open succeeded for %v without another fault after the owner's %s, expected at most %v", duration, event.Kind, limit), event, next)
			}
		}
	}
}

// findWait returns the interval in which the database had no working owner, if event is a kill, pause or close of owner.
func findWait(events []*Event, owner, event, next *Event) (waited interval, isTimed bool) {
	switch {
	case event.Process != owner.Process:
	case event.Kind == Kill:
		isReleased := slices.ContainsFunc(events, func(other *Event) bool {
			return other.Kind == Close && other.Session == owner.Session && other.Code == CodeOK && other.End <= event.Start
		})
		return interval{event.End, next.End}, !isReleased
	case event.Kind == Pause && event.End >= owner.End:
		// The end of the pause does not end the wait. Only a later read or commit shows that the owner has kept its lease.
		waited = interval{findFirstAttempt(events, owner, event.Start, next), next.End}
		for _, other := range events {
			if other.Session == owner.Session && other.Start >= event.End && (other.isSuccessfulRead() || other.Kind == Commit && other.Code == CodeOK) {
				waited.end = min(waited.end, other.Start)
			}
		}
		return waited, true
	case event.Kind == Close && event.Session == owner.Session:
		return interval{findFirstAttempt(events, owner, event.End, next), next.End}, true
	}
	return interval{}, false
}

// findFirstAttempt returns the first time from start on at which an open after that of owner was in progress.
func findFirstAttempt(events []*Event, owner *Event, start time.Duration, next *Event) time.Duration {
	first := next.Start
	for _, event := range events {
		if event.Kind == Open && event != owner && event.End > start {
			first = min(first, event.Start)
		}
	}
	return max(first, start)
}

// measureOpenableTime returns the part of waited in which neither a disruption nor the pause of the only contender prevents an open.
// TakeoverTimeout must cover any further lease, such as the one that restarted nodes assume.
func (c *checker) measureOpenableTime(events []*Event, owner *Event, waited interval) (total time.Duration) {
	if c.TimeScale <= MaxShortTimeScale || waited.end-waited.start <= c.Lease+TakeoverTimeout {
		return waited.end - waited.start
	}
	var excluded []interval
	for _, disruption := range c.disruptions {
		excluded = append(excluded, interval{disruption.Start, disruption.End})
	}
	for _, pause := range events {
		if pause.Kind == Pause && pause.Process != owner.Process && !slices.ContainsFunc(events, func(open *Event) bool {
			return open.Kind == Open && open.Process != pause.Process && open.Start < pause.End && open.End > pause.Start
		}) {
			excluded = append(excluded, interval{pause.Start, pause.End})
		}
	}
	slices.SortFunc(excluded, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	position := waited.start
	for _, next := range append(excluded, interval{waited.end, waited.end}) {
		total += max(min(next.start, waited.end)-position, 0)
		position = max(position, next.end)
	}
	return total
}
