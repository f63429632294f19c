package recorder

import (
	"cmp"
	"fmt"
)

// With Options.UsesStreams, one of largeDatabaseInterval databases is large enough for commits in chunks.
const largeDatabaseInterval = 8

// processGroup assigns databases to processes that compete with each other.
type processGroup struct {
	// Every process writes to contended.
	contended []database
	// Only process i writes to uncontended[i], so it keeps those when others are taken over.
	uncontended [][]database
}

func (o *Options) listProcessGroups() (groups []processGroup) {
	shared := processGroup{uncontended: make([][]database, o.WritersPerDatabase)}
	if len(o.Hosts) > 0 {
		return []processGroup{{o.listDatabases(o.DatabasePrefix, o.DatabaseCount), shared.uncontended}}
	}
	if o.UsesStreams {
		shared.contended = o.listDatabases(o.DatabasePrefix, o.DatabaseCount)
		for index := range shared.uncontended {
			shared.uncontended[index] = o.listDatabases(fmt.Sprintf("%s-%x", o.DatabasePrefix, generateID()), o.DatabaseCount/2)
		}
		return []processGroup{shared}
	}
	for index, contended := range o.listDatabases(o.DatabasePrefix, o.DatabaseCount) {
		if index%2 == 0 {
			groups = append(groups, processGroup{[]database{contended}, shared.uncontended})
		} else {
			shared.contended = append(shared.contended, contended)
		}
	}
	if len(shared.contended) > 0 {
		groups = append(groups, shared)
	}
	return groups
}

func (o *Options) listDatabases(prefix string, count int) []database {
	databases := make([]database, count)
	for index := range databases {
		databases[index] = database{fmt.Sprintf("%s-%d", prefix, index), cmp.Or(o.RowCount, largeRowCount)}
		if o.UsesStreams && (index+1)%largeDatabaseInterval != 0 {
			databases[index].rowCount = smallRowCount
		}
	}
	return databases
}
