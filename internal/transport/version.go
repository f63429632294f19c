package transport

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// upgradeAdvice ends every error that a difference between two releases causes.
const upgradeAdvice = "compare `picket version` on both sides, and upgrade every monitor and node before any client"

// ErrIncompatible reports a server that supports none of the client's protocol versions.
var ErrIncompatible = errors.New("the server runs a release without the wire version " + strings.Join(wire.ListProtocols(), " or "))

// markIncompatible wraps ErrIncompatible around a server's refusal of the offered versions.
func markIncompatible(err error) error {
	if !hasAlert(err, alertNoApplicationProtocol) {
		return err
	}
	return fmt.Errorf("%w (%w): %s", ErrIncompatible, err, upgradeAdvice)
}

// explainMalformed describes the failure of receiver to decode a message on the link.
func (l *link) explainMalformed(receiver string, err error) error {
	return fmt.Errorf("the %s cannot decode a message as %v (%w): %s", receiver, l.version, err, upgradeAdvice)
}

// convertFramesLocked encodes the frames in buffer again if the peer has an older version.
// A sender cannot do that, because it may queue a frame before the handshake has selected the version.
func (s *stream) convertFramesLocked(buffer *[]byte) {
	if s.poller == nil || s.version == wire.MaxProtocolVersion {
		return
	}
	source, reader := bytes.NewReader(*buffer), frameReader{}
	converted := make([]byte, 0, len(*buffer))
	for source.Len() > 0 {
		payload := s.owner.createOutgoingPayload()
		next, err := reader.readFrame(source, nil)
		if err == nil && next.requestID == historyFrameID {
			if s.version.HasHistories() {
				converted = appendFrame(converted, historyFrameID, encodedPayload(next.payload), s.version)
			}
			continue
		}
		if err == nil {
			err = next.decodePayload(payload, wire.MaxProtocolVersion, true)
		}
		if err != nil {
			go s.closeStream(fmt.Errorf("convert a message to %v: %w", s.version, err))
			break
		}
		converted = appendFrame(converted, next.requestID, payload, s.version)
	}
	*buffer = append((*buffer)[:0], converted...)
}

// encodedPayload is the payload of a frame that every version encodes in the same way. It cannot be decoded.
type encodedPayload []byte

// CodeFields implements codec.Value.
func (p encodedPayload) CodeFields(c *codec.Codec) { c.AppendEncoded(p) }
