package imports

import (
	"slices"
	"strings"
	"testing"

	"github.com/pumice-fleetworks/picket/test/harness"
)

const (
	modulePath     = "github.com/pumice-fleetworks/picket"
	internalPrefix = modulePath + "/internal/"
)

// layers lists every package of internal/. A package imports only from the layers before its own.
var layers = [][]string{
	{"platform/blocking", "platform/channels", "platform/quota", "platform/clock", "platform/coroutine", "protocol/codec", "platform/durable", "platform/heapgoal", "platform/latency", "platform/observable", "platform/panics", "platform/sharedmemory", "platform/paths", "platform/release", "platform/prefetch", "platform/sysmemory", "client/engineabi", "client/spillfile", "client/timing"},
	{"node/readcache", "protocol/servertiming", "platform/disk", "platform/dutycycle", "protocol/placement", "admin/sqlitefile", "backup/bucket"},
	{"protocol/delta", "protocol/delta/deltatest", "platform/disk/memdisk", "client/blockcache", "client/blockset", "client/btree", "client/pagestore", "protocol/wire", "node/wal"},
	{"client/runahead", "node/acceptor", "node/admission", "node/catchup", "node/walwire", "backup/archive", "transport"},
	{"client/diskcache", "node/clientreports", "transport/fanout", "transport/security", "node/logstore", "node/shardstore"},
	{"client/diskcache/diskcachetest", "protocol/commitlog", "platform/config", "node/diskhistory", "node/hintstore", "node/shardstore/shardtest", "client/cluster"},
	{"client/activity", "client/forwarder", "client/lease", "monitor/audit", "monitor/recovery", "node/repair"},
	{"client/logreader", "client/readahead", "client/shardclient"},
	{"client/logwriter"},
	{"admin/deployment", "client/quorum", "admin/status"},
	{"node"},
	{"admin/localcluster", "admin/top", "platform/metrics", "monitor", "client/volume"},
	{"admin/catalog", "admin/ownership", "monitor/etcdstore", "monitor/monitortest", "client/engine"},
	{"monitor/daemon", "client/agent", "client/sqlitevfs"},
	{"client/sqlitevfs/linked"},
	{"admin/bench", "admin/sqlscript", "backup"},
}

// listPackages returns the lines that `go list` prints.
func listPackages(t *testing.T, arguments ...string) []string {
	t.Helper()
	return strings.Split(harness.MustRunCommand(t, harness.NewCommand(t, "go", append([]string{"list"}, arguments...)...)), "\n")
}

func findLayer(name string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, name) })
}

func TestPackagesImportOnlyLowerLayers(t *testing.T) {
	for _, line := range listPackages(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, internalPrefix+"...") {
		paths := strings.Fields(line)
		name := strings.TrimPrefix(paths[0], internalPrefix)
		layerIndex := findLayer(name)
		if layerIndex < 0 {
			t.Errorf("package %s is missing from layers", name)
			continue
		}
		for _, path := range paths[1:] {
			if imported, isInternal := strings.CutPrefix(path, internalPrefix); isInternal && findLayer(imported) >= layerIndex {
				t.Errorf("%s in layer %d imports %s in layer %d, expected a lower layer", name, layerIndex, imported, findLayer(imported))
			}
		}
	}
}

func TestProgramsOmitForbiddenPackages(t *testing.T) {
	testPackages := []string{
		"testing", modulePath + "/test", internalPrefix + "client/diskcache/diskcachetest", internalPrefix + "protocol/delta/deltatest",
		internalPrefix + "platform/disk/memdisk", internalPrefix + "monitor/monitortest", internalPrefix + "node/shardstore/shardtest",
	}
	serverPackages := []string{
		"go.etcd.io", "google.golang.org/grpc", "github.com/prometheus", "net/http", "github.com/minio", "github.com/klauspost/compress/zstd",
		internalPrefix + "monitor", internalPrefix + "node", internalPrefix + "admin", internalPrefix + "backup",
	}
	for program, forbiddenPaths := range map[string][]string{
		modulePath: slices.Concat(testPackages, serverPackages),
		// The extension must call the SQLite of its host, and so has none of its own.
		modulePath + "/cmd/libpicket": slices.Concat(testPackages, serverPackages, []string{"github.com/mattn/go-sqlite3"}),
		modulePath + "/cmd/picket":    testPackages,
	} {
		for _, path := range listPackages(t, "-deps", program) {
			if slices.ContainsFunc(forbiddenPaths, func(forbidden string) bool { return strings.HasPrefix(path+"/", forbidden+"/") }) {
				t.Errorf("%s links %s", program, path)
			}
		}
	}
}
