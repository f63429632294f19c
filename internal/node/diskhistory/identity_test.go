package diskhistory

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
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
		_, err := disk.ReadFile(fileSystem.Crash(), identityPath, maxIdentitySize)
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestDirectoryWithoutValidIdentityStaysWithItsOwner(t *testing.T) {
	owner, logger := identity{diskFormatVersion, "cluster", 1}, slog.New(slog.DiscardHandler)
	for name, damage := range map[string]func(*memdisk.FileSystem) error{
		"missing": func(fileSystem *memdisk.FileSystem) error { return fileSystem.RemoveFile(identityPath) },
		"corrupt": func(fileSystem *memdisk.FileSystem) error { return fileSystem.FlipBit(identityPath, 36) },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memdisk.New(memdisk.Options{})
			require.NoError(t, claimDisk(fileSystem, owner, logger))
			require.NoError(t, errors.Join(fileSystem.CreateDirectory("locks"), damage(fileSystem)))
			for _, other := range []identity{{diskFormatVersion, "other", 1}, {diskFormatVersion, "cluster", 2}} {
				require.ErrorContains(t, claimDisk(fileSystem, other, logger), "belongs to another node or cluster")
			}
			require.NoError(t, claimDisk(fileSystem, owner, logger))
			stored, err := readIdentity(fileSystem)
			require.NoError(t, err)
			require.Equal(t, &owner, stored)

			// Release 0.2.0 has written no marker.
			fileSystem = memdisk.New(memdisk.Options{})
			require.NoError(t, errors.Join(writeIdentity(fileSystem, owner), fileSystem.CreateDirectory("locks"), damage(fileSystem)))
			require.ErrorContains(t, claimDisk(fileSystem, owner, logger), "start the node on an empty directory")
		})
	}
}

func TestUnreadableIdentityIsReplacedOnlyBesideItsMarker(t *testing.T) {
	owner, logger := identity{diskFormatVersion, "cluster", 1}, slog.New(slog.DiscardHandler)
	fileSystem := memdisk.New(memdisk.Options{})
	var isReplaced bool
	failReads := func(operation memdisk.Operation) error {
		if isReplaced = isReplaced || operation.Kind == memdisk.OperationRename; operation.Kind == memdisk.OperationRead {
			return syscall.EIO
		}
		return nil
	}
	require.NoError(t, writeIdentity(fileSystem, owner))
	fileSystem.SetFaultHook(failReads)
	require.ErrorIs(t, claimDisk(fileSystem, owner, logger), syscall.EIO)

	require.NoError(t, errors.Join(fileSystem.CreateDirectory(owner.getMarkerName()), fileSystem.CreateDirectory("locks")))
	require.Error(t, claimDisk(fileSystem, identity{diskFormatVersion, "other", 1}, logger))
	require.False(t, isReplaced)
	require.NoError(t, claimDisk(fileSystem, owner, logger))
	require.True(t, isReplaced)
}
