package sqlite_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// The workers of a pool share compiled code, but each loads the extension on its own.
func TestPHPWorkerWithoutTheExtensionRunsSharedCompiledCode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	runForEach(t, []string{"function", "tracing"}, func(t *testing.T, mode string) {
		command := cluster.NewCommand(harness.RequireTool(t, "php"), "-d", "sqlite3.extension_dir="+filepath.Dir(harness.BuildExtension(t)),
			"-d", "opcache.enable_cli=1", "-d", "opcache.jit="+mode, "-d", "opcache.jit_buffer_size=16M", "-d", "opcache.file_update_protection=0",
			getSourcePath("test/sqlite/testdata/shared_jit.php"), "file:"+mode+"?vfs=picket", filepath.Join(t.TempDir(), "page.php"))
		require.Equal(t, "0\n0\n", runCommand(t, command))
	})
}
