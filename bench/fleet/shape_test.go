package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// buildPrograms returns the path of a fleet command that has the other programs beside it.
func buildPrograms(t *testing.T, extensionPath string) string {
	t.Helper()
	directory := t.TempDir()
	sourcePaths, err := filepath.Glob(filepath.Join(harness.GetRootDirectory(), "bench/host/*.c"))
	require.NoError(t, err)
	harness.MustRunCommand(t, harness.NewCommand(t, "cc", append(sourcePaths, "-o", filepath.Join(directory, "fleet-host"), "-lsqlite3", "-lm", "-pthread")...))
	harness.MustRunCommand(t, harness.NewCommand(t, "cp", harness.BuildProgram(t, "./bench/fleet"), harness.BuildProgramWithoutRace(t, "./cmd/picket"), extensionPath, directory))
	return filepath.Join(directory, "fleet")
}

func collectReports(t *testing.T, fleetPath, arguments string) (reports []bench.Report, err error) {
	t.Helper()
	jsonPath := filepath.Join(t.TempDir(), "reports.json")
	output, err := harness.NewCommand(t, fleetPath, append(strings.Fields(arguments), "--json", jsonPath)...).CombinedOutput()
	t.Logf("fleet %s:\n%s", arguments, output)
	content, readErr := os.ReadFile(jsonPath)
	require.NoError(t, readErr)
	for decoder := json.NewDecoder(bytes.NewReader(content)); decoder.More(); {
		reports = append(reports, bench.Report{})
		require.NoError(t, decoder.Decode(&reports[len(reports)-1]))
	}
	return reports, err
}

func TestShapeReportsPhasesAndAFault(t *testing.T) {
	t.Parallel()
	fleetPath := buildPrograms(t, harness.BuildExtension(t))
	for _, flags := range []string{"--fault pause", "--fault kill --driver --journal-mode wal"} {
		reports, err := collectReports(t, fleetPath, "run slice --databases 4 --processes 2 --rate 50 --process-skew 1 --seed 1 --warmup 200ms --duration 1s "+flags)
		require.NoError(t, err)
		require.Len(t, reports, 2)
		healthy, faulty := reports[0], reports[1]
		require.Equal(t, []int{4, 5, 4}, []int{healthy.VerifiedCount, healthy.SampledNodeCount, faulty.SampledNodeCount})
		require.Less(t, healthy.CommitCount, int64(330), "the schedule has about 240 transactions")
		require.Positive(t, min(healthy.StorageCPUMicroseconds, healthy.ClientCPUMicroseconds, healthy.MachineCounters["shared"]["cpu_us"]))
		require.GreaterOrEqual(t, healthy.WorstProcess.P99Milliseconds, healthy.P50Milliseconds)
		require.Zero(t, faulty.RecordShares[slices.Index(healthy.RecordShares, slices.Max(healthy.RecordShares))], "the fault must hit the busiest node")
	}
}

func TestWipeReportsTheRecovery(t *testing.T) {
	t.Parallel()
	reports, err := collectReports(t, buildPrograms(t, harness.BuildExtension(t)), "run lone --rate 50 --warmup 0s --duration 1s --fault kill --fault wipe")
	require.NoError(t, err)
	require.Len(t, reports, 3)
	require.Nil(t, reports[0].Recovery)
	require.Zero(t, reports[1].Recovery.VotingSeconds+reports[1].Recovery.HealthySeconds)
	require.Positive(t, reports[2].Recovery.VotingSeconds)
}

func TestHostVerifiesEachWorkload(t *testing.T) {
	t.Parallel()
	fleetPath := buildPrograms(t, harness.BuildExtension(t))
	for _, workload := range []string{"wide", "index", "reopen", "cold"} {
		reports, err := collectReports(t, fleetPath, "run lone --rows 7000 --warmup 0s --duration 300ms --workload "+workload)
		require.NoError(t, err)
		require.True(t, reports[0].IsVerified && reports[0].CommitCount > 0)
	}
}

func TestCustomerShapeRunsItsJobsBehindTheDelay(t *testing.T) {
	t.Parallel()
	fleetPath := buildPrograms(t, harness.BuildExtension(t))
	const flags = " --databases 1 --processes 1 --rows 500 --write-buffer-mib 0 --page-cache-percent 0 --warmup 0s --duration 2s --round-trip 20ms"
	reports, err := collectReports(t, fleetPath, "run customer --job-interval 200ms --begin deferred"+flags)
	require.NoError(t, err)
	require.True(t, reports[0].IsVerified)
	require.Positive(t, min(reports[0].CommitCount, reports[0].Jobs[bench.JobRetention].CommitCount, reports[0].Jobs[bench.JobReport].CommitCount))
	require.GreaterOrEqual(t, reports[0].P50Milliseconds, 20.0)

	reports, err = collectReports(t, fleetPath, "run customer --job-interval 0 --workload index --begin none --driver"+flags)
	require.NoError(t, err)
	require.True(t, reports[0].IsVerified && reports[0].CommitCount > 0)
	require.GreaterOrEqual(t, reports[0].P50Milliseconds, 20.0)
}

func TestPoolSharesArrivalsAndVerifiesEachConnection(t *testing.T) {
	t.Parallel()
	fleetPath := buildPrograms(t, harness.BuildExtension(t))
	for _, flags := range []string{"", "--driver", "--driver --workload reopen"} {
		reports, err := collectReports(t, fleetPath, "run pool --databases 2 --rows 100 --rate 100 --seed 1 --warmup 0s --duration 500ms --phase=--journal-mode=wal --phase= "+flags)
		require.NoError(t, err)
		require.Len(t, reports, 2)
		for _, report := range reports {
			require.Equal(t, []int{8, 2}, []int{report.ConnectionCount, report.VerifiedCount})
			require.Positive(t, report.CommitCount)
			require.Less(t, report.CommitCount, int64(150), "the schedules have about 100 transactions")
		}
	}
}

// Every tenth commit has an unknown outcome, and half of those are stored.
func TestPoolIsVerifiedAfterUnknownOutcomes(t *testing.T) {
	t.Parallel()
	fleetPath := buildPrograms(t, harness.BuildPatchedExtension(t, harness.Patch{
		Path: "internal/client/volume/transaction.go", Function: "Commit", Declarations: "var commitCount int",
		Statement: `if commitCount++; commitCount%10 == 0 { if commitCount%20 == 0 { _ = t.commitBlocks() }; t.Rollback(); return quorum.ErrUnknownOutcome }`,
	}))
	reports, _ := collectReports(t, fleetPath, "run pool --rows 100 --warmup 0s --duration 3s") // Errors fail the run.
	require.NotEmpty(t, reports[0].Problems)
	require.Equal(t, 1, reports[0].VerifiedCount)
}

func TestHostDetectsLostCommits(t *testing.T) {
	t.Parallel()
	fleetPath := buildPrograms(t, harness.BuildPatchedExtension(t, harness.Patch{
		Path: "internal/client/volume/transaction.go", Function: "Commit", Statement: "if t.committer.state.getSize() > 0 { t.Rollback(); return nil }",
	}))
	for _, shape := range []string{"lone", "pool"} {
		reports, err := collectReports(t, fleetPath, "run "+shape+" --rows 100 --warmup 0s --duration 300ms")
		require.Error(t, err)
		require.Equal(t, []string{"1 databases are not verified"}, reports[0].Problems)
	}
}
