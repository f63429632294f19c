package history

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// checkResult checks what an operation shows without its database's other events.
func (c *checker) checkResult(event *Event) {
	if event.Kind == Kill || event.Kind == Pause {
		return
	}
	if event.Kind == DeletedView {
		if event.Code != sqlclient.CodeCantOpen {
			c.addViolation(P1, "the open of a deleted snapshot or clone did not return SQLITE_CANTOPEN", event)
		}
		return
	}
	if !slices.Contains([]int{CodeOK, CodeKilled, sqlclient.CodeBusy, sqlclient.CodeIOError}, event.Code) {
		c.addViolation(P4, "an operation failed with neither SQLITE_BUSY nor SQLITE_IOERR", event)
	}
	if limit := c.Lease + OperationTimeout; event.End-event.Start-event.PausedTime > limit {
		c.addViolation(P4, fmt.Sprintf("an operation took more than %v", limit), event)
	}
	if event.Damage != "" {
		c.addViolation(P3, "a read found a damaged database", event)
	}
	if event.TwoCopyCommitCount > 0 && !c.HasThreeNodes {
		c.addViolation(P6, "a commit returned with two acknowledgements", event)
	}
	for _, outage := range c.outages {
		if event.Code != CodeOK || event.Start < outage.Start+c.ClockTolerance || event.End+c.ClockTolerance > outage.End {
			continue
		}
		// A worker's open needs no node if its agent has the lease.
		needsOnlyLease := event.isSuccessfulRead() || event.UsesAgent && (event.Kind == Open || event.Kind == View)
		switch {
		case event.Kind == Commit:
			c.addViolation(P6, "a commit succeeded without a majority", event, outage)
		case needsOnlyLease && event.Start <= outage.Start+c.Lease+c.ClockTolerance:
		case event.Kind == Open, event.Kind == View, needsOnlyLease:
			c.addViolation(P4, "an operation succeeded without a majority or a valid lease", event, outage)
		}
	}
}
