package node

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMachineGenerationFollowsVMClockPage(t *testing.T) {
	for name, test := range map[string]struct {
		flags  uint64
		offset int64
	}{"generation counter": {0x100, 0x68}, "disruption marker": {0, 0x10}} {
		t.Run(name, func(t *testing.T) {
			path, page := filepath.Join(t.TempDir(), "vmclock0"), make([]byte, os.Getpagesize())
			require.NoError(t, os.WriteFile(path, page, 0o600))
			_, err := mapMachineGeneration(path)
			require.ErrorContains(t, err, "magic number")

			copy(page, "VCLK")
			binary.LittleEndian.PutUint64(page[0x18:], test.flags)
			require.NoError(t, os.WriteFile(path, page, 0o600))
			generation, err := mapMachineGeneration(path)
			require.NoError(t, err)
			n := &Node{options: Options{MachineGeneration: generation}}
			require.False(t, n.hasResumed())

			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{1}, test.offset)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			require.True(t, n.hasResumed())
		})
	}
}
