package history

import (
	"slices"
	"strings"

	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// suspensionCause is part of the error for a suspended database.
const suspensionCause = "the database is suspended"

// checkEvictions checks that no owner from before an eviction or a suspension commits or reads after it.
func (c *checker) checkEvictions(events []*Event, owners ownerList) {
	for _, command := range events {
		if command.Kind != Evict && command.Kind != Suspend || command.Code != CodeOK {
			continue
		}
		c.summary.EvictionCount++
		for _, event := range events {
			ownerIndex, hasOwner := owners.indexes[event.Session]
			isUse := event.isSuccessfulRead() || event.Kind == Commit && event.Code == CodeOK
			if isUse && hasOwner && c.isBefore(owners.opens[ownerIndex], command) && c.isBefore(command, event) {
				c.addViolation(Eviction, "an owner has continued after its eviction", command, event)
				break
			}
		}
	}
}

// checkSuspensions checks that a suspension refuses every open and every read with mode=ro, and that nothing else does.
// It returns events without the refusals. A recorder repeats its Resume until that succeeds.
func (c *checker) checkSuspensions(events []*Event) (otherEvents []*Event) {
	var suspensions []interval
	for index, suspend := range events {
		if suspend.Kind != Suspend {
			continue
		}
		resumes := slices.DeleteFunc(slices.Clone(events[index:]), func(event *Event) bool { return event.Kind != Resume })
		successIndex := slices.IndexFunc(resumes, func(resume *Event) bool { return resume.Code == CodeOK })
		if successIndex < 0 {
			c.addViolation(Eviction, "a suspension has no end", suspend)
			continue
		}
		suspensions = append(suspensions, interval{suspend.Start - c.ClockTolerance, resumes[successIndex].End + c.ClockTolerance})
		for _, event := range events {
			isAccess := event.Code == CodeOK && (event.Kind == Open || event.Kind == View && event.Source == ReadOnly)
			if isAccess && suspend.Code == CodeOK && c.isBefore(suspend, event) && c.isBefore(event, resumes[0]) {
				c.addViolation(Eviction, "an application has used a suspended database", suspend, event)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(events), func(event *Event) bool {
		// Not every connector shows the cause.
		isRefusal := event.Code == sqlclient.CodeCantOpen && event.Kind != DeletedView || event.Code == CodeCrashed && strings.Contains(event.Message, suspensionCause)
		return isRefusal && slices.ContainsFunc(suspensions, func(suspension interval) bool { return event.Start < suspension.end && event.End > suspension.start })
	})
}
