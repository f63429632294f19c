package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// A restore from disk snapshots makes the cluster use LSNs, epochs and map versions again. The types of this file
// give each history a name, so that two of them never combine; see docs/design/histories.md.

// MaxTimelineCount bounds History.Timelines. A disk that has missed that many elections conflicts with the cluster.
const MaxTimelineCount = 4096

// announcedTimelineCount keeps an encoded announcement within the length of a file name.
const announcedTimelineCount = 8

// ErrHistoryConflict reports two positions of which the later one is not known to descend from the earlier one.
var ErrHistoryConflict = errors.New("the histories conflict")

// Timeline is a sequence of monitor writes by one leader. Only that leader ever extends it, so no restore reuses a HistoryPosition.
type Timeline struct {
	// ID is random. Timeline 0 has all writes before HistoryVersion.
	ID        uint64
	FirstTick uint64
	// IsRecovery says that the first write has committed the recovery attempt with this ID.
	IsRecovery bool
}

// CodeFields implements codec.Value.
func (t *Timeline) CodeFields(c *codec.Codec) {
	codec.CodeFixed64(c, &t.ID)
	codec.CodeInteger(c, &t.FirstTick)
	codec.CodeBool(c, &t.IsRecovery)
}

// HistoryPosition names one monitor write. The zero value, that of an empty disk, precedes every history.
type HistoryPosition struct {
	TimelineID, Tick uint64
}

// CodeFields implements codec.Value.
func (p *HistoryPosition) CodeFields(c *codec.Codec) {
	codec.CodeFixed64(c, &p.TimelineID)
	codec.CodeInteger(c, &p.Tick)
}

func (p HistoryPosition) String() string { return fmt.Sprintf("%016x:%d", p.TimelineID, p.Tick) }

// History is a position and the timelines that lead to it. It is immutable, and published only once its last write is committed.
type History struct {
	// Tick counts the monitors' writes. A write that changes the map gives it its tick as the version.
	Tick uint64
	// Timelines has the latest timelines, by ascending FirstTick. An empty list stands for timeline 0.
	Timelines []Timeline
	// Signature is the result of HistoryKey.ComputeSignature, or 0 on timeline 0.
	Signature uint64
}

// CodeFields implements codec.Value.
func (h *History) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &h.Tick)
	codec.CodeValues(c, &h.Timelines)
	codec.CodeFixed64(c, &h.Signature)
}

func (h *History) listTimelines() []Timeline {
	if len(h.Timelines) == 0 {
		return []Timeline{{}}
	}
	return h.Timelines
}

// findTimeline returns the index of id in listTimelines, or -1. It is nearly always the last.
func (h *History) findTimeline(id uint64) int {
	timelines := h.listTimelines()
	index := len(timelines) - 1
	for index >= 0 && timelines[index].ID != id {
		index--
	}
	return index
}

// GetPosition returns that of the last write.
func (h *History) GetPosition() HistoryPosition {
	timelines := h.listTimelines()
	return HistoryPosition{timelines[len(timelines)-1].ID, h.Tick}
}

// CoversPosition reports whether position is that of h or of one of its ancestors.
func (h *History) CoversPosition(position HistoryPosition) bool {
	timelines, index := h.listTimelines(), h.findTimeline(position.TimelineID)
	return position.Tick == 0 || index >= 0 && position.Tick <= h.Tick && (index == len(timelines)-1 || position.Tick < timelines[index+1].FirstTick)
}

// HasRecoverySince reports whether a recovery follows position, which h must cover.
func (h *History) HasRecoverySince(position HistoryPosition) bool {
	return h.HasMissedRecovery(position, 0)
}

// HasMissedRecovery reports whether a recovery has given up a disk at position, which h must cover. recoveryID is the last attempt in which
// that disk has taken part. Owners reuse the LSNs of which a recovery has found no trace, so only those disks and empty ones may pass it.
func (h *History) HasMissedRecovery(position HistoryPosition, recoveryID uint64) bool {
	return position.Tick != 0 && slices.ContainsFunc(h.GetSuffix(position.Tick).Timelines, func(timeline Timeline) bool {
		return timeline.IsRecovery && timeline.FirstTick > position.Tick && timeline.ID != recoveryID
	})
}

// GetSuffix returns h without the timelines that have ended before tick.
func (h *History) GetSuffix(tick uint64) History {
	index := max(len(h.Timelines)-1, 0)
	for index > 0 && h.Timelines[index].FirstTick > tick {
		index--
	}
	return History{h.Tick, h.Timelines[index:], h.Signature}
}

// GetAnnouncement returns the suffix of h that connections carry and nodes store. A process that is further behind needs a map update.
func (h *History) GetAnnouncement() History {
	return History{h.Tick, h.Timelines[max(len(h.Timelines)-announcedTimelineCount, 0):], h.Signature}
}

// isOrdered reports whether the timelines ascend up to h.Tick.
func (h *History) isOrdered() bool {
	for index, timeline := range h.Timelines {
		if timeline.FirstTick > h.Tick || index > 0 && timeline.FirstTick <= h.Timelines[index-1].FirstTick {
			return false
		}
	}
	return true
}

// MergeHistory returns h itself if it covers other, and otherwise its continuation up to other, which may be a suffix.
// It wraps ErrHistoryConflict if neither covers the other.
func (h *History) MergeHistory(other *History) (*History, error) {
	if h.CoversPosition(other.GetPosition()) {
		return h, nil
	}
	position := h.GetPosition()
	if !other.CoversPosition(position) {
		return nil, fmt.Errorf("%w: this process is at position %v, and its peer at %v", ErrHistoryConflict, position, other.GetPosition())
	}
	timelines := h.Timelines
	if sharedCount := other.findTimeline(position.TimelineID) + 1; sharedCount >= len(timelines) {
		timelines = other.Timelines
	} else if sharedCount < len(other.Timelines) {
		timelines = appendTimelines(timelines, other.Timelines[sharedCount:]...)
	}
	return &History{other.Tick, timelines, other.Signature}, nil
}

// appendTimelines returns a new list of at most MaxTimelineCount elements.
func appendTimelines(earlier []Timeline, later ...Timeline) []Timeline {
	timelines := slices.Concat(earlier, later)
	return timelines[max(len(timelines)-MaxTimelineCount, 0):]
}

// GetPosition returns that of m.History, or the zero position if m is nil.
func (m *Map) GetPosition() HistoryPosition {
	if m == nil {
		return HistoryPosition{}
	}
	return m.History.GetPosition()
}

// StartHistory returns m, a result of CreateMap, as the first map of blank monitors. It omits timeline 0, so that it covers no used disk.
func (m *Map) StartHistory(timelineID uint64) *Map {
	first := *m
	if m.HasTimelines() {
		first.History = History{Tick: m.Version, Timelines: []Timeline{{ID: timelineID, FirstTick: m.Version}}}
	}
	return &first
}

// GetNextVersion returns the version of the map that follows m.
func (m *Map) GetNextVersion() uint64 { return max(m.Version, m.History.Tick) + 1 }

// AdvanceTick returns m after a monitor write that changes no row.
func (m *Map) AdvanceTick() *Map {
	next := *m
	next.History.Tick = m.GetNextVersion()
	return &next
}

// AppendTimeline starts the timeline id, which must be random and not 0, with the new version. A version can start only one.
func (e *Editor) AppendTimeline(id uint64) { e.appendTimeline(Timeline{ID: id}) }

// AppendRecoveryTimeline is AppendTimeline for the version that commits the recovery attempt id.
func (e *Editor) AppendRecoveryTimeline(id uint64) {
	e.appendTimeline(Timeline{ID: id, IsRecovery: true})
}

func (e *Editor) appendTimeline(timeline Timeline) {
	timeline.FirstTick = e.startChange()
	earlier := e.current.History.listTimelines()
	if last := earlier[len(earlier)-1]; timeline.ID == 0 || last.FirstTick >= timeline.FirstTick {
		panic(fmt.Sprintf("timeline %+v cannot follow %+v", timeline, last))
	}
	e.current.History.Timelines = appendTimelines(earlier, timeline)
}
