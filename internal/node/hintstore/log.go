package hintstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/node/walwire"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// An entry of the log is the byte formatVersion, followed by a storedHint.
const formatVersion = 1

// storedHint has its own encoding, so that a message can gain a field without a new disk format.
type storedHint wire.Hint

// CodeFields implements codec.Value.
func (h *storedHint) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &h.Name)
	codec.CodeInteger(c, &h.Shard)
	for _, field := range []*uint64{&h.Epoch, &h.Part.Base, &h.Part.Target, &h.Part.StreamID, &h.Part.BlockCount} {
		codec.CodeInteger(c, field)
	}
	codec.CodeInteger(c, &h.Part.Index)
	codec.CodeBool(c, &h.Part.IsLast)
	codec.CodeBytes(c, &h.Part.Deltas)
}

func decodeEntry(entry []byte) (*wire.Hint, error) {
	if len(entry) == 0 || entry[0] != formatVersion {
		return nil, fmt.Errorf("hint entry starts with %x, expected format version %d", entry[:min(len(entry), 1)], formatVersion)
	}
	hint := &wire.Hint{}
	return hint, codec.DecodeValue(entry[1:], (*storedHint)(hint))
}

// storedPart is one entry of the log.
type storedPart struct {
	batch    *batch
	index    int
	isLast   bool
	location wal.Location
}

// Load reads the log in directory, or creates it. A dropped hint can reappear, and is then dropped again.
func (s *Store) Load(directory string, options wal.Options) error {
	options.IsBulk, options.IsLazy = true, true
	groups := batchIndex{}
	var parts []storedPart
	log, err := wal.Open(s.fileSystem, directory, options, func(location wal.Location, entry []byte) error {
		hint, err := decodeEntry(entry)
		if err == nil {
			parts = append(parts, storedPart{groups.findOrAddBatch(s.layout, hint), int(hint.Part.Index), hint.Part.IsLast, location})
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("open the hint log: %w", err)
	}
	// Compaction reorders and duplicates parts.
	slices.SortStableFunc(parts, func(a, b storedPart) int { return cmp.Compare(a.index, b.index) })
	for _, part := range parts {
		part.batch.addPart(log, part.index, part.isLast, part.location)
	}
	s.mutex.Lock()
	s.groups = groups
	s.log.Store(log)
	s.mutex.Unlock()
	log.StartCompaction(s.compactSegment)
	return nil
}

// IsLoaded reports whether Load has succeeded.
func (s *Store) IsLoaded() bool { return s.log.Load() != nil }

// Close must not be concurrent with Load.
func (s *Store) Close() error {
	if log := s.log.Load(); log != nil {
		return log.Close()
	}
	return nil
}

// appendHint leaves the space that is reserved for commit logs unused.
func (s *Store) appendHint(hint *wire.Hint) (wal.Location, error) {
	log := s.log.Load()
	if log == nil {
		return wal.Location{}, errNotLoaded
	}
	if err := walwire.CheckUnreservedSpace(s.fileSystem, 0); err != nil {
		return wal.Location{}, err
	}
	location, sequence, err := log.AppendBlocking(codec.AppendValue([]byte{formatVersion}, (*storedHint)(hint)))
	if err == nil {
		err = log.WaitDurable(sequence)
	}
	return location, walwire.WrapError(err)
}

func (s *Store) compactSegment(lastSegment uint64) error {
	log := s.log.Load()
	for _, part := range s.listParts(lastSegment) {
		entry, previous, err := s.readPart(part.batch, part.index)
		if errors.Is(err, wire.StatusNotFound) || errors.Is(err, wal.ErrReleased) || errors.Is(err, wal.ErrCorrupt) {
			continue
		} else if err != nil {
			return err
		}
		unused, _, err := log.AppendCopy(entry)
		if err != nil {
			return err
		}
		s.mutex.Lock()
		if parts := part.batch.parts; part.index < len(parts) && parts[part.index] == previous {
			parts[part.index], unused = unused, previous
		}
		s.mutex.Unlock()
		log.FreeAndErase(unused)
	}
	return nil
}

// listParts returns the parts that start in the segments up to lastSegment, in the order of the log.
func (s *Store) listParts(lastSegment uint64) (parts []storedPart) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, shards := range s.groups {
		for _, batches := range shards {
			for _, stored := range batches {
				for index, location := range stored.parts {
					if location.Segment <= lastSegment {
						parts = append(parts, storedPart{batch: stored, index: index, location: location})
					}
				}
			}
		}
	}
	slices.SortFunc(parts, func(a, b storedPart) int {
		return cmp.Or(cmp.Compare(a.location.Segment, b.location.Segment), cmp.Compare(a.location.Offset, b.location.Offset))
	})
	return parts
}
