package wire

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// Invariant: if OwnershipList.ProvesPosition accepts a position, the log of that list has had exactly the position's content at the
// position's LSN, and no deletion, clone or bulk load since. An LSN alone proves nothing, because restored disks repeat LSNs.
//
// The list is a function of a checkpoint's list and of the records above it, so a successor or a reader completes that of a killed owner.
// See journal/positions.md.

// MaxOwnershipCount bounds an OwnershipList.
const MaxOwnershipCount = 32

// Ownership is a series of records with consecutive LSNs that all write blocks. Any other record ends it, such as the barrier of an open.
// An owner appends at most one such record after a restore of disks before it appends a barrier, so two histories of one ID differ only in the last record.
type Ownership struct {
	// ID is the checksum of the first record, which depends on a random nonce. It is 0 for a single state that has no such record.
	ID uint64
	// LastLSN and LastChecksum are those of the last record.
	LastLSN, LastChecksum uint64
}

// CodeFields implements codec.Value.
func (o *Ownership) CodeFields(c *codec.Codec) {
	codec.CodeFixed64(c, &o.ID)
	codec.CodeInteger(c, &o.LastLSN)
	codec.CodeFixed64(c, &o.LastChecksum)
}

// ContentPosition identifies the content of a database by the last record that has changed it. The zero value is never proven.
type ContentPosition struct {
	OwnershipID, LSN, Checksum uint64
	// Size is the file size in bytes.
	Size uint64
}

// CodeFields implements codec.Value.
func (p *ContentPosition) CodeFields(c *codec.Codec) {
	codec.CodeFixed64(c, &p.OwnershipID)
	codec.CodeInteger(c, &p.LSN)
	codec.CodeFixed64(c, &p.Checksum)
	codec.CodeInteger(c, &p.Size)
}

// OwnershipList has the latest ownerships of a database, oldest first. The last one ends at the last record that has changed the content.
type OwnershipList []Ownership

// ListOwnerships returns a copy of v.Ownerships. For a checkpoint without a list, such as one of release 0.3.1, it has only that state.
func (v *Checkpoint) ListOwnerships() OwnershipList {
	switch {
	case !v.Exists:
		return nil
	case len(v.Ownerships) == 0:
		return OwnershipList{{LastLSN: v.LSN, LastChecksum: v.Checksum}}
	}
	return slices.Clone(v.Ownerships)
}

// AddRecord modifies l for the record of kind that leads from previous to next. The caller may omit records that change nothing.
func (l *OwnershipList) AddRecord(previous, next Position, kind RecordKind) {
	list, added := *l, Ownership{LastLSN: next.LSN, LastChecksum: next.Checksum}
	switch {
	case !next.Exists:
		*l = nil
		return
	case kind == RecordDeltas || kind == RecordChunkIndex:
		if last := len(list) - 1; last >= 0 && list[last].ID != 0 && list[last].LastLSN+1 == next.LSN {
			list[last].LastLSN, list[last].LastChecksum = next.LSN, next.Checksum
			return
		}
		added.ID = next.Checksum
	case kind == RecordOrigin || kind == RecordBulkLoadCommit:
		list = nil
	case previous.Exists && previous.Size == next.Size:
		return
	}
	*l = append(slices.Delete(list, 0, max(len(list)+1-MaxOwnershipCount, 0)), added)
}

// GetPosition returns the position at the end of l, where the database has size bytes. It is zero without a database.
func (l OwnershipList) GetPosition(size uint64) ContentPosition {
	if len(l) == 0 {
		return ContentPosition{}
	}
	last := l[len(l)-1]
	return ContentPosition{OwnershipID: last.ID, LSN: last.LastLSN, Checksum: last.LastChecksum, Size: size}
}

// ProvesPosition reports whether position is inside one of the ownerships.
func (l OwnershipList) ProvesPosition(position ContentPosition) bool {
	return position.LSN > 0 && slices.ContainsFunc(l, func(o Ownership) bool {
		if position.LSN == o.LastLSN {
			return position.Checksum == o.LastChecksum
		}
		return position.LSN < o.LastLSN && o.ID != 0 && o.ID == position.OwnershipID
	})
}
