package diskhistory

import (
	"encoding/base64"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
)

func createFile(t *testing.T, fileSystem disk.FileSystem, name string, flags disk.OpenFlags) disk.File {
	t.Helper()
	file, err := fileSystem.OpenFile(name, disk.OpenCreate|flags)
	require.NoError(t, err)
	return file
}

func TestRecoveryIDIsStoredAtomicallyAndNotBeforeItsPosition(t *testing.T) {
	previous, next := [2]uint64{40, initialRecoveryID}, [2]uint64{90, recoveryTimeline.ID}
	for _, injector := range []memdisk.Injector{{Stop: (*memdisk.FileSystem).Crash}, {Stop: (*memdisk.FileSystem).Kill}, {Err: syscall.EIO}} {
		for seed := range uint64(16) {
			for faultIndex, isInjected := 0, true; isInjected; faultIndex++ {
				fileSystem := memdisk.New(memdisk.Options{Seed: seed})
				tracker := openWritableTracker(t, fileSystem, createHistory(40))
				require.NoError(t, tracker.StorePosition())
				require.NoError(t, tracker.AdoptHistory(createHistory(90)))
				var err error
				fileSystem, isInjected = injector.RunWithFault(fileSystem, faultIndex, func() { err = tracker.StoreRecoveryID(recoveryTimeline.ID) })
				require.Equal(t, isInjected, err != nil)

				expected, restarted := [][2]uint64{next}, openTracker(t, fileSystem)
				if isInjected {
					expected = append(expected, previous, [2]uint64{90, initialRecoveryID})
				}
				require.Contains(t, expected, [2]uint64{restarted.GetDiskHistory().Tick, restarted.GetRecoveryID()})
				require.Len(t, fileSystem.ListFiles(), 1+len(ListStoreDirectories()))
			}
		}
	}
}

func TestGuardedWriteFailsUntilThePositionIsDurable(t *testing.T) {
	for _, flags := range []disk.OpenFlags{0, disk.OpenDirect} {
		for _, failingKind := range []memdisk.OperationKind{memdisk.OperationRename, memdisk.OperationSyncDirectory} {
			fileSystem := createWrittenDisk(t, createHistory(40))
			file := createFile(t, openWritableTracker(t, fileSystem, createHistory(90)).GuardWrites(), "data", flags)
			writeDurably := func() error {
				if _, err := file.WriteAt(disk.AllocateAligned(disk.MinSectorSize), 0); err != nil || flags == disk.OpenDirect {
					return err
				}
				return file.Sync()
			}
			failOperation := func(operation memdisk.Operation) error {
				if operation.Kind == failingKind {
					return syscall.EIO
				}
				return nil
			}
			fileSystem.SetFaultHook(failOperation)
			require.ErrorIs(t, writeDurably(), syscall.EIO)
			fileSystem.SetFaultHook(nil)
			require.NoError(t, writeDurably())
			require.EqualValues(t, 90, readDurableTick(t, fileSystem))
			fileSystem.SetFaultHook(failOperation)
			require.NoError(t, writeDurably(), "an unchanged position needs no I/O")
		}
	}
}

func TestCommitLogStoresOnlyTicksOfTheFilesTimeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memdisk.New(memdisk.Options{})
		tracker := openWritableTracker(t, fileSystem, createHistory(40))
		var isLogFull atomic.Bool
		tracker.UseCommitLog(func() error {
			if isLogFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		})
		go tracker.RunStores(t.Context(), slog.New(slog.DiscardHandler))
		requireFileTick := func(history *placement.History, expected uint64) {
			t.Helper()
			require.NoError(t, tracker.AdoptHistory(history))
			require.NoError(t, tracker.StorePosition())
			synctest.Wait()
			require.Equal(t, expected, readDurableTick(t, fileSystem))
		}
		requireFileTick(createHistory(40), 40)
		requireFileTick(createHistory(50), 40)
		time.Sleep(servertiming.PositionFileInterval)
		requireFileTick(createHistory(60), 60)
		requireFileTick(createHistory(70, createElections(70, 1)...), 70)
		isLogFull.Store(true)
		requireFileTick(createHistory(80, createElections(70, 1)...), 80)
	})
}

func TestRunStoresStoresEachPositionAfterTheFirstWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := createWrittenDisk(t, createHistory(40))
		tracker := openWritableTracker(t, fileSystem, createHistory(50))
		go tracker.RunStores(t.Context(), slog.New(slog.DiscardHandler))
		requireDurableTick := func(expected uint64) {
			t.Helper()
			synctest.Wait()
			require.Equal(t, expected, readDurableTick(t, fileSystem))
		}
		require.NoError(t, tracker.AdoptHistory(createHistory(60)))
		requireDurableTick(40)
		tracker.BeginWrite()
		requireDurableTick(60)
		require.NoError(t, tracker.AdoptHistory(createHistory(70)))
		requireDurableTick(70)
	})
}

// The ticks and the timeline count give a longer file name than any cluster reaches.
func TestConcurrentStoresKeepTheLatestPositionOnARealDisk(t *testing.T) {
	const firstTick, writerCount = 1 << 48, 8
	directory, err := disk.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	timelines := createElections(firstTick, 100)
	tracker := openWritableTracker(t, directory, createHistory(2*firstTick, timelines...))
	var writers sync.WaitGroup
	for index := range uint64(writerCount) {
		writers.Go(func() {
			assert.NoError(t, tracker.AdoptHistory(createHistory(2*firstTick+index+1, timelines...)))
			assert.NoError(t, tracker.StorePosition())
		})
	}
	writers.Wait()
	require.Equal(t, createHistory(2*firstTick+writerCount, timelines...).GetAnnouncement(), *openTracker(t, directory).GetDiskHistory())
}

// The order of the file names is not that of the ticks.
func TestLatestPositionOfTheDirectoryCounts(t *testing.T) {
	for tick := uint64(1); tick < 300; tick++ {
		fileSystem := createWrittenDisk(t, createHistory(90))
		tracker := openTracker(t, fileSystem)
		tracker.AddStoredHistory(createHistory(tick))
		require.Equal(t, max(tick, 90), tracker.GetDiskHistory().Tick, "the position of another store")

		createFile(t, fileSystem, storedPosition{createHistory(tick), initialRecoveryID}.getFileName(), 0)
		require.Equal(t, max(tick, 90), openTracker(t, fileSystem).GetDiskHistory().Tick, "a second position file")
	}
}

func TestDirectoryOfAnEarlierReleaseIsOnTimeline0(t *testing.T) {
	fileSystem := memdisk.New(memdisk.Options{})
	require.NoError(t, fileSystem.CreateDirectory("locks"))
	require.ErrorIs(t, openTracker(t, fileSystem).Join(createHistory(90)), placement.ErrHistoryConflict, "blank monitors")
	require.NoError(t, openWritableTracker(t, fileSystem, &placement.History{Tick: 90}).StorePosition())
	require.EqualValues(t, 90, readDurableTick(t, fileSystem))
}

func TestUnwrittenDirectoryIsEmptyAfterARestart(t *testing.T) {
	fileSystem := memdisk.New(memdisk.Options{})
	openTracker(t, fileSystem)
	require.NoError(t, fileSystem.CreateDirectory("locks"))
	require.Zero(t, openTracker(t, fileSystem.Kill()).GetDiskHistory().Tick)
}

func TestMalformedPositionFileIsAnError(t *testing.T) {
	fileSystem, name := memdisk.New(memdisk.Options{}), storedPosition{history: createHistory(90)}.getFileName()+"AAAA"
	createFile(t, fileSystem, name, 0)
	_, err := OpenTracker(fileSystem, initialRecoveryID)
	require.ErrorContains(t, err, name)
}

// FuzzParseFileName takes its input as a name, and as the content of a name with a valid checksum.
func FuzzParseFileName(f *testing.F) {
	position := storedPosition{createHistory(120, recoveryTimeline), 7}
	f.Add([]byte(position.getFileName()))
	f.Add(codec.AppendValue([]byte{positionFormatVersion}, &position))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, name := range []string{string(data), positionPrefix + base64.RawURLEncoding.EncodeToString(codec.AppendChecksum(data))} {
			if parsed, err := parseFileName(name); err == nil {
				actual, err := parseFileName(parsed.getFileName())
				require.NoError(t, err)
				require.Equal(t, &storedPosition{new(parsed.history.GetAnnouncement()), parsed.recoveryID}, actual)
			}
		}
	})
}
