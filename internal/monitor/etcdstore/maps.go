package etcdstore

import (
	"context"
	"fmt"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// The map is stored as a log, so that a version costs the rows that changed:
//
//	version                  the latest tick in decimal, and after a space the ID of its timeline unless that is 0
//	entries/<16 hex digits>  the update that yields that tick; the first is a whole map
//
// An entry is a result of placement.Map.EncodeUpdate.
const (
	versionKey  = "version"
	entryPrefix = "entries/"
)

// minUpdateSize is the size in bytes that the updates must reach before a whole map replaces them.
const minUpdateSize = 64 << 10

func getEntryKey(tick uint64) string { return fmt.Sprintf("%s%016x", entryPrefix, tick) }

// formatVersion returns the value of versionKey for m, which may be nil.
func formatVersion(m *placement.Map) string {
	position := m.GetPosition()
	if position.TimelineID == 0 {
		return strconv.FormatUint(position.Tick, 10)
	}
	return fmt.Sprintf("%d %016x", position.Tick, position.TimelineID)
}

// HasMap reports whether this member's own copy holds a map. It needs no quorum.
func (s *Store) HasMap(ctx context.Context) (bool, error) {
	response, err := s.client.Get(ctx, versionKey, clientv3.WithSerializable(), clientv3.WithCountOnly())
	return err == nil && (response.Count > 0 || s.IsDamaged()), err
}

// LoadMap implements monitor.MapStore.
func (s *Store) LoadMap(ctx context.Context) (*placement.Map, error) {
	m, entries, err := s.readCopy(ctx)
	for index, entry := range entries {
		s.countEntry(entry.Value, index == 0)
	}
	return m, err
}

// decodeMap returns the map of entries. versions holds the value of versionKey, if it exists.
func decodeMap(versions, entries []*mvccpb.KeyValue) (m *placement.Map, err error) {
	for _, entry := range entries {
		if m, err = m.ApplyEncodedUpdate(entry.Value); err != nil {
			return nil, fmt.Errorf("read etcd key %q: %w", entry.Key, err)
		}
		if string(entry.Key) != getEntryKey(m.GetPosition().Tick) {
			return nil, fmt.Errorf("etcd key %q holds tick %d", entry.Key, m.GetPosition().Tick)
		}
	}
	actual := "0"
	if len(versions) > 0 {
		actual = string(versions[0].Value)
	}
	if actual != formatVersion(m) {
		return nil, fmt.Errorf("etcd key %s says %q, expected %s", versionKey, actual, formatVersion(m))
	}
	return m, nil
}

func (s *Store) countEntry(entry []byte, isWholeMap bool) {
	if isWholeMap {
		s.wholeMapSize, s.updateSize = len(entry), 0
	} else {
		s.updateSize += len(entry)
	}
}

// commitIfCurrent executes operations if expected is the latest map, and returns etcd's revision.
func (s *Store) commitIfCurrent(ctx context.Context, expected *placement.Map, operations ...clientv3.Op) (int64, error) {
	condition := clientv3.Compare(clientv3.CreateRevision(versionKey), "=", 0)
	if expected != nil {
		condition = clientv3.Compare(clientv3.Value(versionKey), "=", formatVersion(expected))
	}
	response, err := s.client.Txn(ctx).If(condition).Then(operations...).Commit()
	if err != nil {
		return 0, fmt.Errorf("etcd transaction: %w", err)
	}
	if !response.Succeeded {
		return 0, fmt.Errorf("%w: expected %v", monitor.ErrVersionConflict, expected.GetPosition())
	}
	return response.Header.Revision, nil
}

// SaveMap implements monitor.MapStore.
func (s *Store) SaveMap(ctx context.Context, previous, next *placement.Map) error {
	if next == previous {
		// etcd serves a transaction without operations from the local copy; the read makes it linearizable.
		_, err := s.commitIfCurrent(ctx, previous, clientv3.OpGet(versionKey))
		return err
	}
	operations := []clientv3.Op{clientv3.OpPut(versionKey, formatVersion(next))}
	since, tick := previous.GetVersion(), next.History.Tick
	// A version that is not the successor of previous is a restored map, unrelated to it.
	isWholeMap := previous == nil || tick != previous.GetNextVersion() || !next.History.CoversPosition(previous.GetPosition()) ||
		s.updateSize > max(s.wholeMapSize, minUpdateSize)
	if isWholeMap {
		since = 0
		operations = append(operations, clientv3.OpDelete(entryPrefix, clientv3.WithRange(getEntryKey(tick))),
			clientv3.OpDelete(getEntryKey(tick+1), clientv3.WithRange(clientv3.GetPrefixRangeEnd(entryPrefix))))
	}
	entry := next.EncodeUpdate(since)
	operations = append(operations, clientv3.OpPut(getEntryKey(tick), string(entry)))
	revision, err := s.commitIfCurrent(ctx, previous, operations...)
	if err != nil {
		return err
	}
	s.countEntry(entry, isWholeMap)
	if isWholeMap {
		s.compactHistory(ctx, revision)
	}
	return nil
}

// compactHistory discards the values that were replaced before revision. The next call makes up for one that fails.
func (s *Store) compactHistory(ctx context.Context, revision int64) {
	if _, err := s.client.Compact(ctx, revision); err != nil {
		s.logger.Warn("etcd compaction failed", "revision", revision, "error", err)
	}
}
