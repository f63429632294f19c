package diskhistory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const initialRecoveryID = 0x1d

var (
	// restoredTimeline branches off before tick 90, and recoveryTimeline after it.
	restoredTimeline = placement.Timeline{ID: 0xb, FirstTick: 41}
	recoveryTimeline = placement.Timeline{ID: 0xc, FirstTick: 100, IsRecovery: true}
)

func createHistory(tick uint64, laterTimelines ...placement.Timeline) *placement.History {
	return &placement.History{Tick: tick, Timelines: append([]placement.Timeline{{ID: 0xa, FirstTick: 1}}, laterTimelines...)}
}

// createElections returns count timelines of one tick each.
func createElections(firstTick, count uint64) (timelines []placement.Timeline) {
	for tick := firstTick; tick < firstTick+count; tick++ {
		timelines = append(timelines, placement.Timeline{ID: ^tick, FirstTick: tick})
	}
	return timelines
}

func openTracker(t *testing.T, fileSystem disk.FileSystem) *Tracker {
	t.Helper()
	tracker, err := OpenTracker(fileSystem, initialRecoveryID)
	require.NoError(t, err)
	return tracker
}

func openWritableTracker(t *testing.T, fileSystem disk.FileSystem, history *placement.History) *Tracker {
	t.Helper()
	tracker := openTracker(t, fileSystem)
	require.NoError(t, tracker.Join(history))
	tracker.AllowWrites()
	return tracker
}

// createWrittenDisk returns a disk whose last write was made under history.
func createWrittenDisk(t *testing.T, history *placement.History) *memdisk.FileSystem {
	t.Helper()
	fileSystem := memdisk.New(memdisk.Options{})
	require.NoError(t, openWritableTracker(t, fileSystem, history).StorePosition())
	return fileSystem.CloneDurable()
}

func readDurableTick(t *testing.T, fileSystem *memdisk.FileSystem) uint64 {
	t.Helper()
	return openTracker(t, fileSystem.CloneDurable()).GetDiskHistory().Tick
}

func TestDiskKeepsItsPositionUntilTheFirstWrite(t *testing.T) {
	fileSystem := createWrittenDisk(t, createHistory(40))
	tracker := openTracker(t, fileSystem)
	requireState := func(expected State, expectedTick uint64) {
		t.Helper()
		require.Equal(t, expected, tracker.GetState())
		require.Equal(t, expectedTick, tracker.GetDiskHistory().Tick)
		require.Equal(t, expectedTick, readDurableTick(t, fileSystem))
	}
	require.Nil(t, tracker.GetHistory())
	require.ErrorIs(t, tracker.AdoptHistory(createHistory(50)), errUnverified)
	require.Panics(t, tracker.AllowWrites)
	requireState(Unverified, 40)

	require.NoError(t, tracker.Join(createHistory(60)))
	require.Panics(t, func() { _ = tracker.Join(createHistory(60)) })
	require.Nil(t, tracker.BeginWrite())
	require.NoError(t, tracker.StorePosition())
	require.ErrorContains(t, tracker.StoreRecoveryID(1), "not registered")
	requireState(Joined, 40)

	tracker.AllowWrites()
	require.NoError(t, tracker.AdoptHistory(createHistory(70)))
	requireState(Writable, 40)

	require.NoError(t, tracker.StorePosition())
	tracker.AllowWrites()
	requireState(Written, 70)
}

func TestJoinRequiresThatTheMonitorsCoverTheDisk(t *testing.T) {
	for name, test := range map[string]struct {
		history  *placement.History
		expected error
	}{
		"same position":           {createHistory(90), nil},
		"100 missed elections":    {createHistory(200, createElections(91, 100)...), nil},
		"earlier tick":            {createHistory(89), placement.ErrHistoryConflict},
		"branch at the disk tick": {createHistory(120, createElections(90, 1)...), placement.ErrHistoryConflict},
		"blank monitors":          {&placement.History{Tick: 120, Timelines: createElections(1, 1)}, placement.ErrHistoryConflict},
		"missed recovery":         {createHistory(120, recoveryTimeline), ErrLostHistory},
	} {
		t.Run(name, func(t *testing.T) {
			tracker := openTracker(t, createWrittenDisk(t, createHistory(90)))
			require.ErrorIs(t, tracker.Join(test.history), test.expected)
			require.Equal(t, test.expected == nil, tracker.GetState() == Joined)
			require.NoError(t, openTracker(t, memdisk.New(memdisk.Options{})).Join(test.history), "an empty disk")
		})
	}
}

func TestOnlyAnUnwrittenProcessRestartsForAnotherHistory(t *testing.T) {
	current, restored := createHistory(90), createHistory(120, restoredTimeline)
	fileSystem := createWrittenDisk(t, createHistory(40))
	tracker := openWritableTracker(t, fileSystem, current)
	require.NoError(t, tracker.FollowMonitors(createHistory(80)), "a delayed reply")
	require.ErrorIs(t, tracker.FollowMonitors(restored), ErrHistoryChanged)
	require.NoError(t, openTracker(t, fileSystem.Clone()).Join(restored))

	tracker.BeginWrite()
	require.ErrorIs(t, tracker.FollowMonitors(restored), placement.ErrHistoryConflict)
	require.Same(t, current, tracker.GetHistory())
}

func TestOnlyADiskWithTheRecoveryIDAdvancesPastARecovery(t *testing.T) {
	recovered := createHistory(120, recoveryTimeline)
	for recoveryID, expected := range map[uint64]error{recoveryTimeline.ID: nil, recoveryTimeline.ID + 1: ErrLostHistory} {
		fileSystem := createWrittenDisk(t, createHistory(40))
		tracker := openWritableTracker(t, fileSystem, createHistory(80))
		require.NoError(t, tracker.StoreRecoveryID(recoveryID))
		require.NoError(t, tracker.AdoptHistory(createHistory(90)))
		require.NoError(t, tracker.StorePosition())

		require.ErrorIs(t, openTracker(t, fileSystem.CloneDurable()).Join(recovered), expected)
		require.ErrorIs(t, tracker.AdoptHistory(recovered), expected)
		require.Equal(t, expected == nil, tracker.GetHistory().Tick == recovered.Tick)
	}
}

func TestClientHistoryNeedsTheSignatureOfTheMonitors(t *testing.T) {
	key, current := placement.HistoryKey{1, 2}, createHistory(90)
	signHistory := func(key placement.HistoryKey, history *placement.History) *placement.History {
		history.Signature = key.ComputeSignature(history)
		return history
	}
	tracker := openWritableTracker(t, createWrittenDisk(t, current), current)
	require.ErrorContains(t, tracker.AdoptClientHistory(signHistory(placement.HistoryKey{}, createHistory(91))), "signature", "before SetKey")
	tracker.SetKey(key)

	signed := signHistory(key, createHistory(120, createElections(91, 7)...))
	recovered := signHistory(key, createHistory(120, recoveryTimeline))
	recovered.Timelines[1].IsRecovery = false
	for name, forged := range map[string]*placement.History{
		"no signature":          createHistory(91),
		"other key":             signHistory(placement.HistoryKey{1, 3}, createHistory(91)),
		"changed tick":          {Tick: 121, Timelines: signed.Timelines, Signature: signed.Signature},
		"removed timeline":      {Tick: 120, Timelines: signed.Timelines[:7], Signature: signed.Signature},
		"cleared recovery flag": recovered,
	} {
		require.ErrorContains(t, tracker.AdoptClientHistory(forged), "signature", name)
	}
	// The signature covers only the last eight timelines, so the first one proves no descent.
	require.ErrorIs(t, tracker.AdoptClientHistory(signHistory(key, createHistory(120, createElections(91, 8)...))), placement.ErrHistoryConflict)
	require.NoError(t, tracker.AdoptClientHistory(createHistory(80)), "an earlier position needs no signature")
	require.Same(t, current, tracker.GetHistory())

	require.NoError(t, tracker.AdoptClientHistory(signed))
	require.Equal(t, signed, tracker.GetHistory())
}
