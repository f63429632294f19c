package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// TakeoverTimeout is P5's limit, counted from the expiry of the lease.
	TakeoverTimeout = 30 * time.Second
	// OperationTimeout is P4's limit for one operation, in addition to one lease.
	OperationTimeout = 45 * time.Second
	// MaxShortTimeScale is the largest time scale at which other faults are too short to explain a late open.
	MaxShortTimeScale = 4 * time.Second
)

// Rule is a promise, or a condition for a run to count.
type Rule string

// The rules.
const (
	P1       Rule = "P1"
	P2       Rule = "P2"
	P3       Rule = "P3"
	P4       Rule = "P4"
	P5       Rule = "P5"
	P6       Rule = "P6"
	Handover Rule = "handover"
	Eviction Rule = "eviction"
	Traffic  Rule = "traffic"
)

// Options describe the run that a history is from.
type Options struct {
	Lease time.Duration
	// TimeScale is the unit of the durations of sessions and faults. Up to MaxShortTimeScale, nothing extends P5's limit.
	TimeScale time.Duration
	// HasThreeNodes allows commits with two copies.
	HasThreeNodes bool
	// ClockTolerance bounds the difference between the clocks of two recorders.
	ClockTolerance time.Duration
	// A history with fewer acknowledged commits, takeovers, moves or takeovers of moved logs violates Traffic.
	MinCommitCount, MinTakeoverCount, MinMoveCount, MinMovedTakeoverCount int
	// So does one with fewer settlements, handovers or views.
	MinSettlementCount, MinHandoverCount, MinReadOnlyViewCount, MinCopyViewCount int
	// MinEvictionCount applies to the successful evictions and suspensions.
	MinEvictionCount int
	// MinRunAheadPassCount applies to the ownership with the most passes.
	MinRunAheadPassCount int
}

// Violation is evidence that a rule does not hold.
type Violation struct {
	Rule    Rule
	Message string
	Events  []*Event
}

func (v Violation) String() string {
	lines := []string{fmt.Sprintf("%s: %s", v.Rule, v.Message)}
	for _, event := range v.Events {
		lines = append(lines, event.String())
	}
	return strings.Join(lines, "\n\t")
}

type checker struct {
	Options
	// disruptions includes outages.
	outages, disruptions []*Event
	summary              Summary
	violations           []Violation
}

// Check returns the figures of a history and its violations.
func Check(events []*Event, options Options) (Summary, []Violation) {
	c := &checker{Options: options}
	eventsByDatabase := map[string][]*Event{}
	for _, event := range events {
		switch event.Kind {
		case Outage:
			c.outages, c.disruptions = append(c.outages, event), append(c.disruptions, event)
		case Disruption:
			c.disruptions = append(c.disruptions, event)
		default:
			eventsByDatabase[event.Database] = append(eventsByDatabase[event.Database], event)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(eventsByDatabase)) {
		databaseEvents := eventsByDatabase[name]
		slices.SortStableFunc(databaseEvents, func(a, b *Event) int { return cmp.Compare(a.Start, b.Start) })
		databaseEvents = c.checkSuspensions(databaseEvents)
		for _, event := range databaseEvents {
			c.summary.addEvent(event)
			c.checkResult(event)
		}
		owners := c.listOwners(databaseEvents)
		c.countTakeovers(databaseEvents, owners)
		c.checkTakeoverTimes(databaseEvents, owners)
		c.checkHandovers(databaseEvents, owners)
		c.checkEvictions(databaseEvents, owners)
		c.countSettlements(databaseEvents)
		if log := c.buildLog(name, databaseEvents, owners); log != nil {
			c.checkTransactions(databaseEvents, log)
			c.checkReads(databaseEvents, log)
			c.checkFences(databaseEvents, log, owners)
		}
	}
	c.checkTraffic()
	return c.summary, c.violations
}

func (c *checker) addViolation(rule Rule, message string, events ...*Event) {
	c.violations = append(c.violations, Violation{rule, message, events})
}

// isBefore reports whether first ended before second started, on any two clocks.
func (c *checker) isBefore(first, second *Event) bool {
	return first.End+c.ClockTolerance < second.Start
}

func (c *checker) checkTraffic() {
	summary := &c.summary
	for _, count := range []struct {
		name            string
		actual, minimum int
	}{
		{"commits", summary.CommitCount, c.MinCommitCount},
		{"takeovers", summary.TakeoverCount, c.MinTakeoverCount},
		{"moves of a log", summary.MoveCount, c.MinMoveCount},
		{"takeovers of a moved log", summary.MovedTakeoverCount, c.MinMovedTakeoverCount},
		{"settlements", summary.SettlementCount, c.MinSettlementCount},
		{"handovers", summary.HandoverCount, c.MinHandoverCount},
		{"evictions", summary.EvictionCount, c.MinEvictionCount},
		{"passes of run-ahead", summary.MaxRunAheadPassCount, c.MinRunAheadPassCount},
		{"reads with mode=ro", summary.ReadOnlyViewCount, c.MinReadOnlyViewCount},
		{"reads of a snapshot or a clone", summary.CopyViewCount, c.MinCopyViewCount},
		{"WAL commits", summary.WALCommitCount, 1},
		{"rollback journal commits", summary.CommitCount - summary.WALCommitCount, 1},
		{"multi-stripe commits", summary.MultiStripeCommitCount, 1},
		{"commits in a shared process", summary.SharedProcessCommitCount, 1},
		{"commits on a second connection", summary.SecondConnectionCommitCount, 1},
	} {
		if count.actual < count.minimum {
			c.addViolation(Traffic, fmt.Sprintf("the history has %d %s, expected at least %d", count.actual, count.name, count.minimum))
		}
	}
}
