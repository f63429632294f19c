package history

import (
	"slices"
	"strings"
)

// The parts of an Event.Cause that the check relies on.
const (
	unknownOutcomeCause = "the outcome of the commit is unknown"
	handoverCause       = "handed over"
)

// countSettlements counts the commits with an unknown outcome after which the same session has read the database.
// checkReads and checkFences hold that read to the rules of any other.
func (c *checker) countSettlements(events []*Event) {
	isUnsettled := map[int64]bool{}
	for _, event := range events {
		if strings.Contains(event.Cause, unknownOutcomeCause) {
			isUnsettled[event.Session] = true
		} else if event.isSuccessfulRead() && isUnsettled[event.Session] {
			delete(isUnsettled, event.Session)
			c.summary.SettlementCount++
		}
	}
}

// checkHandovers checks that an owner hands its database over only if an open with takeover=1 has run during its ownership.
func (c *checker) checkHandovers(events []*Event, owners ownerList) {
	isCounted := map[int64]bool{}
	for _, event := range events {
		if !strings.Contains(event.Cause, handoverCause) || isCounted[event.Session] {
			continue
		}
		isCounted[event.Session] = true
		c.summary.HandoverCount++
		open := owners.opens[owners.indexes[event.Session]]
		if !slices.ContainsFunc(events, func(request *Event) bool {
			return request.RequestsHandover && request != open && !c.isBefore(request, open) && !c.isBefore(event, request)
		}) {
			c.addViolation(Handover, "an owner has handed its database over without a request", open, event)
		}
	}
}
