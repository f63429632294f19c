package simulation

import (
	"flag"
	"testing"

	"github.com/pumice-fleetworks/picket/test/harness"
)

var mutationSeedCountFlag = flag.Uint64("mutation-seeds", 0, "the number of seeds within which TestIncidentMutations expects a failure")

func listIncidentMutations() []mutation {
	createMutation := func(name, path, function, statement string) mutation {
		return mutation{name: name, patch: harness.Patch{Path: "internal/" + path, Function: function, Statement: statement}}
	}
	return []mutation{
		createMutation("timeline of each leader", "monitor/history.go", "startTimeline",
			"if stored, err := m.options.Store.LoadMap(ctx); stored != nil { return stored, err }"),
		createMutation("ticks in the comparison of positions", "protocol/placement/history.go", "CoversPosition",
			"if position.Tick <= h.Tick && h.findTimeline(position.TimelineID) >= 0 { return true }"),
		createMutation("positions on connections", "node/diskhistory/tracker.go", "adoptHistory",
			"if current := t.current.Load(); current != nil { if _, err := current.MergeHistory(other); err != nil { return nil } }"),
		createMutation("position on the disk", "node/diskhistory/tracker.go", "GetDiskHistory",
			"if t.GetState() == Unverified { t.initial = placement.History{} }"),
		createMutation("client's change of history", "client/cluster/history.go", "changeHistory", "return"),
		createMutation("longest history of a restored map", "admin/status/history.go", "mergeStoredMaps", "stored = stored[:min(len(stored), 1)]"),
		createMutation("union of a recovery", "node/recovery.go", "copyUnion", "return wire.Floors{}, nil"),
		createMutation("required LSNs of a recovery", "monitor/recovery/damage.go", "computeRequiredLSN", "return 0"),
		createMutation("ID of a recovery", "protocol/placement/history.go", "HasMissedRecovery", "return false"),
		createMutation("abort of a recovery", "monitor/recovery/plan.go", "checkSameProcesses", "return nil"),
	}
}

// TestIncidentMutations checks that the seeds of TestIncidents fail without each rule for histories. By default it only builds the mutations.
func TestIncidentMutations(t *testing.T) {
	t.Parallel()
	worker := buildMutatedWorker(t, listIncidentMutations())
	for _, removed := range listIncidentMutations() {
		t.Run(removed.name, func(t *testing.T) {
			if *mutationSeedCountFlag == 0 {
				t.Skip("needs -mutation-seeds")
			}
			t.Parallel()
			mutated := worker
			mutated.environment = []string{mutationVariable + "=" + removed.name}
			for _, batch := range splitSeeds(incidentSeedOffset+*firstSeedFlag, *mutationSeedCountFlag) {
				if results, output, err := mutated.runSeeds(t.Context(), batch.start, batch.end-batch.start); err != nil {
					seed := batch.start + uint64(len(results))
					t.Logf("seed %d fails without the %s: %.400s", seed, removed.name, output)
					if _, output, err := worker.runSeeds(t.Context(), seed, 1); err != nil {
						t.Errorf("seed %d also fails without a mutation: %v\n%.4000s", seed, err, output)
					}
					return
				}
			}
			t.Errorf("%d seeds pass without the %s", *mutationSeedCountFlag, removed.name)
		})
	}
}
