package node

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/acceptor"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// checkSizeLimit refuses a record that grows database beyond its limit. Another member may have another
// map and store the record, so the owner settles the outcome before it reports the refusal.
func (n *Node) checkSizeLimit(peer *transport.Peer, request *wire.GuardedRecord, database *logstore.Database) error {
	limits := &n.clusterMap.Load().Limits
	if len(limits.Rows) == 0 {
		return nil
	}
	isLegacyClient := peer.ProtocolVersion == legacyProtocolVersion
	size := acceptor.FindGrowth(request, database.GetPrecedingPosition(request.Record.LSN), !isLegacyClient)
	if size == 0 {
		return nil
	}
	err := wire.CheckSizeLimit(limits, request.Name, size)
	if err != nil && isLegacyClient {
		// That client would repeat the record until its timeout after an unknown status.
		return fmt.Errorf("%w: %s", wire.StatusDenied, err.Error())
	}
	return err
}
