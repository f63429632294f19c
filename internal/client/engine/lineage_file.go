package engine

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// An exiting agent leaves its lineages to the next one, for the connections that stay idle during that one's whole life.
// The format is a series of savedLineage in the machine's byte order, and then its CRC-32 with engineabi.AgentVersion as the initial value.

const maxSavedLineageCount = 1 << 16

// lineageKey identifies a databaseKey in every agent.
type lineageKey [16]byte

type savedLineage struct {
	Key                lineageKey
	OwnID, InheritedID uint64
	LastMark           volume.LogMark
	JoinTime           int64
}

func (r *registry) computeLineageKey(key databaseKey) lineageKey {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var managerID keyringID
	for id, candidate := range r.keyrings {
		if candidate.manager == key.manager {
			managerID = id
		}
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q", managerID, key.name))
	return lineageKey(hash[:])
}

// EncodeLineages follows the release of all databases. It omits all but the most recently opened ones.
func EncodeLineages() []byte {
	var saved []savedLineage
	for key, value := range lineages.Range {
		l := value.(*lineage)
		l.mutex.Lock()
		saved = append(saved, savedLineage{key.(lineageKey), l.ownID, l.inheritedID, l.lastMark, l.joinTime.Load()})
		l.mutex.Unlock()
	}
	slices.SortFunc(saved, func(left, right savedLineage) int { return cmp.Compare(right.JoinTime, left.JoinTime) })
	return encodeLineages(saved[:min(len(saved), maxSavedLineageCount)])
}

// RestoreLineages precedes the first open. It ignores content that is damaged or of another version.
func RestoreLineages(content []byte) {
	for _, saved := range decodeLineages(content) {
		l := &lineage{ownID: saved.OwnID, inheritedID: saved.InheritedID, lastMark: saved.LastMark}
		l.joinTime.Store(saved.JoinTime)
		lineages.Store(saved.Key, l)
	}
}

func computeLineageChecksum(records []byte) uint32 {
	return crc32.Update(engineabi.AgentVersion, crc32.IEEETable, records)
}

func encodeLineages(saved []savedLineage) []byte {
	records, _ := binary.Append(nil, binary.NativeEndian, saved) // All fields have a fixed size.
	return binary.NativeEndian.AppendUint32(records, computeLineageChecksum(records))
}

func decodeLineages(content []byte) []savedLineage {
	size, recordSize := len(content)-crc32.Size, binary.Size(savedLineage{})
	if size < 0 || size%recordSize != 0 || binary.NativeEndian.Uint32(content[size:]) != computeLineageChecksum(content[:size]) {
		return nil
	}
	saved := make([]savedLineage, size/recordSize)
	_, _ = binary.Decode(content, binary.NativeEndian, saved) // The size fits.
	return saved
}
