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
		owner, next := owners.opens[index-1], owners.opens[index]
		for _, event := range events {
			if event.Process != owner.Process || event.End < owner.End {
				continue
			}
			waited := interval{event.End, next.End}
			switch {
			case event.Kind == Kill:
				if slices.ContainsFunc(events, func(other *Event) bool { return other.Kind == Close && other.Session == owner.Session }) {
					continue
				}
				c.summary.MaxKillToOpenTime = max(c.summary.MaxKillToOpenTime, waited.end-waited.start)
			case event.Kind == Pause:
				waited = interval{findFirstAttempt(events, owner, event.Start, next), min(event.End, next.End)}
			case event.Kind == Close && event.Session == owner.Session:
				waited.start = findFirstAttempt(events, owner, event.End, next)
			default:
				continue
			}
			if duration, limit := c.measureOpenableTime(events, owner, waited), c.Lease+TakeoverTimeout; duration > limit {
				c.addViolation(P5, fmt.Sprintf("no open succeeded for %v without another fault after the owner's %s, expected at most %v", duration, event.Kind, limit), event, next)
			}
		}
	}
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

// measureOpenableTime returns the part of waited in which no other fault prevents an open. Those are a disruption, with the
// lease that restarted nodes then assume, the pause of the only contender, and the lease of one that was stopped in its open.
func (c *checker) measureOpenableTime(events []*Event, owner *Event, waited interval) (total time.Duration) {
	if c.TimeScale <= MaxShortTimeScale || waited.end-waited.start <= c.Lease+TakeoverTimeout {
		return waited.end - waited.start
	}
	var excluded []interval
	for _, disruption := range c.disruptions {
		excluded = append(excluded, interval{disruption.Start, disruption.End + c.Lease})
	}
	for _, fault := range events {
		if fault.Kind != Kill && fault.Kind != Pause || fault.Process == owner.Process {
			continue
		}
		if fault.Kind == Pause && !slices.ContainsFunc(events, func(open *Event) bool {
			return open.Kind == Open && open.Process != fault.Process && open.Start < fault.End && open.End > fault.Start
		}) {
			excluded = append(excluded, interval{fault.Start, fault.End})
		}
		if slices.ContainsFunc(events, func(open *Event) bool {
			return open.Kind == Open && open.Process == fault.Process && open.Start <= fault.End && open.End >= fault.Start
		}) {
			excluded = append(excluded, interval{fault.Start, fault.Start + c.Lease})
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
