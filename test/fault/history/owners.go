package history

import (
	"cmp"
	"slices"
	"strings"
)

// ownerList is the sequence of a database's successful opens.
type ownerList struct {
	// opens is in epoch order.
	opens []*Event
	// indexes maps a session to its index in opens.
	indexes map[int64]int
}

// listOwners also checks that the order of the epochs is that of real time.
func (c *checker) listOwners(events []*Event) ownerList {
	owners := ownerList{indexes: map[int64]int{}}
	for _, event := range events {
		if event.Kind == Open && event.Code == CodeOK {
			owners.opens = append(owners.opens, event)
		}
	}
	slices.SortStableFunc(owners.opens, func(a, b *Event) int { return cmp.Compare(a.Epoch, b.Epoch) })
	var latestOpen *Event
	for index, open := range owners.opens {
		owners.indexes[open.Session] = index
		if index > 0 && owners.opens[index-1].Epoch == open.Epoch {
			c.addViolation(P2, "two owners have the same epoch", owners.opens[index-1], open)
		} else if index > 0 && c.isBefore(open, latestOpen) {
			c.addViolation(P2, "a later owner has a lower epoch", open, latestOpen)
		}
		if index == 0 || open.Start > latestOpen.Start {
			latestOpen = open
		}
	}
	return owners
}

// checkFences checks that an owner has no effect once its successor has opened the database.
func (c *checker) checkFences(events []*Event, log *commitLog, owners ownerList) {
	for _, event := range events {
		position, isApplied := log.positions[event.Transaction]
		isWrite := event.Kind == Commit
		if !isApplied || !isWrite && !event.isSuccessfulRead() {
			continue
		}
		ownerIndex := owners.indexes[event.Session]
		// This test uses no clock. It is also P3's "the next successful open fixes which".
		if position+1 < len(log.transactions) && owners.indexes[log.transactions[position+1].Session] < ownerIndex {
			c.addViolation(P2, "an earlier owner's commit is applied after the state that a later owner saw", event, log.transactions[position+1])
		}
		if ownerIndex+1 >= len(owners.opens) || !c.isBefore(owners.opens[ownerIndex+1], event) {
			continue
		}
		if isWrite {
			c.addViolation(P2, "a commit that started after the next owner's open is applied", event, owners.opens[ownerIndex+1])
		} else {
			c.addViolation(P4, "a read that started after the next owner's open succeeded", event, owners.opens[ownerIndex+1])
		}
	}
}

// countTakeovers counts the opens whose predecessor had neither handed over nor started to close.
func (c *checker) countTakeovers(events []*Event, owners ownerList) {
	closes := map[int64]*Event{}
	isHandedOver := map[int64]bool{}
	for _, event := range events {
		if strings.Contains(event.Cause, handoverCause) {
			isHandedOver[event.Session] = true
		}
		if event.Kind == Close {
			closes[event.Session] = event
		}
	}
	endsOutsideHome := c.countMoves(events)
	for index := 1; index < len(owners.opens); index++ {
		if isHandedOver[owners.opens[index-1].Session] {
			continue
		}
		if closing := closes[owners.opens[index-1].Session]; closing == nil || c.isBefore(owners.opens[index], closing) {
			c.summary.TakeoverCount++
			if endsOutsideHome[owners.opens[index-1].Session] {
				c.summary.MovedTakeoverCount++
			}
		}
	}
}
