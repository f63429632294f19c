package history

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// testHistory maps a label to an event.
type testHistory map[string]*Event

func (h testHistory) addEvent(label string, startSecond int, event Event) {
	event.Database, event.Process = "orders", event.Session
	event.Start = time.Duration(startSecond) * time.Second
	event.End = event.Start + time.Second/2
	h[label] = &event
}

// createValidHistory has three owners. The first is killed in a commit that is
// applied. The second is paused, and its next commit fails.
func createValidHistory() testHistory {
	h := testHistory{}
	h.addEvent("open 1", 1, Event{Kind: Open, Session: 1, Epoch: 1})
	h.addEvent("read 1", 2, Event{Kind: Read, Session: 1})
	h.addEvent("commit 10", 3, Event{Kind: Commit, Session: 1, Transaction: 10, Digest: 1, IsWAL: true, IsSharedProcess: true})
	h.addEvent("rollback 11", 4, Event{Kind: Rollback, Session: 1, Transaction: 11, Parent: 10, Digest: 2})
	h.addEvent("commit 12", 5, Event{Kind: Commit, Session: 1, Transaction: 12, Parent: 10, Digest: 4, Code: CodeKilled})
	h.addEvent("kill 1", 6, Event{Kind: Kill, Session: 1})
	h.addEvent("open 2", 100, Event{Kind: Open, Session: 2, Epoch: 3})
	h["kill 1"].End = 90 * time.Second
	h.addEvent("read 2", 101, Event{Kind: Read, Session: 2, Transaction: 12, Digest: 5})
	h.addEvent("commit 20", 102, Event{Kind: Commit, Session: 2, Transaction: 20, Parent: 12, Digest: 8, Connection: 1, IsMultiStripe: true})
	h.addEvent("pause 2", 103, Event{Kind: Pause, Session: 2})
	h.addEvent("open 3", 110, Event{Kind: Open, Session: 3, Epoch: 4})
	h.addEvent("read 3", 111, Event{Kind: Read, Session: 3, Transaction: 20, Digest: 13})
	h.addEvent("commit 21", 112, Event{Kind: Commit, Session: 2, Transaction: 21, Parent: 20, Digest: 16, Code: sqlclient.CodeIOError})
	h.addEvent("audit", 120, Event{Kind: Audit, Session: 3, Transaction: 20, Digest: 13})
	h.addEvent("view", 7, Event{Kind: View, Source: ReadOnly, Transaction: 10, Digest: 1})
	h.addEvent("snapshot", 9, Event{Kind: View, Source: Snapshot, Transaction: 12, Digest: 5})
	return h
}

func (h testHistory) setResult(label string, transaction, digest int64) {
	h[label].Transaction, h[label].Digest = transaction, digest
}

func (h testHistory) addOutage(startSecond, endSecond time.Duration) {
	h["outage"] = &Event{Kind: Outage, Start: startSecond * time.Second, End: endSecond * time.Second}
}

func (h testHistory) checkEvents() (Summary, []Violation) {
	return h.checkEventsAtScale(2 * time.Second)
}

func (h testHistory) checkEventsAtScale(timeScale time.Duration) (Summary, []Violation) {
	var events []*Event
	for _, event := range h {
		events = append(events, event)
	}
	return Check(events, Options{Lease: 2 * time.Second, TimeScale: timeScale, MinCommitCount: 2, MinTakeoverCount: 2})
}

func TestCheckAcceptsValidHistory(t *testing.T) {
	summary, violations := createValidHistory().checkEvents()
	expected := Summary{
		CommitCount: 2, WALCommitCount: 1, MultiStripeCommitCount: 1, AppliedUnacknowledgedCount: 1, AbsentUnacknowledgedCount: 1,
		SharedProcessCommitCount: 1, SecondConnectionCommitCount: 1,
		OpenCount: 3, TakeoverCount: 2, ReadCount: 4, KillCount: 1, PauseCount: 1, IOErrorCount: 1, ReadOnlyViewCount: 1, CopyViewCount: 1,
		MaxKillToOpenTime: 10500 * time.Millisecond, MaxOperationTime: time.Second / 2,
	}
	if len(violations) > 0 || summary != expected {
		t.Fatalf("violations are %v and the summary is %v, expected none and %v", violations, summary, expected)
	}
}

func TestCheckRejectsInvalidHistories(t *testing.T) {
	for name, test := range map[string]struct {
		expected Rule
		modify   func(testHistory)
	}{
		"lost commit": {P1, func(h testHistory) { h.setResult("read 3", 12, 5); h.setResult("audit", 12, 5) }},
		"fenced commit is acknowledged and absent": {P1, func(h testHistory) { h["commit 21"].Code = CodeOK }},
		"fenced commit is applied":                 {P2, func(h testHistory) { delete(h, "read 3"); h.setResult("audit", 21, 29) }},
		"commit in flight is applied after the next owner's read": {P2, func(h testHistory) {
			h["commit 21"].Start = 103 * time.Second
			h.setResult("audit", 21, 29)
		}},
		"deleted snapshot is readable":                  {P1, func(h testHistory) { h["snapshot"].Kind = DeletedView }},
		"stale view":                                    {P3, func(h testHistory) { h.setResult("view", 0, 0) }},
		"view of a discarded commit":                    {P3, func(h testHistory) { h.setResult("view", 11, 3) }},
		"snapshot precedes an earlier view":             {P3, func(h testHistory) { h.setResult("view", 12, 5); h.setResult("snapshot", 10, 1) }},
		"partial snapshot":                              {P3, func(h testHistory) { h["snapshot"].Digest = 4 }},
		"view without a majority":                       {P4, func(h testHistory) { h.addOutage(7, 8) }},
		"equal epochs":                                  {P2, func(h testHistory) { h["open 3"].Epoch = 3 }},
		"decreasing epoch":                              {P2, func(h testHistory) { h["open 3"].Epoch = 2 }},
		"stale read":                                    {P3, func(h testHistory) { h.setResult("read 3", 12, 5) }},
		"unacknowledged commit is read and then absent": {P3, func(h testHistory) { h.setResult("read 3", 21, 29) }},
		"read of a future commit":                       {P3, func(h testHistory) { h.setResult("read 1", 10, 1) }},
		"partial transaction":                           {P3, func(h testHistory) { h["read 3"].Digest = 9 }},
		"unknown transaction":                           {P3, func(h testHistory) { h["audit"].Transaction = 99 }},
		"cycle":                                         {P3, func(h testHistory) { h["commit 10"].Parent = 20 }},
		"rollback is applied":                           {P3, func(h testHistory) { h["commit 12"].Parent = 11 }},
		"integrity_check fails":                         {P3, func(h testHistory) { h["read 2"].Damage = "page 3 is never used" }},
		"SQLITE_BUSY is applied":                        {P4, func(h testHistory) { h["commit 12"].Code = sqlclient.CodeBusy }},
		"other result code":                             {P4, func(h testHistory) { h["commit 21"].Code = sqlclient.CodeCantOpen }},
		"writer crashes":                                {P4, func(h testHistory) { h["commit 21"].Code = CodeCrashed }},
		"operation hangs":                               {P4, func(h testHistory) { h["commit 21"].End += time.Minute }},
		"fenced owner reads":                            {P4, func(h testHistory) { h["read 3"].Session = 2 }},
		"open without a majority":                       {P4, func(h testHistory) { h.addOutage(109, 111) }},
		"read after the lease":                          {P4, func(h testHistory) { h.addOutage(115, 125) }},
		"late takeover":                                 {P5, func(h testHistory) { h["kill 1"].End = 60 * time.Second }},
		"no final read":                                 {P5, func(h testHistory) { h["audit"].Code = sqlclient.CodeIOError }},
		"commit with two nodes":                         {P6, func(h testHistory) { h.addOutage(102, 103) }},
		"commit with two copies":                        {P6, func(h testHistory) { h["read 2"].TwoCopyCommitCount = 1 }},
		"too few commits":                               {Traffic, func(h testHistory) { h["commit 10"].Code = CodeKilled }},
		"no commit in WAL mode":                         {Traffic, func(h testHistory) { h["commit 10"].IsWAL = false }},
		"no multi-stripe commit":                        {Traffic, func(h testHistory) { h["commit 20"].IsMultiStripe = false }},
		"no commit in a shared process":                 {Traffic, func(h testHistory) { h["commit 10"].IsSharedProcess = false }},
		"no commit on a second connection":              {Traffic, func(h testHistory) { h["commit 20"].Connection = 0 }},
		"too few takeovers":                             {Traffic, func(h testHistory) { h.addEvent("close 2", 104, Event{Kind: Close, Session: 2}) }},
		"empty history":                                 {Traffic, func(h testHistory) { clear(h) }},
	} {
		t.Run(name, func(t *testing.T) {
			h := createValidHistory()
			test.modify(h)
			_, violations := h.checkEvents()
			if !slices.ContainsFunc(violations, func(violation Violation) bool { return violation.Rule == test.expected }) {
				t.Fatalf("violations are %v, expected one of %s", violations, test.expected)
			}
		})
	}
}

func TestLoadFilesMergesHistoriesAndRejectsTruncatedLines(t *testing.T) {
	h, directory := createValidHistory(), t.TempDir()
	for name, content := range map[string]string{"a": h["open 1"].String(), "b": h["audit"].String(), "truncated": h["audit"].String()[:20]} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	events, err := LoadFiles(filepath.Join(directory, "a"), filepath.Join(directory, "b"))
	if expected := []*Event{h["open 1"], h["audit"]}; err != nil || !reflect.DeepEqual(events, expected) {
		t.Errorf("LoadFiles returned %v and error %v, expected %v", events, err, expected)
	}
	if _, err := LoadFiles(filepath.Join(directory, "truncated")); err == nil {
		t.Error("LoadFiles accepted a truncated line")
	}
}
