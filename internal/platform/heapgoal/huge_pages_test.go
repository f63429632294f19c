package heapgoal

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHugePageAdviceOutlivesItsAllocation(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	RequestHugePages(16 << 20)
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	require.Regexp(t, `VmFlags:.* hg`, string(mappings))
}
