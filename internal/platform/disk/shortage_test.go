package disk_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
)

func TestWritersOutlastShortageOfDescriptors(t *testing.T) {
	directory, err := disk.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	for name, operation := range map[string]func() error{
		"sync": func() error { return directory.SyncDirectory(".") },
		"create": func() error {
			file, err := directory.OpenFile("segment", disk.OpenCreate)
			if err != nil {
				return err
			}
			return file.Close()
		},
	} {
		restored := make(chan error)
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: original.Max}))
		time.AfterFunc(100*time.Millisecond, func() { restored <- unix.Setrlimit(unix.RLIMIT_NOFILE, &original) })
		err := operation()
		require.NoError(t, <-restored)
		require.NoError(t, err, name)
	}
}
