package history

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// commitLog is the sequence of the transactions that a database has applied.
type commitLog struct {
	// transactions[0] is a placeholder for the empty database.
	transactions []*Event
	// digests[i] is the expected digest after transactions[i].
	digests []int64
	// positions maps a transaction ID to its index.
	positions map[int64]int
	audit     *Event
}

// buildLog follows the parents from the audit with the highest epoch. It returns nil after a violation.
func (c *checker) buildLog(name string, events []*Event, owners ownerList) *commitLog {
	log := &commitLog{positions: map[int64]int{}}
	transactionsByID := map[int64]*Event{}
	for _, event := range events {
		if event.Kind == Commit || event.Kind == Rollback {
			transactionsByID[event.Transaction] = event
		}
		if event.Kind == Audit && event.Code == CodeOK &&
			(log.audit == nil || owners.indexes[event.Session] > owners.indexes[log.audit.Session]) {
			log.audit = event
		}
	}
	if log.audit == nil {
		c.addViolation(P5, fmt.Sprintf("database %q was not read after the run", name))
		return nil
	}
	for id := log.audit.Transaction; id != 0; {
		transaction := transactionsByID[id]
		if transaction == nil {
			c.addViolation(P3, fmt.Sprintf("the database holds transaction %d, which no client sent", id), log.audit)
			return nil
		}
		delete(transactionsByID, id) // A cycle ends as an unknown transaction.
		log.transactions = append(log.transactions, transaction)
		id = transaction.Parent
	}
	log.transactions = append(log.transactions, &Event{})
	slices.Reverse(log.transactions)
	var digest int64
	for position, transaction := range log.transactions {
		digest += transaction.Digest
		log.digests = append(log.digests, digest)
		log.positions[transaction.Transaction] = position
	}
	return log
}

// checkTransactions compares the result of each transaction with whether it was applied.
func (c *checker) checkTransactions(events []*Event, log *commitLog) {
	for _, event := range events {
		_, isApplied := log.positions[event.Transaction]
		switch {
		case event.Kind == Rollback && isApplied:
			c.addViolation(P3, "a rolled-back transaction is applied", event)
		case event.Kind != Commit:
		case event.Code == CodeOK && !isApplied:
			c.addViolation(P1, "an acknowledged commit is lost", event, log.audit)
		case event.Code == sqlclient.CodeBusy && isApplied:
			c.addViolation(P4, "a commit that returned SQLITE_BUSY is applied", event)
		case event.Code != CodeOK && isApplied:
			c.summary.AppliedUnacknowledgedCount++
		case event.Code != CodeOK:
			c.summary.AbsentUnacknowledgedCount++
		}
	}
}

// checkReads checks that each read returned a prefix of the log that was current during the read.
func (c *checker) checkReads(events []*Event, log *commitLog) {
	// firstObservers[i] is the operation that ended first among those that returned position i or a later one.
	firstObservers := make([]*Event, len(log.transactions)+1)
	addObserver := func(position int, event *Event) {
		if event != nil && (firstObservers[position] == nil || event.End < firstObservers[position].End) {
			firstObservers[position] = event
		}
	}
	for _, event := range events {
		position, isApplied := log.positions[event.Transaction]
		if isApplied && (event.isSuccessfulRead() || event.isSuccessfulView() || event.Kind == Commit && event.Code == CodeOK) {
			addObserver(position, event)
		}
	}
	for position := range slices.Backward(log.transactions) {
		addObserver(position, firstObservers[position+1])
	}
	for _, read := range events {
		if !read.isSuccessfulRead() && !read.isSuccessfulView() {
			continue
		}
		switch position, isApplied := log.positions[read.Transaction]; {
		case !isApplied:
			c.addViolation(P3, "a read returned a transaction that the final state lacks", read, log.audit)
		case read.Digest != log.digests[position]:
			c.addViolation(P3, fmt.Sprintf("a read returned digest %d, expected %d", read.Digest, log.digests[position]), read)
		case c.isBefore(read, log.transactions[position]):
			c.addViolation(P3, "a read returned a transaction that had not started", read, log.transactions[position])
		case firstObservers[position+1] != nil && c.isBefore(firstObservers[position+1], read):
			c.addViolation(P3, "a read lacks a commit that had been acknowledged or read", read, firstObservers[position+1])
		case read.Kind == View: // Only an open with the lease discards a failed commit.
		case position+1 < len(log.transactions) && c.isBefore(log.transactions[position+1], read):
			c.addViolation(P3, "a failed commit is applied after a read that lacked it", read, log.transactions[position+1])
		}
	}
}
