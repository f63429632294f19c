package backup

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// recordedState is the content of "orders" from startTime, when it had a restore point, until endTime.
type recordedState struct {
	hash               string
	startTime, endTime time.Time
}

func TestRandomTimesOfAHistoryWithFaultsRestoreTheRecordedStates(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random, s, templatePath := rand.New(rand.NewPCG(seed, 0)), startSite(t, "--nodes", "5"), filepath.Join(t.TempDir(), "template.db")
	s.executeAndClose("template", createTable, insertRows(300))
	s.MustRunPicket("db", "export", "template", templatePath)
	s.MustRunPicket("db", "clone", "template", "orders")
	var snapshotHash string
	operations := []func(){
		func() {
			owner := s.StartClient(harness.Driver, "orders")
			owner.MustExecute("PRAGMA journal_mode=WAL", insertRows(20))
			owner.Kill()
		},
		func() { s.executeAndClose("orders", "DELETE FROM item WHERE id > 280", "VACUUM") },
		func() { s.MustRunPicket("db", "import", templatePath, "orders", "--overwrite") },
		func() {
			s.MustRunPicket("db", "delete", "orders", "--with-snapshots")
			s.MustRunPicket("db", "clone", "template", "orders")
		},
		func() {
			s.MustRunPicket("snapshot", "create", "orders", "saved")
			snapshotHash = s.hashDatabase("orders", "--snapshot", "saved")
		},
		func() {
			s.GetNode(random.IntN(5)).Kill()
			s.executeAndClose("orders", insertRows(5))
			s.runBackup("create")
			s.Start()
		},
	}
	var states []recordedState
	for _, index := range random.Perm(len(operations)) {
		running := s.startService()
		operations[index]()
		s.executeAndClose("orders", insertRows(5))
		require.NoError(t, running.Process.Kill())
		s.runBackup("create")
		startTime := time.Now()
		states = append(states, recordedState{s.hashDatabase("orders"), startTime, time.Now()})
	}
	for _, state := range states {
		limit := state.startTime.Add(time.Duration(random.Int64N(int64(state.endTime.Sub(state.startTime)))))
		require.Equal(t, state.hash, hashFile(t, s.restoreFile(formatTimeFlag(limit))))
	}
	require.Equal(t, snapshotHash, hashFile(t, s.restoreFile("--snapshot", "saved")))
	s.runBackup("verify")
}
