package placement

import "github.com/pumice-fleetworks/picket/internal/protocol/codec"

// OldDisk records the latest time that a node's disk was older than what the node had reported. The zero value means never.
type OldDisk struct {
	// BootID identifies the process that found it.
	BootID uint64
	// Version is the map version that recorded it, and raised the generations of the node's groups.
	// The node is a catch-up source for a group again once it has caught up at that generation or a later one.
	Version uint64
	// AcceptedVersion is the map version at which release 0.2.1 made the disk a source nevertheless, or 0. Only its nodes read it.
	AcceptedVersion uint64
}

// CodeFields implements codec.Value.
func (o *OldDisk) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &o.BootID) // It is 0 in most rows.
	codec.CodeInteger(c, &o.Version)
	codec.CodeInteger(c, &o.AcceptedVersion)
}
