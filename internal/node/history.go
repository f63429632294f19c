package node

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/diskhistory"
	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// The fatal errors of package diskhistory. After ErrHistoryChanged, the caller of Start starts the node again.
var (
	ErrLostHistory    = diskhistory.ErrLostHistory
	ErrHistoryChanged = diskhistory.ErrHistoryChanged
)

var _ transport.HistoryHandler = (*Node)(nil)

// GetHistory implements transport.HistoryHandler.
func (n *Node) GetHistory() *placement.History { return n.disk.GetHistory() }

// AdmitRequest implements transport.HistoryHandler. A peer of another history gets only the map and the report, with which it can choose one.
func (n *Node) AdmitRequest(peer *transport.Peer, history *placement.History, request wire.Message) (err error) {
	if peer.Role.IsServer() {
		err = n.disk.AdoptHistory(history)
	} else {
		err = n.disk.AdoptClientHistory(history)
	}
	if err == nil {
		return nil
	}
	switch request.(type) {
	case *wire.GetMap, *wire.GetNodeReport:
		return nil
	}
	// The monitors may have the timelines or the key that the node lacks.
	channels.Notify(n.heartbeatRequest)
	return fmt.Errorf("%w: %s", wire.StatusNotReady, err.Error())
}
