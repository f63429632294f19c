package main

import (
	"encoding/json"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestAssignmentsCoverEveryDatabaseAtTheMeanRate(t *testing.T) {
	s := &scenario{AppCount: 4, DatabaseCount: 50, SmallRowCount: 1, MediumRowCount: 2, LargeRowCount: 3, LargeAppPeriod: 2, Rate: 3, RateSkew: 1}
	rowCounts, sizeCounts, totalRate := map[int]int{}, map[int]int{}, 0.0
	for processIndex := range s.AppCount {
		for _, assigned := range s.listAssignments(processIndex) {
			rowCounts[assigned.Index] = assigned.RowCount
			sizeCounts[assigned.RowCount]++
			totalRate += assigned.Rate
		}
	}
	if len(rowCounts) != 50 || sizeCounts[1] != 40 || sizeCounts[2] != 8 || sizeCounts[3] != 2 || math.Abs(totalRate-150) > 1e-6 {
		t.Errorf("the assignments have %d databases, sizes %v and rate %g; expected 50, 40 small, 8 medium, 2 large and 150", len(rowCounts), sizeCounts, totalRate)
	}
}

func TestPeriodFollowsTheFinalRate(t *testing.T) {
	s := &scenario{Rate: 2, FinalRate: 8, IdleDuration: 10 * time.Second, Duration: 40 * time.Second}
	for offset, expected := range map[time.Duration]time.Duration{10 * time.Second: time.Second, 40 * time.Second: time.Second / 4} {
		if period := s.getPeriod(1, s.getTime(offset)); period != expected {
			t.Errorf("the period at %v is %v, expected %v", offset, period, expected)
		}
	}
}

func TestVerificationComparesSuccessorWithPredecessor(t *testing.T) {
	predecessor := databaseRecord{Acknowledged: bench.Digest{EventCount: 5}, Attempted: bench.Digest{EventCount: 6}, HasInitialDigest: true}
	for eventCount, expectedCount := range map[uint64]int{4: 0, 5: 1, 6: 1, 7: 0} {
		r := &run{scenario: scenario{AppCount: 1, FailingCount: 1}, apps: map[int]*appRecord{
			0: {Databases: []databaseRecord{predecessor}},
			1: {Databases: []databaseRecord{{IsScanned: true, Content: bench.Digest{EventCount: eventCount}}}},
		}}
		if verifiedCount, problems := r.verifyDatabases(); verifiedCount != expectedCount || len(problems) != 1-expectedCount {
			t.Errorf("%d inherited events: %d verified with problems %q, expected %d verified", eventCount, verifiedCount, problems, expectedCount)
		}
		delete(r.apps, 0)
		if verifiedCount, problems := r.verifyDatabases(); verifiedCount != 0 || len(problems) != 1 {
			t.Errorf("without the failing process's record: %d verified with problems %q, expected 0 and one problem", verifiedCount, problems)
		}
	}
}

func TestDatabaseIsVerifiedAfterAnError(t *testing.T) {
	createRecord := func(acknowledged, attempted, content bench.Digest, hasInitialDigest bool) databaseRecord {
		return databaseRecord{Error: "timeout", Acknowledged: acknowledged, Attempted: attempted, HasInitialDigest: hasInitialDigest, IsScanned: true, Content: content}
	}
	withEvents := func(count uint64) bench.Digest { return bench.Digest{EventCount: count} }
	filled := bench.Digest{AccountCount: 100}
	predecessor := createRecord(withEvents(10), withEvents(11), bench.Digest{}, true)
	for _, test := range []struct {
		name          string
		owners        []databaseRecord
		expectedCount int
	}{
		{"the failed commit is absent", []databaseRecord{createRecord(withEvents(5), withEvents(6), withEvents(5), true)}, 1},
		{"the failed commit is present", []databaseRecord{createRecord(withEvents(5), withEvents(6), withEvents(6), true)}, 1},
		{"an acknowledged commit is lost", []databaseRecord{createRecord(withEvents(5), withEvents(6), withEvents(4), true)}, 0},
		{"the database is unreadable", []databaseRecord{{Error: "timeout"}}, 0},
		{"the failed preload is absent", []databaseRecord{createRecord(bench.Digest{}, filled, bench.Digest{}, false)}, 1},
		{"the close after the preload failed", []databaseRecord{createRecord(filled, filled, bench.Digest{AccountCount: 100, AccountHashSum: 7}, false)}, 1},
		{"the acknowledged preload is lost", []databaseRecord{createRecord(filled, filled, bench.Digest{}, false)}, 0},
		{"both owners' failed commits are present", []databaseRecord{predecessor, createRecord(withEvents(2), withEvents(3), withEvents(14), false)}, 1},
		{"the successor's commit is lost", []databaseRecord{predecessor, createRecord(withEvents(2), withEvents(3), withEvents(11), false)}, 0},
	} {
		r := &run{scenario: scenario{AppCount: 1, FailingCount: len(test.owners) - 1}, apps: map[int]*appRecord{}}
		for processIndex, owner := range test.owners {
			r.apps[processIndex] = &appRecord{Databases: []databaseRecord{owner}}
		}
		if verifiedCount, problems := r.verifyDatabases(); verifiedCount != test.expectedCount || len(problems) != 2-test.expectedCount {
			t.Errorf("%s: %d verified with problems %q, expected %d verified and the error reported", test.name, verifiedCount, problems, test.expectedCount)
		}
	}
}

func TestSuccessorTakesOverAndEveryDatabaseIsVerified(t *testing.T) {
	cluster, fleetPath := harness.StartCluster(t, "--lease", "2s"), harness.BuildProgram(t, "./bench/fleet")
	runLoad := func(expectedCount int, flags string) (result report) {
		directory := t.TempDir()
		arguments := strings.Fields("load --apps 2 --databases 6 --large-every 0 --wide-rate 0 --medium-rows 2000 --rate 10 " + flags)
		if output, err := cluster.NewCommand(fleetPath, append(arguments, "--output", directory)...).CombinedOutput(); err != nil {
			t.Fatalf("fleet %q: %v\n%s", arguments, err, output)
		}
		// The exit status also depends on the speed of the set-up, so only the report counts.
		output, _ := cluster.NewCommand(fleetPath, "report", directory).Output()
		if err := json.Unmarshal(output, &result); err != nil || result.VerifiedCount != expectedCount {
			t.Fatalf("fleet report returned %v, expected %d verified databases:\n%s", err, expectedCount, output)
		}
		return result
	}
	runLoad(6, "--create")
	// The set-up of each database fails, since they have tables, and none holds the expected zero rows.
	if result := runLoad(0, "--create"); result.ProblemCount != 12 || !strings.Contains(result.Problems[0], "it holds") {
		t.Errorf("a second --create has the problems %q, expected an error and a wrong content for each of 6 databases", result.Problems)
	}
	result := runLoad(6, "--watch-node 1 --failing 1 --fail-at 5s --duration 11s --start "+strconv.FormatInt(time.Now().Unix()+1, 10))
	if result.Takeover == nil || result.Takeover.DatabaseCount != 3 {
		t.Errorf("takeover is %+v, expected 3 databases", result.Takeover)
	}
	if all := result.Windows[0].Series; all["successor_small_watched"] != all["successor_small"] {
		t.Errorf("the series are %+v, expected equal ones for the successor, since node 1 is in every group", all)
	}
}
