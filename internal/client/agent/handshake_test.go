package agent

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
)

func FuzzSessionRequestNeedsTheVersionAndTheSameFile(f *testing.F) {
	configPath := f.TempDir()
	var status unix.Stat_t
	require.NoError(f, unix.Stat(configPath, &status))
	f.Add(uint64(engineabi.AgentVersion), uint64(0), uint8(0))
	f.Add(uint64(engineabi.AgentVersion), uint64(1), uint8(10))
	f.Add(uint64(engineabi.AgentVersion+1), uint64(0), uint8(23))
	f.Fuzz(func(t *testing.T, version, inodeDifference uint64, truncatedSize uint8) {
		header, err := binary.Append(nil, binary.NativeEndian, engineabi.SessionRequest{Version: version, ConfigDevice: status.Dev, ConfigInode: status.Ino + inodeDifference})
		require.NoError(t, err)
		_, err = decodeSessionRequest(header[:int(truncatedSize)%len(header)])
		require.Error(t, err)
		switch actualPath, err := decodeSessionRequest(append(header, configPath...)); {
		case version != engineabi.AgentVersion:
			require.ErrorContains(t, err, "but the agent has version")
		case inodeDifference != 0:
			require.ErrorContains(t, err, "names another file")
		default:
			require.NoError(t, err)
			require.Equal(t, configPath, actualPath)
		}
	})
}
