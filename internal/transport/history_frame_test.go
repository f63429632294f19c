package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

func FuzzReceiveAnnouncement(f *testing.F) {
	for _, history := range []placement.History{{}, {Tick: 9, Timelines: []placement.Timeline{{ID: 1, FirstTick: 2, IsRecovery: true}}, Signature: 3}} {
		f.Add(codec.AppendValue(nil, &history))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		s, expected := &stream{peerHistory: &placement.History{Tick: 1}}, new(placement.History)
		isValid := len(payload) <= maxAnnouncementSize && codec.DecodeValue(payload, expected) == nil
		require.Equal(t, isValid, s.receiveFrame(frame{requestID: historyFrameID, payload: payload}) == nil)
		if expected.Tick == 0 {
			expected = nil
		}
		if isValid {
			require.Equal(t, expected, s.peerHistory)
		}
	})
}
