package backup

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestOnlyAnIncompleteLogNeedsAPass(t *testing.T) {
	t.Parallel()
	// The first pass finds log[2]. fork has the same LSNs from log[1] on.
	log := buildRecords(wire.Position{}, 1, 8)
	fork := slices.Concat(log[:1], buildRecords(log[0].Position, 2, 7))
	type batches = [][]wire.TimedRecord
	for name, c := range map[string]struct {
		beforeListing, afterListing batches
		listed                      wire.TimedRecord
		needsPass                   bool
	}{
		"idle":                   {nil, nil, log[2], false},
		"complete":               {batches{log[3:5], log[5:]}, nil, log[7], false},
		"ahead of the listing":   {batches{log[3:5]}, batches{log[5:]}, log[5], false},
		"reordered and repeated": {batches{log[6:], log[3:4], log[3:7], log[4:5]}, nil, log[7], false},
		"gap":                    {batches{log[3:4], log[5:]}, nil, log[7], true},
		"missing start":          {batches{log[4:]}, nil, log[7], true},
		"missing tail":           {batches{log[3:7]}, nil, log[7], true},
		"deleted":                {batches{log[3:]}, nil, wire.TimedRecord{}, true},
		"lost tail":              {batches{log[3:]}, nil, log[5], true},
		"lost point":             {batches{fork[1:]}, nil, fork[7], true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &schedule{chains: &chainTable{}}
			addBatches := func(added batches) {
				time.Sleep(time.Second)
				for _, records := range added {
					for index := range records {
						records[index].Time = time.Now().UnixMicro()
					}
					s.chains.addRecords(testName, records)
				}
				time.Sleep(time.Second)
			}
			update := func(position wire.Position, listTime time.Time) []*scheduleEntry {
				return s.updateTargets([]target{{name: testName, position: position, listTime: listTime, history: &placement.History{}}}, listTime)
			}
			entry := update(log[2].Position, time.Now())[0]
			s.startPass(entry)
			s.finishPass(entry, PassResult{Name: testName, position: log[2].Position, stateTime: time.Now(), positionTime: time.Now()})
			addBatches(c.beforeListing)
			require.Equal(t, name == "gap" || name == "missing start" || name == "lost point", len(s.listEntriesWithGaps()) == 1, name)
			listTime := time.Now()
			addBatches(c.afterListing)
			require.Equal(t, c.needsPass, len(update(c.listed.Position, listTime)) == 1, name)
			require.Equal(t, c.needsPass, entry.currentTime.Before(listTime), name)
		})
	}
}

func updateOneTarget(s *schedule, position wire.Position) []*scheduleEntry {
	return s.updateTargets([]target{{name: testName, position: position, listTime: time.Now(), history: &placement.History{}}}, time.Now())
}

func TestLogWithoutAPointNeedsAPass(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &schedule{chains: &chainTable{}}
		entry := updateOneTarget(s, wire.Position{})[0]
		s.startPass(entry)
		s.finishPass(entry, PassResult{stateTime: time.Now(), positionTime: time.Now()})
		time.Sleep(time.Second)
		log := buildRecords(wire.Position{}, 1, 2)
		s.chains.addRecords(testName, log)
		time.Sleep(time.Second)
		require.Len(t, updateOneTarget(s, log[1].Position), 1)
	})
}

func TestOutageOfWritesCausesNoBackoff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, position := &schedule{chains: &chainTable{}}, buildRecords(wire.Position{}, 1, 1)[0].Position
		for range 2 * maxBackoffShift {
			dueEntries := updateOneTarget(s, position)
			require.Len(t, dueEntries, 1)
			s.startPass(dueEntries[0])
			s.finishPass(dueEntries[0], PassResult{Err: archive.ErrWriteFailed})
			time.Sleep(minRoundInterval)
		}
	})
}

func TestGapsPrecedeComparisonsAfterAStart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, log := &schedule{chains: &chainTable{}}, buildRecords(wire.Position{}, 1, 3)
		var targets []target
		for index, name := range []string{"idle", "new", "older", testName} {
			targets = append(targets, target{series: archive.Series{ID: name}, name: name, position: log[1].Position, listTime: time.Now(), history: &placement.History{}})
			if index == 1 || index == 2 {
				targets[index].absenceTime = time.Now().Add(-time.Duration(index) * time.Second)
			}
		}
		dueEntries := s.updateTargets(targets, time.Now())
		require.Equal(t, []string{"older", "new"}, []string{dueEntries[0].name, dueEntries[1].name})
		s.chains.addRecords(testName, log[2:])
		time.Sleep(time.Second)
		require.Equal(t, []*scheduleEntry{s.entries[testName]}, s.listEntriesWithGaps())
	})
}

func TestServiceIsUnhealthyWhileAListingHangs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		service := &Service{collector: &collector{}}
		service.schedule.startRound()
		time.Sleep(responseTimeout + time.Second)
		_, err := service.ListSamples(t.Context())
		require.ErrorContains(t, err, "has not answered")
	})
}

func TestGapOfALargeDatabaseWaitsOnlyAsLongAsItsLastIncrement(t *testing.T) {
	t.Parallel()
	const passDuration = 20 * time.Second
	for kind, expectedDelay := range map[string]time.Duration{"base": 0, "increment": passDuration} {
		synctest.Test(t, func(t *testing.T) {
			s, position := &schedule{chains: &chainTable{}}, wire.Position{LSN: 1, Size: 50 << 30, Exists: true}
			entry := updateOneTarget(s, position)[0]
			s.startPass(entry)
			time.Sleep(passDuration)
			s.finishPass(entry, PassResult{Name: testName, Upload: archive.Upload{Kind: kind}, position: position, stateTime: entry.passTime, positionTime: entry.passTime})
			position.LSN++
			endTime := time.Now()
			for len(updateOneTarget(s, position)) == 0 {
				time.Sleep(time.Second)
			}
			require.Equal(t, expectedDelay, time.Since(endTime), kind)
		})
	}
}

func TestMemberKeepsADeletedDatabaseUntilItHasRecordedTheDeletion(t *testing.T) {
	t.Parallel()
	members := []string{"0", "1"}
	deleted := target{history: &placement.History{}}
	s, position := &schedule{chains: &chainTable{}}, buildRecords(wire.Position{}, 1, 1)[0].Position
	countShares := func() (count int) {
		for _, member := range members {
			count += len(selectShare([]target{deleted}, members, member, s.hasLiveState))
		}
		return count
	}
	entry := updateOneTarget(s, position)[0]
	s.startPass(entry)
	s.finishPass(entry, PassResult{Name: testName, position: position})
	require.Equal(t, len(members), countShares())
	s.finishPass(entry, PassResult{Name: testName})
	require.Equal(t, 1, countShares())
}

func TestChangeOfAFailingDatabaseEndsItsBackoff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, position := &schedule{chains: &chainTable{}}, wire.Position{LSN: 1, Exists: true}
		entry := updateOneTarget(s, position)[0]
		for range 2 * maxBackoffShift {
			s.startPass(entry)
			s.finishPass(entry, PassResult{Err: errors.New("a block is lost")})
		}
		time.Sleep(minRoundInterval)
		require.Empty(t, updateOneTarget(s, position))
		position.LSN++
		require.Len(t, updateOneTarget(s, position), 1)
	})
}
