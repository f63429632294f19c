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

func (h testHistory) addDisruption(startSecond, endSecond time.Duration) {
	h[fmt.Sprint("disruption ", startSecond)] = &Event{Kind: Disruption, Start: startSecond * time.Second, End: endSecond * time.Second}
}

// replaceKillWithPause pauses the first owner from 60 s to 65 s.
func (h testHistory) replaceKillWithPause() {
	delete(h, "kill 1")
	h.addFault(Pause, 1, 60, 65)
	h.addFailedOpens(61, 99)
}

// The first owner is killed at 60 s, and the second opens at 100.5 s. The lease is 2 s, so the limit is 32 s.
func TestTakeoverIsTimedFromTheOwnersFault(t *testing.T) {
	const never, always = time.Hour, 0
	const longTimeScale = 10 * time.Second
	for name, test := range map[string]struct {
		// minValidTimeScale is the least time scale at which the history has no violation.
		minValidTimeScale time.Duration
		change            func(testHistory)
	}{
		"no other event":    {never, func(testHistory) {}},
		"open at the limit": {always, func(h testHistory) { h["kill 1"].End = 68500 * time.Millisecond }},
		"failed opens":      {never, func(h testHistory) { h.addFailedOpens(61, 99) }},
		"view": {never, func(h testHistory) {
			h.addEvent("view", 80, Event{Kind: View, Source: ReadOnly, Transaction: 12, Digest: 5})
		}},
		"long outage":      {longTimeScale, func(h testHistory) { h.addOutage(70, 79) }},
		"short outage":     {never, func(h testHistory) { h.addOutage(70, 78) }},
		"long disruption":  {longTimeScale, func(h testHistory) { h.addDisruption(70, 79) }},
		"short disruption": {never, func(h testHistory) { h.addDisruption(70, 78) }},
		"many short disruptions": {never, func(h testHistory) {
			for second := time.Duration(62); second < 98; second += 5 {
				h.addDisruption(second, second+1)
			}
		}},
		"late open after an outage": {never, func(h testHistory) { h.addOutage(60, 68) }},
		"no open before a disruption": {never, func(h testHistory) {
			h["kill 1"].End = 20 * time.Second
			h.addDisruption(53, 100)
		}},
		"long pause of a contender":  {longTimeScale, func(h testHistory) { h.addFault(Pause, 9, 70, 79) }},
		"short pause of a contender": {never, func(h testHistory) { h.addFault(Pause, 9, 80, 88) }},
		"pause of one of two contenders": {never, func(h testHistory) {
			h.addFault(Pause, 9, 70, 79)
			h.addFailedOpens(61, 99)
		}},
		"overlapping faults": {never, func(h testHistory) {
			h.addOutage(80, 86)
			h.addFault(Pause, 9, 80, 88)
		}},
		"contender killed in its open": {never, func(h testHistory) {
			h["kill 1"].End = 68 * time.Second
			h.addEvent("killed open", 80, Event{Kind: Open, Session: 9, Code: CodeKilled})
			h.addFault(Kill, 9, 80, 80)
		}},
		"contender killed beside a live owner": {always, func(h testHistory) {
			h["kill 1"].End = 90 * time.Second
			h.addFault(Kill, 9, 20, 20)
		}},
		"kill recorded before its open": {never, func(h testHistory) { h["kill 1"].Start, h["kill 1"].End = time.Second, h["open 1"].End-1 }},
		"owner killed in its close": {never, func(h testHistory) {
			h.addEvent("close 1", 59, Event{Kind: Close, Session: 1, Code: CodeKilled})
			h["kill 1"].Start = 60 * time.Second
		}},
		"owner killed after a failed close": {never, func(h testHistory) {
			h.addEvent("close 1", 55, Event{Kind: Close, Session: 1, Code: sqlclient.CodeIOError})
			h["kill 1"].Start = 60 * time.Second
		}},
		"closed and then killed owner without a contender": {always, func(h testHistory) {
			h.addEvent("close 1", 55, Event{Kind: Close, Session: 1})
			h["kill 1"].Start = 60 * time.Second
		}},
		"closed owner": {never, func(h testHistory) {
			delete(h, "kill 1")
			h.addEvent("close 1", 60, Event{Kind: Close, Session: 1})
			h.addFailedOpens(61, 99)
		}},
		"long pause of the owner": {never, func(h testHistory) {
			h["kill 1"].End = 90 * time.Second
			h.addFault(Pause, 1, 20, 60)
			h.addFailedOpens(21, 59)
			h.addEvent("later read", 61, Event{Kind: Read, Session: 1, Transaction: 12, Digest: 5})
		}},
		"paused owner without a contender": {always, func(h testHistory) {
			h["kill 1"].End = 90 * time.Second
			h.addFault(Pause, 1, 20, 60)
		}},
		"short pause of the owner": {never, testHistory.replaceKillWithPause},
		"owner fails and closes after its pause": {never, func(h testHistory) {
			h.replaceKillWithPause()
			h.addEvent("later read", 66, Event{Kind: Read, Session: 1, Code: sqlclient.CodeIOError})
			h.addEvent("close 1", 67, Event{Kind: Close, Session: 1})
		}},
		"owner continues after its pause": {always, func(h testHistory) {
			h.replaceKillWithPause()
			h.addEvent("later read", 66, Event{Kind: Read, Session: 1, Transaction: 12, Digest: 5})
		}},
	} {
		for _, timeScale := range []time.Duration{MaxShortTimeScale, longTimeScale} {
			t.Run(fmt.Sprint(name, " at ", timeScale), func(t *testing.T) {
				h := createValidHistory()
				h["kill 1"].End = 60 * time.Second
				test.change(h)
				_, violations := h.checkEventsAtScale(timeScale)
				// An owner that closes leaves the history one takeover short.
				violations = slices.DeleteFunc(violations, func(v Violation) bool { return v.Rule == Traffic && h["close 1"] != nil })
				if timeScale >= test.minValidTimeScale {
					require.Empty(t, violations)
					return
				}
				require.Len(t, violations, 1)
				require.Equal(t, P5, violations[0].Rule, violations[0])
			})
		}
	}
}
