package sqlite_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/prometheus/procfs"

	"github.com/pumice-fleetworks/picket/test/harness"
)

var largeSizeMiB = flag.Int("large.mib", 0, "run TestLargeTransactions with a database of this size; it needs about 12 times as much disk space")

const maxResidentSize = 512 << 20

// TestLargeTransactions is run with -large.mib=5000. Above 1024 the file also crosses SQLite's lock page.
func TestLargeTransactions(t *testing.T) {
	if *largeSizeMiB == 0 {
		t.Skip("set -large.mib to run this test")
	}
	runForEach(t, journalModes, func(t *testing.T, journalMode string) {
		cluster := harness.StartCluster(t)
		rowCount := *largeSizeMiB * 1024 // Four rows fill a page.
		writer := cluster.StartClient(harness.Extension, "large")
		writer.MustExecute("PRAGMA journal_mode="+journalMode, createItems)
		for _, step := range [][2]string{
			{"bulk load", insertItems("item", rowCount, 950)},
			{"CREATE INDEX", "CREATE INDEX by_prefix ON item(substr(value, 1, 40))"},
			{"DELETE", "DELETE FROM item WHERE id <= 1000"},
			{"VACUUM", "VACUUM"},
		} {
			startTime := time.Now()
			writer.MustExecute(step[1])
			t.Logf("%s: %v", step[0], time.Since(startTime))
		}
		require.Contains(t, writer.MustExecute("PRAGMA picket_status"), `"epoch":1,`)
		process, err := procfs.NewProc(writer.GetProcessID())
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		t.Logf("peak resident size: %d MiB", status.VmHWM>>20)
		if status.VmHWM > maxResidentSize {
			t.Errorf("the peak resident size is %d bytes, expected at most %d", status.VmHWM, maxResidentSize)
		}

		writer.Kill()
		startTime := time.Now()
		successor := cluster.StartClient(harness.Extension, "large")
		successor.ExpectOutput("SELECT max(id) FROM item", fmt.Sprint(rowCount))
		t.Logf("takeover, including the lease: %v", time.Since(startTime))
		successor.ExpectOutput("PRAGMA quick_check", "ok")
		successor.ExpectOutput(countItems, fmt.Sprint(rowCount-1000))
		t.Logf("takeover and check: %v", time.Since(startTime))
	})
}
