package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func (h testHistory) addFault(kind Kind, process int64, startSecond, endSecond time.Duration) {
	h[fmt.Sprint(kind, process, startSecond)] = &Event{Kind: kind, Database: "orders", Process: process, Start: startSecond * time.Second, End: endSecond * time.Second}
}

// addFailedOpens adds an open and a close, as the recorder makes them, for every two seconds.
func (h testHistory) addFailedOpens(startSecond, endSecond int) {
	for second := startSecond; second < endSecond; second += 2 {
		h.addEvent(fmt.Sprint("failed open ", second), second, Event{Kind: Open, Session: int64(100 + second), Code: sqlclient.CodeIOError})
		h.addEvent(fmt.Sprint("close ", second), second+1, Event{Kind: Close, Session: int64(100 + second)})
	}
}

// The first owner is killed at 60 s, and the second opens at 100.5 s. The lease is 2 s, so the limit is 32 s.
func TestTakeoverIsTimedFromTheOwnersFault(t *testing.T) {
	for name, test := range map[string]struct {
		isValid bool
		change  func(testHistory)
	}{
		"no other event": {false, func(testHistory) {}},
		"failed opens":   {false, func(h testHistory) { h.addFailedOpens(61, 99) }},
		"view": {false, func(h testHistory) {
			h.addEvent("view", 80, Event{Kind: View, Source: ReadOnly, Transaction: 12, Digest: 5})
		}},
		"long outage":                {true, func(h testHistory) { h.addOutage(70, 77) }},
		"short outage":               {false, func(h testHistory) { h.addOutage(80, 86) }},
		"long pause of a contender":  {true, func(h testHistory) { h.addFault(Pause, 9, 70, 79) }},
		"short pause of a contender": {false, func(h testHistory) { h.addFault(Pause, 9, 80, 88) }},
		"pause of one of two contenders": {false, func(h testHistory) {
			h.addFault(Pause, 9, 70, 79)
			h.addFailedOpens(61, 99)
		}},
		"closed and then killed owner": {true, func(h testHistory) { h.addEvent("close 1", 55, Event{Kind: Close, Session: 1}) }},
		"overlapping faults": {false, func(h testHistory) {
			h.addOutage(80, 86)
			h.addFault(Pause, 9, 80, 88)
		}},
		"contender killed in its open": {false, func(h testHistory) {
			h.addEvent("killed open", 80, Event{Kind: Open, Session: 9, Code: CodeKilled})
			h.addFault(Kill, 9, 80, 80)
		}},
		"lease of a contender killed in its open": {true, func(h testHistory) {
			h["kill 1"].End = 67 * time.Second
			h.addEvent("killed open", 80, Event{Kind: Open, Session: 9, Code: CodeKilled})
			h.addFault(Kill, 9, 80, 80)
		}},
		"contender killed beside a live owner": {true, func(h testHistory) {
			h["kill 1"].End = 90 * time.Second
			h.addFault(Kill, 9, 20, 20)
		}},
		"paused owner": {false, func(h testHistory) {
			h["kill 1"].End = 90 * time.Second
			h.addFault(Pause, 1, 20, 60)
			h.addFailedOpens(21, 59)
		}},
		"paused owner without a contender": {true, func(h testHistory) {
			h["kill 1"].End = 90 * time.Second
			h.addFault(Pause, 1, 20, 60)
		}},
		"closed owner": {false, func(h testHistory) {
			delete(h, "kill 1")
			h.addEvent("close 1", 60, Event{Kind: Close, Session: 1})
			h.addFailedOpens(61, 99)
		}},
	} {
		h := createValidHistory()
		h["kill 1"].End = 60 * time.Second
		test.change(h)
		_, violations := h.checkEventsAtScale(10 * time.Second)
		require.Equal(t, !test.isValid, slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == P5 }), "%s: %v", name, violations)
	}
}

func TestNoFaultExtendsTheLimitAtAShortTimeScale(t *testing.T) {
	h := createValidHistory()
	h["kill 1"].End = 60 * time.Second
	h.addOutage(70, 90)
	_, violations := h.checkEventsAtScale(MaxShortTimeScale)
	require.True(t, slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == P5 }), "violations are %v", violations)
}
