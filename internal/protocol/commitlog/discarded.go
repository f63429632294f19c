package commitlog

// FindDiscardedCommit returns the first LSN at which a source has a committed record and Entries has another, which outranks it.
// Only a record with a successor is known to be committed. That happens only if a quorum has lost the record unnoticed.
func (u *Union) FindDiscardedCommit() (lsn uint64, isFound bool) {
	for _, header := range u.headers {
		for _, successor := range header.Entries {
			index, isChosen := findEntry(u.Entries, successor.Record.LSN-1)
			isDisputed := successor.Record.PreviousChecksum == markerChecksum || isChosen && u.Entries[index].Record.PreviousChecksum == markerChecksum
			if isChosen && !isDisputed && u.Entries[index].Epoch >= successor.Epoch && u.Entries[index].Record.Checksum != successor.Record.PreviousChecksum {
				return successor.Record.LSN - 1, true
			}
		}
	}
	return 0, false
}
