package volume

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func TestOnlyScanningVolumesShareReadAheadWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumeCount = 8
		manager := startManager(t, ComputeLimits(4<<20))
		var volumes []*Volume
		for index := range volumeCount {
			cluster := newModelCluster(t, uint64(index), placement.Layout{GroupCount: 1, StripeBlockCount: 1024, ShardCount: 4})
			volumes = append(volumes, openTestVolume(t, cluster, manager))
		}
		probationCount := volumes[0].reader.GetProbationBlockCount()
		expectWindow := func(index, scanningCount int) {
			t.Helper()
			require.Equal(t, probationCount/scanningCount, volumes[index].GetReadAhead().GetLookupWindow(blockSize), "volume %d", index)
		}
		for index := range volumes {
			expectWindow(index, index+1)
		}
		for range 3 {
			time.Sleep(time.Second)
			for index := range volumes {
				expectWindow(index, volumeCount)
			}
		}
		time.Sleep(time.Second)
		expectWindow(0, volumeCount)
		time.Sleep(time.Second)
		expectWindow(0, 1)
		time.Sleep(time.Hour)
		expectWindow(1, 1)
	})
}
