package transport

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Each end of a connection announces its history before its first message, and before the next one after a change. A handshake would not
// be enough, because a paused process keeps its connections across a restore. So every message is sent under a known history,
// and none has a field for it. A process that announces nothing, such as a monitor's server or release 0.2.1, conflicts with nobody.

// historyFrameID is the request ID of a frame whose payload is a placement.History. One with tick 0 withdraws the previous one.
const historyFrameID = 1<<64 - 1

// maxAnnouncementSize bounds the memory that a connection keeps, and the cost of each comparison.
const maxAnnouncementSize = 1024

// HistoryKeeper holds the history of the sender of requests. Its methods must not block.
type HistoryKeeper interface {
	// GetHistory returns nil, or the same pointer until the history changes.
	GetHistory() *placement.History
	// AdoptHistory advances to the history of a server if that is later, and fails if the server's reply must not count.
	AdoptHistory(*placement.History) error
}

// HistoryHandler is a Handler that announces its history, and checks those of its peers.
type HistoryHandler interface {
	Handler
	// GetHistory is HistoryKeeper.GetHistory.
	GetHistory() *placement.History
	// AdmitRequest precedes HandleRequest if peer has announced a history. An error becomes the reply. It must not block.
	AdmitRequest(peer *Peer, history *placement.History, request wire.Message) error
}

// GetHandlerHistory returns the history under which handler replies, or nil.
func GetHandlerHistory(handler Handler) *placement.History {
	if handler, hasHistory := handler.(HistoryHandler); hasHistory {
		return handler.GetHistory()
	}
	return nil
}

// DispatchRequest passes on a request that peer has sent under history, which may be nil. Every server calls it.
func DispatchRequest(handler Handler, peer *Peer, history *placement.History, request wire.Message, responder Responder) {
	if handler, hasHistory := handler.(HistoryHandler); hasHistory && history != nil {
		if err := handler.AdmitRequest(peer, history, request); err != nil {
			responder.QueueReply(new(wire.NewReply(nil, err)))
			return
		}
	}
	handler.HandleRequest(peer, request, responder)
}

// GetHistory returns the history under which a request to e is sent, or nil.
func (e *Endpoint) GetHistory() *placement.History {
	if e.History == nil {
		return nil
	}
	return e.History.GetHistory()
}

// AdoptReplyHistory gives keeper the history under which a server has sent reply. Both may be nil. Every Network calls it, and passes
// on an error in place of the reply. That error has no status, because the request may have taken effect.
func AdoptReplyHistory(keeper HistoryKeeper, history *placement.History, reply *wire.Reply) error {
	if keeper == nil || history == nil {
		return nil
	}
	// A map update has its own history, with the earlier timelines that an announcement omits.
	if _, isUpdate := reply.Body.(*wire.MapUpdate); isUpdate {
		return nil
	}
	return keeper.AdoptHistory(history)
}

// BindHistory returns network with keeper as the default of Endpoint.History.
func BindHistory(network Network, keeper HistoryKeeper) Network {
	return &boundNetwork{network, keeper}
}

type boundNetwork struct {
	network Network
	keeper  HistoryKeeper
}

// Send implements Network.
func (n *boundNetwork) Send(endpoint Endpoint, class TrafficClass, request wire.Message, completion Completion) {
	if endpoint.History == nil {
		endpoint.History = n.keeper
	}
	n.network.Send(endpoint, class, request, completion)
}

// announceHistoryLocked makes history, which may be nil, that of the frames that are queued next.
func (s *stream) announceHistoryLocked(history *placement.History) {
	if history == s.sentHistory {
		return
	}
	var announcement placement.History
	if s.sentHistory = history; history != nil {
		announcement = history.GetAnnouncement()
	}
	buffer := s.buffers.getBuffer()
	*buffer = appendFrame((*buffer)[:0], historyFrameID, &announcement, wire.MaxProtocolVersion)
	s.queueFrameLocked(buffer)
}

// receiveFrame is called with readMutex held.
func (s *stream) receiveFrame(received frame) error {
	if received.requestID != historyFrameID {
		return s.owner.handleFrame(received)
	}
	if len(received.payload) > maxAnnouncementSize {
		return fmt.Errorf("a history announcement has %d bytes, expected at most %d", len(received.payload), maxAnnouncementSize)
	}
	s.peerHistory = new(placement.History)
	err := codec.DecodeValue(received.payload, s.peerHistory)
	if s.peerHistory.Tick == 0 {
		s.peerHistory = nil
	}
	return err
}
