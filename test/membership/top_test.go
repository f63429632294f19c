package membership_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/admin/top"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// repeatStatements runs statements in the background until the test ends.
func repeatStatements(t *testing.T, client *harness.Client, statements ...string) {
	var tenant sync.WaitGroup
	t.Cleanup(tenant.Wait)
	tenant.Go(func() {
		for t.Context().Err() == nil {
			if _, err := client.Execute(statements...); t.Context().Err() == nil && !assert.NoError(t, err) {
				return
			}
		}
	})
}

// The network to node-1 is slow, which its own measurements cannot show. With three nodes, no commit can avoid it.
func TestTopNamesTheCauseOfEachTenant(t *testing.T) {
	t.Parallel()
	const noisyName = "noisy/\u202e\"{a}\\"
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	proxies, configPath := cluster.StartProxies()
	startTenant := func(clientInterface harness.Interface, name string) *harness.Client {
		client := cluster.StartClientWithOptions(harness.ClientOptions{Interface: clientInterface, Database: url.PathEscape(name), ConfigPath: configPath})
		client.MustExecute("CREATE TABLE item AS SELECT randomblob(300000) AS value", "CREATE TABLE counter AS SELECT 0 AS value")
		return client
	}
	noisy, small, reader := startTenant(harness.Driver, noisyName), startTenant(harness.Extension, "shop/small"), startTenant(harness.Driver, "shop/reader")
	reader.MustClose() // Its next reads need the stripes.
	proxies[1].Replies.SetDelay(250 * time.Millisecond)
	checkMetrics(t, small.MustExecute("PRAGMA picket_metrics")+"\n", "picket_client_commit_duration_seconds")
	repeatStatements(t, noisy, "UPDATE item SET value = randomblob(300000)")
	repeatStatements(t, small, "UPDATE counter SET value = value + 1")
	repeatStatements(t, reader, "PRAGMA picket_drop_cache", "PRAGMA shrink_memory", "SELECT * FROM counter")

	readReport := func(flags ...string) (report top.Report, causes map[string]top.Cause) {
		require.NoError(t, json.Unmarshal(cluster.MustRunPicket(append([]string{"top", "--json", "--interval", "500ms"}, flags...)...), &report))
		causes = map[string]top.Cause{}
		for _, database := range report.SlowestDatabases {
			causes[database.Name] = database.Cause
		}
		return report, causes
	}
	expected := map[string]top.Cause{noisyName: top.CauseLargeCommits, "shop/small": top.CauseImpairedNodes, "shop/reader": top.CauseCacheMisses}
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if report, causes := readReport(); !maps.Equal(causes, expected) || report.SlowestNodes[0].Name != "node-1" {
			return fmt.Errorf("the report is %+v, expected the causes %v and node-1 as the slowest", report, expected)
		}
		return nil
	})
	report, _ := readReport("--prefix", "shop/s")
	require.Len(t, report.BusiestDatabases, 1)
	require.Equal(t, small.GetProcessID(), report.BusiestDatabases[0].OwnerProcessID)

	cluster.MustRunPicket("cluster", "add-client", "--dir", cluster.Directory, "shop", "--prefix", "shop/")
	_, causes := readReport("--config", filepath.Join(cluster.Directory, "shop.json"))
	require.Contains(t, causes, "shop/small")
	require.NotContains(t, causes, noisyName)

	text := string(cluster.MustRunPicket("top", "--interval", "500ms"))
	t.Log(text)
	require.Contains(t, text, `noisy/\u202e"{a}\`)
	require.NotContains(t, text, "\u202e")
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if output, _ := cluster.RunPicket("status"); !strings.Contains(string(output), "client processes find node-1 (ID 2)") {
			return fmt.Errorf("the status does not name node-1:\n%s", output)
		}
		return nil
	})
	version := strings.Fields(string(cluster.MustRunPicket("version")))[1]
	waitForStatus(t, cluster, func(current *status.Cluster) bool {
		return current.Nodes[1].State == status.NodeSlow && current.Nodes[0].Version == version && current.Monitors[0].Version == version
	})
}

func TestTopRepeatsAndServersDescribeTheirMetrics(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes", "3", "--monitors", "1")
	expectFailure(t, cluster, 1, "--limit is 0, expected 1 to 256", "top", "--limit", "0")
	expectFailure(t, cluster, 1, "--interval is 0s", "top", "--interval", "0s")
	command := cluster.NewCommand(harness.BuildPicket(t), "top", "--watch", "--json", "--interval", "100ms")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(output)
	for range 2 {
		var report top.Report
		require.True(t, lines.Scan())
		require.NoError(t, json.Unmarshal(lines.Bytes(), &report))
		require.Len(t, report.BusiestNodes, 3)
	}
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())

	monitor, err := config.Load[config.Monitor](cluster.GetMonitor(0).GetPath(".json"))
	require.NoError(t, err)
	for address, histogramNames := range map[string][]string{
		monitor.MetricsAddress: nil, cluster.GetNode(0).LoadNodeConfig().MetricsAddress: {"picket_node_flush_duration_seconds", "picket_node_request_duration_seconds"},
	} {
		page, err := fetchPage(address, "/metrics")
		require.NoError(t, err)
		checkMetrics(t, page, histogramNames...)
	}
}

// checkMetrics requires a type, a help text and an entry in the reference for each of Picket's metrics, and samples in the named histograms.
func checkMetrics(t *testing.T, page string, histogramNames ...string) {
	t.Helper()
	reference, err := os.ReadFile(filepath.Join(harness.GetRootDirectory(), "docs", "monitoring.md"))
	require.NoError(t, err)
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(page))
	require.NoError(t, err, page)
	namePattern := regexp.MustCompile(`^picket_[a-z]+_(?:(?:commit|chunk|shard|hint)_log_)?(.+)`)
	for name, family := range families {
		if match := namePattern.FindStringSubmatch(name); match != nil {
			assert.NotEmpty(t, family.GetHelp(), "help text of %s; see internal/platform/metrics/definitions.go", name)
			assert.NotEqual(t, "UNTYPED", family.GetType().String(), name)
			if !strings.Contains(string(reference), match[1]+"`") {
				t.Errorf("docs/monitoring.md lacks %s", name)
			}
		}
	}
	for _, name := range histogramNames {
		var sampleCount uint64
		for _, metric := range families[name].GetMetric() {
			sampleCount += metric.GetHistogram().GetSampleCount()
		}
		assert.Positive(t, sampleCount, name)
	}
}
