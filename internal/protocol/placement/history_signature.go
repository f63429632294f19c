package placement

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// HistoryKey is a secret of the monitors and nodes. Clients pass positions from node to node, and a node that stored
// an invented one would conflict with the cluster for good. So the leader signs each position.
type HistoryKey [2]uint64

// CodeFields implements codec.Value.
func (k *HistoryKey) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &k[0]) // It is 0 in most messages.
	codec.CodeInteger(c, &k[1])
}

// ComputeSignature returns the History.Signature that history must have.
func (k HistoryKey) ComputeSignature(history *History) uint64 {
	announcement := history.GetAnnouncement()
	announcement.Signature = 0
	mac := hmac.New(sha256.New, codec.AppendValue(nil, &k))
	mac.Write(codec.AppendValue(nil, &announcement))
	return binary.LittleEndian.Uint64(mac.Sum(nil))
}
