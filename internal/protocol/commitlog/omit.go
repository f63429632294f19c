package commitlog

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// OmitEntries removes the entries for which isOmitted is true. isLocal says that the source at localIndex holds
// the entry, and otherCount is the number of the other sources and of furtherLogs that do.
func (u *Union) OmitEntries(localIndex int, furtherLogs []wire.LogPage, isOmitted func(isLocal bool, otherCount int) bool) {
	logs := slices.Concat(u.headers, furtherLogs)
	u.Entries = slices.DeleteFunc(u.Entries, func(entry wire.LogEntry) bool {
		isLocal, otherCount := false, 0
		for index := range logs {
			log := &logs[index]
			for len(log.Entries) > 0 && log.Entries[0].Record.LSN < entry.Record.LSN {
				log.Entries = log.Entries[1:]
			}
			switch {
			case len(log.Entries) == 0 || !isSameEntry(&log.Entries[0], &entry):
			case index == localIndex:
				isLocal = true
			default:
				otherCount++
			}
		}
		return isOmitted(isLocal, otherCount)
	})
}

func isSameEntry(left, right *wire.LogEntry) bool {
	return left.Epoch == right.Epoch && left.Record.Position == right.Record.Position
}
