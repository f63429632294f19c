package adoption

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestCertificateSeesOnlyItsOwnLimits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.MustRunPicket("cluster", "--dir", cluster.Directory, "add-client", "tenant", "--prefix", "tenants/1")
	for _, prefix := range []string{"other/", "tenants/", "tenants/1/large", "tenants/10"} {
		cluster.MustRunPicket("limit", "set", prefix, "--max-size", "1MiB")
	}
	var violation error
	if output := string(cluster.MustRunPicket("limit", "list", "--config", filepath.Join(cluster.Directory, "tenant.json"))); strings.Contains(output, "other/") {
		violation = fmt.Errorf("the list has a foreign prefix: %s", output)
	}
	knownbug.ExpectFailure(t, "a certificate lists the prefixes of other tenants", violation)
}
