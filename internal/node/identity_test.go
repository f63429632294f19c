package node

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
)

func TestRestartMakesTheEntriesOfAnInterruptedStartDurable(t *testing.T) {
	expected, logger := identity{}, slog.New(slog.DiscardHandler)
	for seed := range uint64(20) {
		fileSystem := memdisk.New(memdisk.Options{Seed: seed})
		fileSystem.SetFaultHook(func(operation memdisk.Operation) error {
			if operation.Kind == memdisk.OperationSyncDirectory {
				return syscall.EIO
			}
			return nil
		})
		require.ErrorIs(t, claimDisk(fileSystem, expected, logger), syscall.EIO)
		fileSystem.SetFaultHook(nil)
		require.NoError(t, claimDisk(fileSystem, expected, logger))
		_, err := readFile(fileSystem.Crash(), identityPath, maxIdentitySize)
		require.NoError(t, err, "seed %d", seed)
	}
}
