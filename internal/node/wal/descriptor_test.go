package wal

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func TestLogGrowsAgainAfterLackOfDescriptors(t *testing.T) {
	for _, kind := range []memdisk.OperationKind{memdisk.OperationOpen, memdisk.OperationSyncDirectory} {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := memdisk.New(memdisk.Options{})
			log := openTable(t, fileSystem, Options{})
			waitUntilIdle()
			var failureCount atomic.Int64
			fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
				if operation.Kind != kind {
					return nil
				}
				failureCount.Add(1)
				return syscall.EMFILE
			})
			keyCount := uint32(0)
			for ; log.tryCommitVersion(keyCount, 1500) == nil; keyCount++ {
				require.Less(t, keyCount, uint32(10_000), "entries without a new file")
			}
			require.Positive(t, failureCount.Load())
			fileSystem.SetFaultHook(nil)
			waitUntilIdle()
			require.NoError(t, log.tryCommitVersion(keyCount, 1500))
		})
	}
}
