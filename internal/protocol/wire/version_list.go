package wire

import (
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// ListVersions asks a node how far its data of a database goes, in any group. The node answers from its disk, whether
// it votes or not, so the route has only the lock name. The reply is a VersionList.
type ListVersions struct {
	Route
	// Origin is Checkpoint.Origin.
	Origin string
	// HasAnyOrigin selects the shards of every origin instead, for which the node scans all its shards. Only clients of release 0.2.1 set it.
	HasAnyOrigin bool
}

// CodeFields implements codec.Value.
func (l *ListVersions) CodeFields(c *codec.Codec) {
	l.Route.CodeFields(c)
	codec.CodeString(c, &l.Origin)
	codec.CodeBool(c, &l.HasAnyOrigin)
}

// GetType implements Message.
func (*ListVersions) GetType() Type { return 170 }

// VersionList answers ListVersions.
type VersionList struct {
	// LastLSN is the highest LSN of a record or a trim.
	LastLSN uint64
	// Shards is in the form of ShardList.ListStates.
	Shards []ShardState
}

// CodeFields implements codec.Value.
func (v *VersionList) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &v.LastLSN)
	codec.CodeValues(c, &v.Shards)
}

// GetType implements Message.
func (*VersionList) GetType() Type { return 171 }

// ListStates returns Shards, and for each hint the state of an empty replica that has begun to apply it.
func (s *ShardList) ListStates() []ShardState {
	states := slices.Clip(s.Shards)
	for _, hint := range s.Hints {
		states = append(states, ShardState{Name: hint.Name, Shard: hint.Shard, MaxWrittenLSN: hint.Target})
	}
	return states
}

func init() {
	registerMessage[ListVersions]()
	registerMessage[VersionList]()
}
