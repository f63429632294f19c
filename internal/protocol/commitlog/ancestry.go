package commitlog

import "github.com/pumice-fleetworks/picket/internal/protocol/wire"

// ProvesAncestor reports whether ancestor is descendant, or whether the sources' headers link it to descendant by their checksums.
// It returns false if every source lacks a record between the two.
func (u *Union) ProvesAncestor(ancestor, descendant wire.Position) bool {
	lsn, checksum := descendant.LSN, descendant.Checksum
	for ; lsn > ancestor.LSN; lsn-- {
		var isFound bool
		if checksum, isFound = u.findPreviousChecksum(lsn, checksum); !isFound {
			return false
		}
	}
	return lsn == ancestor.LSN && checksum == ancestor.Checksum
}

func (u *Union) findPreviousChecksum(lsn, checksum uint64) (previousChecksum uint64, isFound bool) {
	for _, header := range u.headers {
		if index, isFound := findEntry(header.Entries, lsn); isFound && header.Entries[index].Record.Checksum == checksum {
			return header.Entries[index].Record.PreviousChecksum, true
		}
	}
	return 0, false
}
