package placement

import (
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

const (
	// HistoryVersion is the cluster version of release 0.3.0. From it on, each leader starts a timeline.
	HistoryVersion = 3
	// OwnershipVersion is the cluster version of release 0.4.0. From it on, every server knows that release's messages and lock objects.
	OwnershipVersion = 4
	// LatestClusterVersion is the highest one that this release knows. The leading monitor raises a lower one to it once every server does.
	LatestClusterVersion = OwnershipVersion
	// PreviousClusterVersion is known to every server that can connect to this release.
	PreviousClusterVersion = 2
)

// HasTimelines reports whether the cluster has reached HistoryVersion.
func (m *Map) HasTimelines() bool { return m.Settings.ClusterVersion >= HistoryVersion }

// HasOwnershipVersion reports whether the cluster has reached OwnershipVersion.
func (m *Map) HasOwnershipVersion() bool { return m.Settings.ClusterVersion >= OwnershipVersion }

// ErrUnknownClusterVersion reports a map that a later release has written.
var ErrUnknownClusterVersion = errors.New("unknown cluster version")

// Settings are the cluster-wide values that can change. Every update to a new map version carries all of them.
type Settings struct {
	// ClusterVersion selects the formats that servers may write. It is 1 in a map of release 0.1.0.
	ClusterVersion uint32
	// LossVersion is the highest Group.LossVersion.
	LossVersion uint64
	ZoneMode    ZoneMode
}

// CodeFields implements codec.Value. A new field goes at the end of the section.
func (s *Settings) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		codec.CodeInteger(c, &s.ClusterVersion)
		codec.CodeInteger(c, &s.LossVersion)
		codec.CodeInteger(c, &s.ZoneMode)
	})
}

// ApplyServerUpdate is ApplyUpdate for a node or a monitor: it refuses a cluster version whose formats the server does not know.
func (m *Map) ApplyServerUpdate(update *Update) (*Map, error) {
	if version := update.Settings.ClusterVersion; version > LatestClusterVersion {
		return nil, fmt.Errorf("%w: the cluster map has cluster version %d, and this release supports at most %d; upgrade this server",
			ErrUnknownClusterVersion, version, LatestClusterVersion)
	}
	return m.ApplyUpdate(update)
}

// SetSettings replaces the settings, in a new map version.
func (e *Editor) SetSettings(settings Settings) {
	e.startChange()
	e.current.Settings = settings
}

// RaiseClusterVersion sets the cluster version to version if it is lower.
func (e *Editor) RaiseClusterVersion(version uint32) {
	if settings := e.current.Settings; settings.ClusterVersion < version {
		settings.ClusterVersion = version
		e.SetSettings(settings)
	}
}
