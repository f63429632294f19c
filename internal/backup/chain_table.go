package backup

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxChainCount bounds the chains of one database. Forgetting one only costs a pass.
const maxChainCount = 16

// chain is a part of a log without a gap.
type chain struct {
	previous, last      archive.Mark
	firstTime, lastTime time.Time
	// size is the estimated bytes of the records that it has gained since the latest pass.
	size uint64
}

// chainTable tracks the records that a service has accepted. They can arrive out of order, as from two owners, and repeatedly.
// The zero value is empty. It is safe for concurrent use.
type chainTable struct {
	mutex  sync.Mutex
	byName map[string][]chain
	// storedMarks has one record of each name that the bucket has, normally the latest.
	storedMarks map[string]archive.Mark
}

func (t *chainTable) setStoredMarks(marks map[string]archive.Mark) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.storedMarks == nil {
		t.storedMarks = map[string]archive.Mark{}
	}
	maps.Copy(t.storedMarks, marks)
}

func (t *chainTable) isKnownToBeStored(name string, mark archive.Mark) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stored, isKnown := t.storedMarks[name]
	return isKnown && stored == mark
}

func (t *chainTable) addRecords(name string, records []wire.TimedRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byName == nil {
		t.byName = map[string][]chain{}
	}
	for len(records) > 0 {
		count := 1
		for count < len(records) && archive.GetPreviousMark(&records[count]) == archive.GetMark(records[count-1].Position) {
			count++
		}
		t.byName[name], records = mergeChains(t.byName[name], records[:count]), records[count:]
	}
}

// addGap adds an empty chain at a record that no owner forwards. It extends no log, and starts a pass as a record after that one would.
func (t *chainTable) addGap(name string, omitted *wire.TimedRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byName == nil {
		t.byName = map[string][]chain{}
	}
	mark, commitTime := archive.GetMark(omitted.Position), time.UnixMicro(omitted.Time)
	t.byName[name] = appendChain(t.byName[name], chain{previous: mark, last: mark, firstTime: commitTime, lastTime: commitTime})
}

// mergeChains adds the consecutive records to chains, and joins them with each chain that starts or ends within them.
func mergeChains(chains []chain, records []wire.TimedRecord) []chain {
	previous, last := archive.GetPreviousMark(&records[0]), &records[len(records)-1]
	hasMark := func(mark archive.Mark) bool {
		return mark == previous || previous.LSN < mark.LSN && mark.LSN <= last.LSN && records[mark.LSN-previous.LSN-1].Checksum == mark.Checksum
	}
	merged := chain{previous: previous, last: archive.GetMark(last.Position), firstTime: time.UnixMicro(records[0].Time), lastTime: time.UnixMicro(last.Time)}
	for index := range records {
		merged.size += uint64(records[index].EstimateSize())
	}
	chains = slices.DeleteFunc(chains, func(other chain) bool {
		if !hasMark(other.last) && (!hasMark(other.previous) || other.last.LSN <= last.LSN) {
			return false
		}
		if other.firstTime.Before(merged.firstTime) {
			merged.firstTime = other.firstTime
		}
		if merged.size += other.size; other.previous.LSN < merged.previous.LSN {
			merged.previous = other.previous
		}
		if other.last.LSN >= merged.last.LSN {
			merged.last, merged.lastTime = other.last, other.lastTime
		}
		return true
	})
	return appendChain(chains, merged)
}

// appendChain replaces the shortest of maxChainCount chains.
func appendChain(chains []chain, added chain) []chain {
	if len(chains) == maxChainCount {
		shortest := slices.MinFunc(chains, func(a, b chain) int { return cmp.Compare(a.last.LSN-a.previous.LSN, b.last.LSN-b.previous.LSN) })
		chains = slices.DeleteFunc(chains, func(other chain) bool { return other == shortest })
	}
	return append(chains, added)
}

// findChain returns the chain that leads furthest from start. Without one, the result ends at start.
// start was committed by startTime, so a chain that begins later at a lower LSN can be from another history.
func (t *chainTable) findChain(name string, start archive.Mark, startTime time.Time) chain {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := chain{previous: start, last: start}
	for _, other := range t.byName[name] {
		if (other.previous == start || other.previous.LSN < start.LSN && other.firstTime.Before(startTime)) && other.last.LSN > found.last.LSN {
			found = other
		}
	}
	return found
}

// hasChainBeyond reports whether a chain that has begun before startTime ends above lsn.
func (t *chainTable) hasChainBeyond(name string, lsn uint64, startTime time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.byName[name], func(other chain) bool { return other.last.LSN > lsn && other.firstTime.Before(startTime) })
}

// trimChains follows a pass that has every commit from before stateTime. A chain that ends earlier is either part of that state, or lost.
func (t *chainTable) trimChains(name string, stateTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if chains, isKnown := t.byName[name]; isKnown {
		for index := range chains {
			chains[index].size = 0
		}
		t.byName[name] = slices.DeleteFunc(chains, func(other chain) bool { return other.lastTime.Before(stateTime) })
	}
}

// forgetName deletes all chains of one database.
func (t *chainTable) forgetName(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byName, name)
}

// deleteChains forgets the databases that isKept rejects, and that have no record since idleTime.
func (t *chainTable) deleteChains(idleTime time.Time, isKept map[string]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.byName, func(name string, chains []chain) bool {
		return !isKept[name] && !slices.ContainsFunc(chains, func(other chain) bool { return other.lastTime.After(idleTime) })
	})
	maps.DeleteFunc(t.storedMarks, func(name string, _ archive.Mark) bool {
		_, hasChains := t.byName[name]
		return !hasChains
	})
}
