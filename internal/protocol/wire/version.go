package wire

import (
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// ProtocolVersion identifies the layout of the messages on a connection.
type ProtocolVersion uint8

// The versions that this release supports. A release keeps the newest one of its predecessor, so that an upgrade can roll.
const (
	MinProtocolVersion ProtocolVersion = 3
	MaxProtocolVersion ProtocolVersion = ProtocolVersion(version6)
)

// version4 is the argument of codec.Codec.HasVersion for the fields that a peer of release 0.2.1 neither sends nor receives.
const version4 codec.Version = 4

// version5 is the same for a peer of release 0.3.0. Such a peer closes a connection on which it receives an unknown message type.
const version5 codec.Version = 5

// version6 is the same for a peer of release 0.3.1.
const version6 codec.Version = 6

// HasHistories reports whether a connection of version v carries announcements of the cluster's history.
func (v ProtocolVersion) HasHistories() bool { return v >= ProtocolVersion(version4) }

// HasSuspensions reports whether a peer of version v knows Position.IsSuspended. 0 stands for MaxProtocolVersion.
func (v ProtocolVersion) HasSuspensions() bool { return v == 0 || v >= ProtocolVersion(version6) }

// String returns the name of v in the TLS handshake.
func (v ProtocolVersion) String() string { return fmt.Sprintf("picket/%d", uint8(v)) }

// ListProtocols returns the names of the supported versions, newest first.
func ListProtocols() (names []string) {
	for version := MaxProtocolVersion; version >= MinProtocolVersion; version-- {
		names = append(names, version.String())
	}
	return names
}

// ParseProtocol returns the supported version called name.
func ParseProtocol(name string) (ProtocolVersion, error) {
	index := slices.Index(ListProtocols(), name)
	if index < 0 {
		return 0, fmt.Errorf("application protocol %q, expected one of %q", name, ListProtocols())
	}
	return MaxProtocolVersion - ProtocolVersion(index), nil
}
