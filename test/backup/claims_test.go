package backup

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestClaimsHoldOnAFaultyBucket")
	seedCount = flag.Uint64("seed-count", 2, "number of its seeds")
)

// content is one state of a database or snapshot, which the cluster had from some time between startTime and endTime on.
type content struct {
	hash               string
	startTime, endTime time.Time
	// claimTime is zero, or the end of a `create` that has reported this state as stored.
	claimTime time.Time
}

// subject is a database or snapshot with its states, oldest first.
type subject struct {
	name, label string
	contents    []content
	// minIndex is that of the newest state that a command or a metric has claimed, or -1.
	minIndex int
}

func (s *subject) listSnapshotFlags() []string {
	if s.label == "" {
		return nil
	}
	return []string{"--snapshot", s.label}
}

// claimChecker runs one history. The seed selects its steps and the kinds of their faults; which requests those hit depends on timing.
type claimChecker struct {
	faultySite
	random   *rand.Rand
	subjects []*subject
	services []service
	catalog  *catalog.Catalog
	members  memberTracker
	// pruneCutoff is an upper bound of the cutoff of every prune.
	pruneCutoff time.Time
}

// TestClaimsHoldOnAFaultyBucket compares what create, list, verify, a restore and lag_seconds claim with a restore through an intact gateway.
func TestClaimsHoldOnAFaultyBucket(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			(&claimChecker{faultySite: startFaultySite(t), random: rand.New(rand.NewPCG(seed, 0))}).runHistory()
		})
	}
}

func (c *claimChecker) runHistory() {
	c.catalog, c.members = c.connectCatalog(), memberTracker{}
	for _, name := range []string{"orders", "users"} {
		c.subjects = append(c.subjects, &subject{name: name, minIndex: -1})
		c.recordChange(c.subjects[len(c.subjects)-1], func() { c.executeAndClose(name, createTable, insertRows(20)) })
	}
	c.runCreate()
	c.services = append(c.services, c.startService())
	c.services[0].waitUntilCurrent()
	c.updateMembers()
	actions := []func(*subject){c.commitRows, c.commitRows, c.commitRows, c.undoCommit, c.reuseName, c.addSnapshot, c.restartService, c.stopServices}
	commands := []func(){c.runCreate, c.runPrune, c.runCreatesBesidePrune, c.runRestore, c.runRestore}
	// Each kind of fault before shortListing occurs twice, and then each other kind once.
	indexes := c.random.Perm(2 * int(shortListing))
	for step := range len(indexes) + int(faultCount-shortListing) {
		selected, probability := shortListing+fault(step-len(indexes)), []float64{0.1, 0.4, 1}[c.random.IntN(3)]
		if step < len(indexes) {
			selected = fault(indexes[step]) % shortListing
		}
		actionIndex, commandIndex := c.random.IntN(len(actions)), c.random.IntN(len(commands))
		c.t.Logf("fault %d with probability %v, action %d, command %d", selected, probability, actionIndex, commandIndex)
		c.injectFault(selected, probability)
		actions[actionIndex](c.subjects[c.random.IntN(2)])
		commands[commandIndex]()
		c.server.setFaults(nil)
		c.server.repeatWrites()
		c.checkClaims()
	}
	c.restartService(nil)
	for _, running := range c.services {
		running.waitUntilCurrent()
	}
	c.checkClaims()
	c.stopServices(nil)
	c.runCreate()
	c.checkClaims()
	for _, checked := range c.subjects {
		require.Equal(c.t, len(checked.contents)-1, checked.minIndex)
		for _, claimed := range checked.contents {
			if claimed.claimTime.After(c.pruneCutoff) {
				hash, _, err := c.tryRestore(c.server.intactURL, checked, formatTimeFlag(claimed.claimTime))
				require.NoError(c.t, err)
				require.Equal(c.t, claimed.hash, hash, "%s at %v", checked.name, claimed.claimTime)
			}
		}
	}
}

func (c *claimChecker) injectFault(selected fault, probability float64) {
	switch selected { //nolint:exhaustive // The others hit any share of the requests.
	case unsortedListing, ignoredCondition, unmounted:
		probability = 1 // These are states of the whole bucket.
	case lostReply, cutBody, delayedRequest, emptyListing, errorInSuccess, cutWithoutLength:
		probability = min(probability, 0.4) // Each repetition would take time.
	}
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(c.random.Uint64(), 0))
	c.server.setFaults(func(request objectRequest) fault {
		mutex.Lock()
		defer mutex.Unlock()
		// Only a command can detect an ignored condition, when it starts. A repeated manifest is a stalled writer, whose expired point fails a verification.
		isExempt := selected == ignoredCondition && !strings.Contains(request.key, "write-probe") || selected == repeatedWrite && strings.Contains(request.key, "/points/")
		if isExempt || random.Float64() >= probability {
			return noFault
		}
		return selected
	})
}

func (c *claimChecker) recordChange(changed *subject, action func()) {
	startTime := time.Now()
	action()
	changed.contents = append(changed.contents, content{startTime: startTime, endTime: time.Now(), hash: c.hashDatabase(changed.name, changed.listSnapshotFlags()...)})
}

func (c *claimChecker) commitRows(database *subject) {
	c.recordChange(database, func() { c.executeAndClose(database.name, insertRows(3)) })
}

// undoCommit lets the services log a commit, and stops them before its undo.
func (c *claimChecker) undoCommit(database *subject) {
	path := filepath.Join(c.t.TempDir(), "before.db")
	c.MustRunPicket("db", "export", database.name, path)
	c.runCreate()
	c.commitRows(database)
	c.stopServices(nil)
	c.recordChange(database, func() { c.MustRunPicket("db", "import", path, database.name, "--overwrite") })
	c.runCreate()
	c.restartService(nil)
}

func (c *claimChecker) reuseName(*subject) {
	database, path := c.subjects[1], filepath.Join(c.t.TempDir(), "orders.db")
	c.MustRunPicket("db", "export", "orders", path)
	c.recordChange(database, func() {
		c.MustRunPicket("db", "delete", database.name)
		c.MustRunPicket("db", "import", path, database.name)
	})
}

func (c *claimChecker) addSnapshot(*subject) {
	snapshot := &subject{name: "orders", label: fmt.Sprintf("snapshot-%d", len(c.subjects)), minIndex: -1}
	c.subjects = append(c.subjects, snapshot)
	c.recordChange(snapshot, func() { c.MustRunPicket("snapshot", "create", snapshot.name, snapshot.label) })
}

// restartService kills one of two services. The new one starts without faults, because it would otherwise exit.
func (c *claimChecker) restartService(*subject) {
	if len(c.services) == 2 {
		require.NoError(c.t, c.services[0].Process.Kill())
		c.services = c.services[1:]
	}
	var selectFault func(objectRequest) fault
	c.server.editObjects(func(map[string][]byte) { selectFault = c.server.selectFault })
	c.server.setFaults(nil)
	c.services = append(c.services, c.startService())
	c.services[len(c.services)-1].waitForMetric("healthy", func(isHealthy float64) bool { return isHealthy == 1 })
	c.server.setFaults(selectFault)
}

// stopServices gives them time for their last uploads, unless a fault delays those.
func (c *claimChecker) stopServices(*subject) {
	for _, running := range c.services {
		require.NoError(c.t, running.Process.Signal(syscall.SIGTERM))
		timer := time.AfterFunc(time.Second, func() { _ = running.Process.Kill() })
		_, _ = running.Process.Wait()
		timer.Stop()
	}
	c.services = nil
}

func (c *claimChecker) runCreate() {
	results, _ := c.tryBackup(c.server.faultyURL, "create")
	c.recordCreate(results)
}

func (c *claimChecker) recordCreate(results []result) {
	for _, copied := range c.subjects {
		if slices.ContainsFunc(results, func(r result) bool { return r.Name == copied.name && r.Label == copied.label && r.Status != "failed" }) {
			copied.minIndex = len(copied.contents) - 1
			copied.contents[copied.minIndex].claimTime = time.Now()
		}
	}
}

func (c *claimChecker) runPrune() {
	retention := []time.Duration{0, 2 * time.Second, time.Hour}[c.random.IntN(3)]
	_, _ = c.tryBackup(c.server.faultyURL, "prune", "--retain", retention.String())
	if cutoff := time.Now().Add(-retention); cutoff.After(c.pruneCutoff) {
		c.pruneCutoff = cutoff
	}
}

func (c *claimChecker) runCreatesBesidePrune() {
	var commands sync.WaitGroup
	var results [2][]result
	for index := range results {
		commands.Go(func() { results[index], _ = c.tryBackup(c.server.faultyURL, "create") })
	}
	c.runPrune()
	commands.Wait()
	c.recordCreate(slices.Concat(results[:]...))
}

func (c *claimChecker) tryRestore(endpointURL string, restored *subject, flags ...string) (hash string, stateTime time.Time, err error) {
	path := filepath.Join(c.t.TempDir(), "restored.db")
	results, err := c.tryBackup(endpointURL, "restore", slices.Concat([]string{restored.name, "--output", path}, restored.listSnapshotFlags(), flags)...)
	if err != nil {
		return "", stateTime, err
	}
	return hashFile(c.t, path), results[0].Time, nil
}

// runRestore requires that a restore through the faulty gateway fails, or gives no older state than the bucket had before.
func (c *claimChecker) runRestore() {
	for _, restored := range c.subjects[:2] {
		_, minTime, err := c.tryRestore(c.server.intactURL, restored)
		require.NoError(c.t, err)
		if hash, stateTime, err := c.tryRestore(c.server.faultyURL, restored); err == nil {
			c.checkState(restored, hash, stateTime, minTime)
		}
	}
}

func (c *claimChecker) checkState(restored *subject, hash string, stateTime, minTime time.Time) {
	require.True(c.t, slices.ContainsFunc(restored.contents[max(restored.minIndex, 0):], func(recorded content) bool { return recorded.hash == hash && recorded.startTime.Before(stateTime) }),
		"%s@%s: the state of %v is none of those from index %d on: %v", restored.name, restored.label, stateTime, restored.minIndex, restored.contents)
	// A point has the time at which its pass began, so it can replace the log with a state of a slightly earlier time.
	require.False(c.t, stateTime.Before(minTime.Add(-time.Second)) && hash != restored.contents[len(restored.contents)-1].hash,
		"%s@%s: the state is of %v, expected at least %v", restored.name, restored.label, stateTime, minTime)
}

// fetchCurrentTime returns the time before which the services claim every commit of their shares, or zero.
func (c *claimChecker) fetchCurrentTime() time.Time {
	startTime, maxLag, assignedCount := time.Now(), 0.0, 0.0
	for _, running := range c.services {
		lag := running.fetchMetric("lag_seconds")
		if lag < 0 || math.IsInf(lag, 1) {
			return time.Time{}
		}
		maxLag, assignedCount = max(maxLag, lag), assignedCount+running.fetchMetric("assigned_databases")
	}
	// The lease of a killed service keeps its share from the others.
	if int(assignedCount) != len(c.subjects) {
		return time.Time{}
	}
	return startTime.Add(-time.Duration(maxLag * float64(time.Second)))
}

func (c *claimChecker) updateMembers() {
	states, err := c.catalog.ListLockStates(c.t.Context())
	require.NoError(c.t, err)
	var processIDs []int
	for _, running := range c.services {
		processIDs = append(processIDs, running.Process.Pid)
	}
	c.members.updateLeases(states, time.Now(), processIDs)
}

func (c *claimChecker) checkClaims() {
	currentTime := c.fetchCurrentTime()
	c.updateMembers()
	listed, err := c.tryBackup(c.server.intactURL, "list")
	require.NoError(c.t, err)
	_, err = c.tryBackup(c.server.intactURL, "verify")
	require.NoError(c.t, err, "no fault has damaged an object")
	for _, checked := range c.subjects {
		// The shares of two services can overlap by as many names as they omit; see TestKnownBugLagOmitsTheShareOfAKilledService.
		isExempt := len(c.services) > 1 && c.members.isInStoppedShare(catalog.Reference{Name: checked.name, Label: checked.label}.GetLockName(), currentTime)
		for index, recorded := range checked.contents {
			if !isExempt && recorded.endTime.Before(currentTime) {
				checked.minIndex = max(checked.minIndex, index)
			}
		}
		index := slices.IndexFunc(listed, func(r result) bool { return r.Name == checked.name && r.Label == checked.label && !r.Deleted })
		if index < 0 && checked.minIndex < 0 {
			continue
		}
		var minTime time.Time
		if index >= 0 {
			minTime = listed[index].Time
		}
		hash, stateTime, err := c.tryRestore(c.server.intactURL, checked)
		require.NoError(c.t, err)
		c.checkState(checked, hash, stateTime, minTime)
	}
}
