package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/sharedmemory"
)

func TestChannelsAreMappedOnDemandAtTheWorkersOffsets(t *testing.T) {
	m, err := createSessionMemory()
	require.NoError(t, err)
	defer func() { require.NoError(t, m.closeRegions()) }()
	require.Len(t, m.channels, firstChannelCount)
	whole, _, err := m.regions[0].MapRange(0, channelOffset+engineabi.MaxChannelCount*channelSize)
	require.NoError(t, err)
	defer func() { require.NoError(t, whole.Close()) }()
	worker := sharedmemory.GetValue[engineabi.SessionMemory](whole, 0)
	for _, index := range []uint32{0, firstChannelCount - 1, firstChannelCount, 100, engineabi.MaxChannelCount - 1} {
		require.NoError(t, m.mapChannel(index))
		worker.Channels[index].Requests[0].Next.Store(index + 1)
		require.Equal(t, index+1, m.channels[index].Requests[0].Next.Load())
	}
	require.Len(t, m.channels, engineabi.MaxChannelCount)
}
