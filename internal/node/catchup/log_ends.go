package catchup

import (
	"cmp"
	"math"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	// maxStoredEndsCount bounds a LogEndsList.
	maxStoredEndsCount = 4
	// otherNamesHash stands for every name without an element of its own.
	otherNamesHash wire.NameHash = 0
	// unknownEndLSN is the end of a log that continues in another group.
	unknownEndLSN = math.MaxUint64
)

type logEnd struct {
	name wire.NameHash
	lsn  uint64
}

// CodeFields implements codec.Value.
func (e *logEnd) CodeFields(c *codec.Codec) {
	e.name.CodeFields(c)
	codec.CodeInteger(c, &e.lsn)
}

// LogEnds is what a catch-up has found. It is immutable.
type LogEnds struct {
	Generation uint64
	// ends bounds the committed LSNs of each name, in ascending order of the hashes.
	ends []logEnd
}

// CodeFields implements codec.Value.
func (e *LogEnds) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &e.Generation)
	codec.CodeValues(c, &e.ends)
}

// NewLogEnds takes the merged home states and floors of sources that intersect every quorum before generation.
func NewLogEnds(generation uint64, states []wire.LockState, floors wire.Floors) LogEnds {
	// The epoch floor covers every LSN of a purged database. 0 would be an unknown end.
	purgedLSN := max(floors.Epoch, 1)
	found := LogEnds{Generation: generation, ends: []logEnd{{otherNamesHash, purgedLSN}}}
	for _, state := range states {
		if state.Last.Next != placement.HomeGroup {
			found.ends = append(found.ends, logEnd{wire.HashName(state.Name), unknownEndLSN})
		} else if state.Last.Exists || state.Last.LSN > purgedLSN {
			found.ends = append(found.ends, logEnd{wire.HashName(state.Name), state.Last.LSN})
		}
	}
	// Of two names with one hash, GetLSN returns the higher LSN, which bounds both.
	slices.SortFunc(found.ends, func(a, b logEnd) int { return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(b.lsn, a.lsn)) })
	return found
}

// GetLSN returns the end of the log of name, or 0 if it is unknown. The group must be the home of name.
func (e LogEnds) GetLSN(name string) uint64 {
	if len(e.ends) == 0 {
		return 0
	}
	for _, hash := range []wire.NameHash{wire.HashName(name), otherNamesHash} {
		index, isFound := slices.BinarySearchFunc(e.ends, hash, func(end logEnd, hash wire.NameHash) int { return cmp.Compare(end.name, hash) })
		if isFound && e.ends[index].lsn == unknownEndLSN {
			break
		} else if isFound {
			return e.ends[index].lsn
		}
	}
	return 0
}

// LogEndsList has the results of several catch-ups in one group, by ascending generation. It is immutable.
type LogEndsList []LogEnds

// AppendEnds returns l with ends, unless l is full or has that generation. The earliest ends are the lowest bounds, so they stay.
func (l LogEndsList) AppendEnds(ends LogEnds) LogEndsList {
	if len(l) >= maxStoredEndsCount || len(l) > 0 && l[len(l)-1].Generation >= ends.Generation {
		return l
	}
	return append(slices.Clip(l), ends)
}

// SelectEnds returns the earliest ends whose generation follows diskTick, among those of l and latest. It returns the zero value for diskTick 0.
func (l LogEndsList) SelectEnds(diskTick uint64, latest LogEnds) LogEnds {
	for _, ends := range append(slices.Clip(l), latest) {
		if diskTick != 0 && ends.Generation > diskTick {
			return ends
		}
	}
	return LogEnds{}
}
