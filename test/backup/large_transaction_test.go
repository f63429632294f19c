package backup

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// The bucket refuses every new point, so a restore has only the log.
func TestKnownBugLogLacksTransactionsInChunks(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.executeAndClose("orders", createTable)
	running := s.startService()
	running.waitUntilCurrent()
	s.waitForAnnouncements()
	s.refuseWrites("/series/")
	owner, path := s.StartClient(harness.Driver, "orders"), filepath.Join(t.TempDir(), "restored.db")
	compareRestore := func(expectedHash string) error {
		_, err := s.tryBackup(s.server.intactURL, "restore", "orders", "--output", path, "--overwrite")
		if err == nil && hashFile(t, path) != expectedHash {
			return errors.New("the backup lacks the commit")
		}
		return err
	}
	owner.MustExecute(insertRows(100))
	expectedHash := s.hashDatabase("orders")
	harness.WaitUntil(t, harness.DefaultTimeout, func() error { return compareRestore(expectedHash) })
	owner.MustExecute(insertRows(5000))
	owner.MustClose()
	running.stop()
	_, err := s.tryBackup(s.server.intactURL, "verify")
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "a large transaction leaves a gap in the backup", compareRestore(s.hashDatabase("orders")))
}
