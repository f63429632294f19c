package sysmemory

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestStatusIsLeastOfMachineAndCgroups(t *testing.T) {
	for name, test := range map[string]struct {
		membership string
		files      map[string]string
		expected   Status
	}{
		"no limit": {"0::/app\n", map[string]string{"app/memory.max": "max\n"}, Status{1 << 20, 512 << 10}},
		"version 2, limit of the parent": {"0::/pod/app\n", map[string]string{
			"pod/app/memory.max": "max\n", "pod/memory.max": "1000\n", "pod/memory.current": "900\n",
			"pod/memory.stat": "anon 600\ninactive_file 200\nactive_file 100\n",
		}, Status{1000, 400}},
		"version 1, mounted as the root": {"5:cpu:/\n4:memory:/docker/abc\n0::/\n", map[string]string{
			"memory/memory.limit_in_bytes": "2000\n", "memory/memory.usage_in_bytes": "900\n",
			"memory/memory.stat": "inactive_file 1\ntotal_inactive_file 200\n",
		}, Status{2000, 1300}},
	} {
		root := fstest.MapFS{
			"proc/meminfo":     {Data: []byte("MemFree:  1 kB\nMemAvailable:    512 kB\n")},
			"proc/self/cgroup": {Data: []byte(test.membership)},
		}
		for path, content := range test.files {
			root["sys/fs/cgroup/"+path] = &fstest.MapFile{Data: []byte(content)}
		}
		require.Equal(t, test.expected, readStatus(root, Status{TotalSize: 1 << 20}), name)
	}
	status := ReadStatus()
	require.Positive(t, status.AvailableSize)
	require.LessOrEqual(t, status.AvailableSize, status.TotalSize)
}
