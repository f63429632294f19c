package backup

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// memberTracker tracks the leases of a group of services, which their metrics do not show. It is indexed by the name of the lease.
type memberTracker map[string]memberLease

type memberLease struct {
	// isHeld says that a running service holds the lease.
	isHeld bool
	// endTime is, unless isHeld, an upper bound of the time at which a listing has shown the lease as live.
	endTime time.Time
}

// updateLeases takes states that were listed by listTime, and the processIDs of the running services. Each service needs a call while it runs.
func (m memberTracker) updateLeases(states []wire.LockState, listTime time.Time, processIDs []int) {
	for _, state := range states {
		if !strings.HasPrefix(state.Name, ".picket-backup/") {
			continue
		}
		previous, isKnown := m[state.Name]
		switch isLive := !state.Lock.IsReleased && state.RemainingLease > 0; {
		case isLive:
			m[state.Name] = memberLease{isHeld: slices.Contains(processIDs, state.Lock.Owner.ProcessID), endTime: listTime.Add(state.RemainingLease)}
		case !isKnown || previous.isHeld || previous.endTime.After(listTime):
			m[state.Name] = memberLease{endTime: listTime}
		}
	}
}

// isInStoppedShare reports whether a listing after startTime can have assigned lockName to a lease that no running service holds.
// Otherwise a running service outranks every lease that it can have listed, and so has lockName in its share.
func (m memberTracker) isInStoppedShare(lockName string, startTime time.Time) bool {
	members := slices.DeleteFunc(slices.Collect(maps.Keys(m)), func(member string) bool { return !m[member].isHeld && m[member].endTime.Before(startTime) })
	return len(members) > 0 && !m[slices.MaxFunc(members, func(a, b string) int {
		return cmp.Compare(wire.RankBackupMember(lockName, a), wire.RankBackupMember(lockName, b))
	})].isHeld
}

func TestMemberTrackerExemptsOnlyTheShareOfAStoppedService(t *testing.T) {
	t.Parallel()
	members, startTime := memberTracker{}, time.Now()
	var states []wire.LockState
	for number := range 3 {
		lock := wire.Lock{Owner: wire.Owner{ProcessID: number}}
		states = append(states, wire.LockState{Name: ".picket-backup/cd26886fd854/" + strconv.Itoa(number), Lock: lock, RemainingLease: time.Second})
	}
	// Member 0 has the highest rank only for snapshotName.
	snapshotName := placement.GetSnapshotName("orders", "snapshot-3")
	listExemptNames := func(delay time.Duration) []string {
		return slices.DeleteFunc([]string{"orders", "users", snapshotName}, func(name string) bool { return !members.isInStoppedShare(name, startTime.Add(delay)) })
	}
	members.updateLeases(states, startTime, []int{0, 1, 2})
	require.Empty(t, listExemptNames(0))
	members.updateLeases(states, startTime, []int{1, 2})
	require.Equal(t, []string{snapshotName}, listExemptNames(0))
	states[0].RemainingLease = 0
	members.updateLeases(states, startTime.Add(time.Minute), []int{1, 2})
	require.Equal(t, []string{snapshotName}, listExemptNames(0))
	require.Empty(t, listExemptNames(2*time.Second))
}

func TestKnownBugLagOmitsTheShareOfAKilledService(t *testing.T) {
	t.Parallel()
	// The killed service has none of them with a probability of 2^-32.
	const databaseCount = 32
	s, sourceDirectory := startSite(t, "--lease", "10m"), t.TempDir()
	killed := s.startService()
	killed.waitUntilCurrent()
	require.NoError(t, killed.Process.Kill())
	for index := range databaseCount {
		require.NoError(t, os.WriteFile(filepath.Join(sourceDirectory, strconv.Itoa(index)), nil, 0o600))
	}
	s.MustRunPicket("db", "import", sourceDirectory)
	s.startService().waitUntilCurrent()
	var violation error
	if storedCount := len(s.runBackup("list")); storedCount != databaseCount {
		violation = fmt.Errorf("the only running service claims every earlier commit, but the backup has %d databases, expected %d", storedCount, databaseCount)
	}
	knownbug.ExpectFailure(t, "no lag_seconds covers the share of a killed service until its lease expires", violation)
}
