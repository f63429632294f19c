package node

import (
	"cmp"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// authorizeRequest checks the requests that concern one database or all. The handlers
// of wire.Renew and wire.ListLocks check each name themselves.
func authorizeRequest(peer *transport.Peer, request wire.Message) error {
	if peer.IsReadOnly && !isReadOnlyRequest(request) {
		return fmt.Errorf("%w: %T needs a certificate that is not read-only", wire.StatusDenied, request)
	}
	if _, isShardList := request.(*wire.ListShards); isShardList && peer.Role == transport.RoleMonitor {
		return nil // Release 0.2.1 searches for lost commits.
	}
	switch request := request.(type) {
	case *wire.WriteShard:
		return cmp.Or(authorizeName(peer, request.Name), authorizeName(peer, cmp.Or(request.Part.Source.Name, request.Name)))
	case interface{ GetRoute() *wire.Route }:
		return authorizeName(peer, request.GetRoute().Name)
	case *wire.GetMap:
		if request.IsStored && peer.Role != transport.RoleAdmin {
			return fmt.Errorf("%w: the stored map needs an admin certificate (admin.json), not a %s certificate", wire.StatusDenied, peer.Role)
		}
	case *wire.Heartbeat, *wire.GetLatencies:
		if peer.Role != transport.RoleNode {
			return fmt.Errorf("%w: %T needs a node certificate, not a %s certificate", wire.StatusDenied, request, peer.Role)
		}
	case *wire.GetInventory, *wire.RepairGroup, *wire.SurveyDisk, *wire.MergeLogs, *wire.StoreRequirements:
		if peer.Role != transport.RoleMonitor {
			return fmt.Errorf("%w: %T needs a monitor certificate, not a %s certificate", wire.StatusDenied, request, peer.Role)
		}
	case *wire.ListShards, *wire.ReadChanges, *wire.ListRelatives, *wire.ReadHint:
		if peer.Role != transport.RoleAdmin && peer.Role != transport.RoleNode {
			return fmt.Errorf("%w: %T needs an admin certificate (admin.json), not a %s certificate", wire.StatusDenied, request, peer.Role)
		}
	}
	return nil
}

// isReadOnlyRequest reports whether request gives its sender no lease, and no choice of what is stored.
// That excludes wire.ReportCorruption, because a replica counts a reported block as lost without reading it.
func isReadOnlyRequest(request wire.Message) bool {
	switch request.(type) {
	case *wire.GetMap, *wire.GetNodeReport, *wire.ListLocks, *wire.MeasureSnapshots, *wire.ListVersions, *wire.ListBackupServices,
		*wire.Probe, *wire.ProbeLog, *wire.ReadLog, *wire.ConfirmRecord, *wire.FinishTakeover,
		*wire.PinChunks, *wire.ReadChunk, *wire.PinShard, *wire.ReadPinnedBlocks, *wire.ListChecksums, *wire.ListChangedBlocks:
		return true
	}
	return false
}

func authorizeName(peer *transport.Peer, name string) error {
	if name = placement.GetDatabaseName(name); !peer.CanAccess(name) {
		return fmt.Errorf("%w: the certificate allows %s, not %q", wire.StatusDenied, peer.DescribeAccess(), name)
	}
	return nil
}
