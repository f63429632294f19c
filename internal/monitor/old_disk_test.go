package monitor_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// A later OldDisk.Version would invalidate the catch-ups that the running process has finished.
func TestDelayedHeartbeatKeepsOldDiskRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 3, 4)
		f.runFor(time.Second)
		reportOldDisk := func(bootID, mapVersion uint64) placement.OldDisk {
			heartbeat := f.createHeartbeat(1)
			heartbeat.HasOldDisk, heartbeat.Report.BootID, heartbeat.Report.MapVersion = true, bootID, mapVersion
			<-f.sendRequest(getNodePeer(1), heartbeat)
			return f.getMap().GetNode(1).OldDisk
		}
		firstVersion := f.getMap().Version
		require.EqualValues(t, 2, reportOldDisk(2, firstVersion).BootID)
		expected := reportOldDisk(3, f.getMap().Version)
		require.EqualValues(t, 3, expected.BootID)
		require.Equal(t, expected, reportOldDisk(2, firstVersion), "record after the delayed heartbeat of process 2")
		require.Equal(t, expected, reportOldDisk(3, f.getMap().Version), "record after the next heartbeat of process 3")
	})
}
