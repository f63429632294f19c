package archive

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// maxLayerCount bounds the layers of a point, and so the requests of a pass and of a restore.
const maxLayerCount = 32

// Manifest describes one state of a database or snapshot. A restore needs no other manifest.
type Manifest struct {
	// Name is a lock name.
	Name string
	// Time is when the writer had found the state, in whole microseconds. The state has no later commit.
	Time time.Time
	// firstTime is that of the first point since the latest deletion. It tells a pruned state from a database that did not exist yet.
	firstTime time.Time
	// Position is that of the state's last record. It is zero if the point records a deletion.
	Position wire.Position
	// history is that of the cluster when the pass began. An LSN identifies a record only within one history.
	history placement.HistoryPosition
	// hasPredecessor is false for the first point of a series, of which concurrent writers of release 0.3.0 could each add one.
	hasPredecessor bool
	// digest is the SHA-256 of the digests of all blocks.
	digest []byte
	// layers starts with a base, which has all blocks. Each prefix of it is an earlier state.
	layers []layer
	// predecessorID is the result of getID for the point on which the writer has built, or 0.
	predecessorID uint64
	// scanTime is in microseconds since the Unix epoch. The state has every commit from before it. It is 0 if the manifest has no checksumSeed.
	scanTime int64
	// checksumSeed is that of the blocks in the records that follow Position.
	checksumSeed uint64
	// creationTime is that of a snapshot, in microseconds since the Unix epoch, or 0.
	creationTime int64
	// lossTime is Writer.LossTime, likewise.
	lossTime int64
	// predecessorLogEnd is what the writer has found in the bucket.
	predecessorLogEnd logEnd

	// sequence is that of the point. Only the key stores it.
	sequence uint64
}

// CodeFields implements codec.Value.
func (m *Manifest) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		codec.CodeString(c, &m.Name)
		codeTime(c, &m.Time)
		codeTime(c, &m.firstTime)
		m.Position.CodeFields(c)
		m.history.CodeFields(c)
		codec.CodeBool(c, &m.hasPredecessor)
		codec.CodeBytes(c, &m.digest)
		codec.CodeValues(c, &m.layers)
		codec.CodeFixed64(c, &m.predecessorID)
		codec.CodeInteger(c, &m.scanTime)
		codec.CodeFixed64(c, &m.checksumSeed)
		codec.CodeInteger(c, &m.creationTime)
		codec.CodeInteger(c, &m.lossTime)
		codec.CodeInteger(c, &m.predecessorLogEnd.lsn)
		codec.CodeInteger(c, &m.predecessorLogEnd.time)
	})
	if m.Position.Size > placement.MaxDatabaseSize || len(m.layers) > maxLayerCount || countBlocks(m.layers) != placement.CountBlocks(m.Position.Size) {
		c.Reject("manifest of %d bytes has %d layers with %d blocks", m.Position.Size, len(m.layers), countBlocks(m.layers))
	}
}

func codeTime(c *codec.Codec, field *time.Time) {
	microseconds := field.UnixMicro()
	if codec.CodeInteger(c, &microseconds); c.IsDecoding() {
		*field = time.UnixMicro(microseconds).UTC()
	}
}

// GetDownloadSize returns the uncompressed bytes that Series.extractPoint reads.
func (m *Manifest) GetDownloadSize() int64 { return int64(countStoredBlocks(m.layers) * blockSize) }

// hasExactBlocks is false for a point of release 0.3.0, whose increments lack each change that has kept the checksum of its block.
func (m *Manifest) hasExactBlocks() bool { return getBlockHash(m.layers) == hashSHA256 }

// StartsLog reports whether records can be replayed on the state of m.
func (m *Manifest) StartsLog() bool { return m.scanTime != 0 }

// GetScanTime returns a time before which the state of m has every commit.
func (m *Manifest) GetScanTime() time.Time {
	if !m.StartsLog() {
		return m.Time
	}
	return time.UnixMicro(m.scanTime)
}

// hasLostRecord reports whether a record above m.Position belongs to a history that the cluster had lost by the time of m. The state
// would otherwise have it. The times alone do not decide, because they can be from the clocks of two machines.
func (m *Manifest) hasLostRecord(timelineID uint64, recordTime int64) bool {
	return (timelineID != m.history.TimelineID || recordTime <= m.lossTime) && recordTime < m.scanTime
}

// getID tells m from what another writer has stored under the same sequence number. It is 0 if m has added no layer.
func (m *Manifest) getID(sequence uint64) uint64 {
	if len(m.layers) == 0 || m.layers[len(m.layers)-1].sequence != sequence {
		return 0
	}
	return m.layers[len(m.layers)-1].random
}

func (m *Manifest) summarize() Summary {
	return Summary{Time: m.Time, Size: m.Position.Size, IsDeleted: !m.Position.Exists}
}
