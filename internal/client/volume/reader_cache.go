package volume

import (
	"cmp"
	"slices"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// cachedVersion is a namespace of the block cache for readers without a lease.
//
// Invariant: its blocks have their content at position, which changes only while userCount is 0.
// A volume uses it from BeginRead to EndRead, and in between caches nothing in it, not even a late prefetch.
type cachedVersion struct {
	namespace uint64
	// familyName tells a clone from the database whose name it has taken.
	familyName string
	position   wire.Position
	userCount  int
}

// readerGroup lets the readers of one name share their cached blocks. Transactions at the same position use one version,
// so the group needs only as many as it has concurrent transactions at different positions.
type readerGroup struct {
	// mutex follows committedState.mutex and Manager.mutex, and guards the versions too.
	mutex       sync.Mutex
	volumeCount int
	versions    []*cachedVersion
	// namespacesByStripe has the source for revalidateStripe, by the first block of the stripe.
	namespacesByStripe map[uint64]uint64
}

// adjustReaderCount adds difference to the number of volumes in the group of name, which ends with the last of them.
func (m *Manager) adjustReaderCount(name string, difference int) *readerGroup {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	group := cmp.Or(m.readerGroups[name], &readerGroup{namespacesByStripe: map[uint64]uint64{}})
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if group.volumeCount += difference; group.volumeCount > 0 {
		m.readerGroups[name] = group
	} else {
		delete(m.readerGroups, name)
	}
	return group
}

// findVersionLocked returns the latest version that is at head, or that is unused and at an earlier position of log. Else it returns nil.
func (g *readerGroup) findVersionLocked(familyName string, log *quorum.Recovery, head wire.Position) (found *cachedVersion) {
	for _, version := range g.versions {
		position, isInLog := log.FindPosition(version.position.LSN)
		isUsable := isInLog && position == version.position && version.familyName == familyName && (version.userCount == 0 || position == head)
		if isUsable && (found == nil || position.LSN > found.position.LSN) {
			found = version
		}
	}
	return found
}

// addVersionLocked keeps at most one version for each volume.
func (g *readerGroup) addVersionLocked(added *cachedVersion) {
	excessCount := len(g.versions) + 1 - g.volumeCount
	g.versions = append(slices.DeleteFunc(g.versions, func(version *cachedVersion) bool {
		if version.userCount == 0 {
			excessCount--
		}
		return version.userCount == 0 && excessCount >= 0
	}), added)
}

func (g *readerGroup) dropVersions() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.versions = nil
	clear(g.namespacesByStripe)
}

// acquireVersionLocked selects the cached blocks for the end of log, which must be the memtable's head.
func (s *committedState) acquireVersionLocked(familyName string, log *quorum.Recovery) {
	group, head := s.readerGroup, s.memtable.head
	group.mutex.Lock()
	defer group.mutex.Unlock()
	version := group.findVersionLocked(familyName, log, head)
	if version == nil {
		version = &cachedVersion{namespace: s.manager.lastNamespace.Add(1), familyName: familyName, position: head}
		group.addVersionLocked(version)
	}
	s.namespace.Store(version.namespace)
	for _, record := range log.Records[version.position.LSN-log.Checkpoint.LSN:] {
		content, err := decodePayload(record.Payload, s.memtable.layout, nil)
		if err != nil || content.chunks != nil || content.kind == wire.RecordBulkLoadCommit {
			s.dropCacheLocked()
		}
		for index := range content.changes {
			s.cache.Update(s.getKey(content.changes[index].Index), content.changes[index].Apply)
		}
	}
	version.namespace, version.position, s.cachedVersion = s.namespace.Load(), head, version
	version.userCount++
}

// releaseVersion leaves the volume with an empty cache of its own.
func (s *committedState) releaseVersion() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cachedVersion == nil {
		return
	}
	s.dropCacheLocked()
	s.readerGroup.mutex.Lock()
	defer s.readerGroup.mutex.Unlock()
	s.cachedVersion.userCount--
	s.cachedVersion = nil
}
