package main

import (
	"encoding/json"
	"encoding/xml"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func parsePlan(t *testing.T, shape string, nodeCount int, arguments ...string) (*plan, error) {
	t.Helper()
	command := &cobra.Command{}
	flags := addPlanFlags(command)
	require.NoError(t, command.ParseFlags(arguments))
	return flags.createPlan(shape, nodeCount, nodeCount)
}

func TestFleetPlanOffersTheMeanRateAndSpreadsAFailedRack(t *testing.T) {
	p, err := parsePlan(t, "fleet", 120, strings.Fields(
		"--plan plans/fleet.plan --reference-program true --rate 50 --database-skew 0.5 --process-skew 0.1 --medium-rows 10000 --wide-rate 2 --large-every 5")...)
	require.NoError(t, err)
	counts, rates := map[series]int{}, map[series]float64{}
	for index, rate := range p.computeRates(&p.Phases[0].Load) {
		counts[p.getSeries(index)]++
		rates[p.getSeries(index)] += rate
	}
	require.Equal(t, map[series]int{seriesSmall: 39640, seriesLarge: 60, seriesWide: 300}, counts)
	require.InDelta(t, 2e6, rates[seriesSmall]+rates[seriesLarge], 1)
	require.InDelta(t, 600, rates[seriesWide], 1)

	databaseCounts := make([]int, 300)
	for _, owner := range p.listOwners(len(p.Phases)) {
		databaseCounts[owner]++
	}
	require.Zero(t, slices.Max(databaseCounts[150:180]))
	require.LessOrEqual(t, slices.Max(databaseCounts), 149)

	p, err = parsePlan(t, "quarter", 30, "--plan", "plans/operations.plan")
	require.NoError(t, err)
	require.Equal(t, []int{9, 19, 29}, p.listFaultyNodes(&p.Phases[len(p.Phases)-1].Event))
}

func TestInvalidPhaseNamesItsFlag(t *testing.T) {
	for text, expected := range map[string]string{
		"--duration 1500ms":                    "whole seconds",
		"--node-fault burn --nodes 1":          "--node-fault is burn",
		"--node-fault kill":                    "--nodes is []",
		"--node-fault kill --nodes 1,5":        "--nodes is [1 5]",
		"--app-fault lose":                     "--app-fault is lose",
		"--app-fault kill --app-rack 1":        "--app-rack is 1",
		"--app-fault kill --loaded-successors": "--loaded-successors",
		"--tenant vacuum":                      "--tenant is vacuum",
		"--reference":                          "--reference-program",
	} {
		_, err := parsePlan(t, "server", 5, "--phase", text)
		require.ErrorContains(t, err, expected)
	}
	_, err := parsePlan(t, "pool", 5, "--phase", "--app-fault kill")
	require.ErrorContains(t, err, "--connections is 8")
}

func TestMergedHistogramHasPercentilesWithinOnePercent(t *testing.T) {
	var halves [2]histogram
	for microseconds := 100_000; microseconds > 0; microseconds-- {
		halves[microseconds/50_001].addLatency(time.Duration(microseconds) * time.Microsecond)
	}
	halves[1].addHistogram(&halves[0])
	require.EqualValues(t, 100_000, halves[1].countLatencies())
	for _, percent := range []float64{1, 50, 99} {
		require.InEpsilon(t, percent, halves[1].getPercentile(percent), 0.01)
	}
}

func TestRebuildRateOmitsLostNodesAndTheLostTimeout(t *testing.T) {
	p, err := parsePlan(t, "server", 5, "--phase", "--warmup 0s --duration 10s --node-fault lose --nodes 1")
	require.NoError(t, err)
	record := &machineRecord{Seconds: make([]secondRecord, p.getEnd()), Phases: make([]phaseRecord, 1)}
	record.Seconds[5].CopiedSize, record.Seconds[7].CopiedSize = 500e6, 700e6
	expected := result{Measure: "Rebuild per remaining node", Value: "100 MB/s for 3 s", Target: "145 MB/s", Verdict: "MISSED"}
	require.Contains(t, (&run{plan: p, records: []*machineRecord{record}}).evaluatePhase(0, 0), expected)
}

func TestPlanVerifiesEveryDatabaseAcrossFaults(t *testing.T) {
	t.Parallel()
	fleetPath, directory := buildPrograms(t, harness.BuildExtension(t)), t.TempDir()
	planPath, jsonPath, plotPath := filepath.Join(directory, "plan"), filepath.Join(directory, "report.json"), filepath.Join(directory, "plot.svg")
	require.NoError(t, os.WriteFile(planPath, []byte(`# One process is in each of the racks 0, 3 and 6.
		--warmup 2s --duration 4s --recovery 1s --app-fault pause --app-rack 3 --tenant import
		--warmup 0s --duration 5s --app-fault kill --app-rack 6 --loaded-successors --node-fault kill --nodes 4`), 0o600))
	runFleet := func(arguments string, initFlags ...string) (merged report, err error) {
		output, err := harness.NewCommand(t, fleetPath, slices.Concat(strings.Fields(arguments), []string{"--json", jsonPath, "--plot", plotPath}, initFlags)...).CombinedOutput()
		t.Logf("fleet %s:\n%s", arguments, output)
		content, jsonErr := os.ReadFile(jsonPath)
		image, plotErr := os.ReadFile(plotPath)
		require.NoError(t, errors.Join(jsonErr, plotErr, json.Unmarshal(content, &merged), xml.Unmarshal(image, &struct{}{})))
		return merged, err
	}
	merged, err := runFleet("loopback quarter --processes 3 --databases 9 --rate 20 --medium-rows 7000 --wide-rate 2 --large-every 2 --large-rows 8000 --set-up 12s --plan "+
		planPath+" --output "+directory, "--", "--lease", "2s")
	require.NoError(t, err)
	require.Equal(t, 10, merged.VerifiedCount)
	for _, current := range merged.Phases {
		index := slices.IndexFunc(current.Results, func(row result) bool { return row.Measure == "First commit of a successor" })
		require.Contains(t, current.Results[index].Value, "3 of 3 databases")
		require.Positive(t, min(current.Inherited.CommitCount, current.Large.CommitCount, current.Wide.CommitCount))
		require.Positive(t, min(current.Cost.StorageCPUMicroseconds, current.Cost.ClientCPUMicroseconds, current.StorageBusyPercent))
	}

	var names []string
	for _, row := range merged.Times {
		names = append(names, row.Name)
		require.Positive(t, row.LimitSeconds, row.Name)
		require.Positive(t, row.AppPercent.Computing, row.Name)
	}
	require.Equal(t, []string{"Fill", "Open all", "0", "0: take over", "1", "1: take over", "Read and verify"}, names)
	require.Positive(t, min(merged.Times[2].Commit.Waits.CommitMilliseconds, merged.Times[2].Commit.Flush, merged.Times[2].Commit.NodeAppend))

	// The killed process's databases have other owners, but their history begins on its machine.
	require.NoError(t, os.Remove(filepath.Join(directory, "7"+recordSuffix)))
	merged, err = runFleet("report " + directory)
	require.Error(t, err)
	require.Equal(t, []string{"machine 7 has no record"}, merged.MachineProblems)
	require.Equal(t, 7, merged.VerifiedCount)
}
