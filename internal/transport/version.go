package transport

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// upgradeAdvice ends every error that a difference between two releases causes. There is no
// fallback to an older wire format. The client adds it, because an older server cannot.
const upgradeAdvice = "compare `picket version` on both sides, and upgrade every monitor and node before any client"

// undecodedRequestPrefix starts the detail of the reply to a request with an unknown type or other fields.
var undecodedRequestPrefix = fmt.Sprintf("%v: %v", wire.StatusInvalid, codec.ErrMalformed)

// explainRefusedProtocol adds the cause to an error of the TLS handshake, if the server has refused wire.Protocol.
func explainRefusedProtocol(err error) error {
	if !strings.Contains(getAlertText(err), "no application protocol") {
		return err
	}
	return fmt.Errorf("the server runs a release without the wire version %s (%w): %s", wire.Protocol, err, upgradeAdvice)
}

// explainRefusedLane adds the probable cause to an error in reading the echo of lane.
// A server that stops at that moment closes the connection too.
func explainRefusedLane(err error, lane Lane) error {
	if !errors.Is(err, io.EOF) {
		return err
	}
	return fmt.Errorf("the server did not confirm lane %d, so it has stopped or runs an older release (%w): %s", lane, err, upgradeAdvice)
}

// explainRefusedRequest adds the cause to reply, if the server could not decode the request.
func explainRefusedRequest(reply *wire.Reply) {
	if reply.Status == wire.StatusInvalid && strings.HasPrefix(reply.Detail, undecodedRequestPrefix) {
		reply.Detail = fmt.Sprintf("the server runs a release without this request (%s): %s", reply.Detail, upgradeAdvice)
	}
}
