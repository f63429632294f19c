package backup

import (
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestLossThatAnAuditHasFoundFailsVerifyAndRestore(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.executeAndClose("orders", createTable)
	running := s.startService()
	running.waitUntilCurrent()
	s.waitForAnnouncements()
	// Only the log has the commit, until the audit has failed.
	s.refuseWrites("/series/")
	s.StartClient(harness.Driver, "orders").MustExecute(insertRows(1))
	running.waitUntilCurrent()
	restoreArguments := []string{"orders", "--output", filepath.Join(t.TempDir(), "restored.db"), "--overwrite", formatTimeFlag(time.Now())}
	s.mustRunBackup("restore", restoreArguments...)
	keys := s.server.listKeys("production/log/")
	s.server.editObjects(func(objects map[string][]byte) {
		for _, key := range keys {
			delete(objects, key)
		}
	})
	running.waitForMetric("lag_seconds", func(lag float64) bool { return math.IsInf(lag, 1) })
	s.server.setFaults(nil)
	s.waitForRestore()
	running.stop()

	_, err := s.tryBackup(s.server.intactURL, "restore", restoreArguments...)
	require.ErrorContains(t, err, "has lost the record")
	_, err = s.tryBackup(s.server.intactURL, "verify")
	require.Error(t, err)
	s.mustRunBackup("prune", "--retain", "0s")
	s.mustRunBackup("verify")
	require.NoError(t, s.checkRestore(s.server.intactURL))
}
