package adoption

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsageErrorsNameTheirCause(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	nodePath := cluster.GetNode(0).GetPath(".json")
	content, err := os.ReadFile(nodePath)
	require.NoError(t, err)
	mismatchedPath := filepath.Join(cluster.Directory, "mismatched.json")
	writeFile(t, mismatchedPath, strings.ReplaceAll(string(content), "certificates/node-0.", "certificates/node-1."))
	for expected, arguments := range map[string][]string{
		"node-1.crt has the identity": {"node", "--config", mismatchedPath},
		"as a client configuration":   {"status", "--config", nodePath},
		"--prefix is empty":           {"cluster", "add-client", "--dir", cluster.Directory, "shop", "--prefix", ""},
		"see `picket db list --help`": {"db", "list", "--jsn"},
		"usage: picket node drain":    {"node", "drain"},
		`FILE is "-"`:                 {"db", "export", "orders", "-"},
	} {
		expectPicketError(t, cluster, expected, arguments...)
	}
	require.Equal(t, cluster.MustRunPicket("version"), cluster.MustRunPicket("--version"))
}
