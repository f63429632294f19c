package sqlite_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// runWorkers sends concurrent requests to server, each of which adds a row to table. A second process runs insertion meanwhile.
func runWorkers(t *testing.T, cluster *harness.Cluster, server *exec.Cmd, database, table, insertion string) {
	const clientCount, requestCount = 8, 25
	host := cluster.NewHost()
	server.Env = append(server.Env, host.Environment...)
	address, job := startWebServer(t, server), host.StartClient(harness.Extension, database+"?share=host")
	sendRequest := func(t *testing.T) { require.Regexp(t, `^\d+$`, fetchPage(t, http.MethodPost, address, "/users")) }
	var clients sync.WaitGroup
	defer clients.Wait()
	for range clientCount {
		clients.Go(func() {
			t.Run("client", func(t *testing.T) {
				for range requestCount {
					sendRequest(t)
				}
			})
		})
	}
	for range requestCount {
		sendRequest(t)
		job.MustExecute(insertion)
		job.MustClose()
	}
	clients.Wait()
	expectStored(cluster, database+"?mode=ro", "SELECT count(*) FROM "+table, fmt.Sprint((clientCount+2)*requestCount))
}

func TestDjangoWithFourWorkers(t *testing.T) {
	t.Parallel()
	runForEach(t, [][]string{{}, {"--preload"}}, func(t *testing.T, flags []string) {
		cluster := harness.StartCluster(t, "--monitors", "1")
		newCommand := prepareDjango(t, cluster, "django, gunicorn")
		runCommand(t, newCommand("django", "migrate"))
		words := strings.Fields(strings.ReplaceAll(listCodeBlocks(t, "Servers with several workers")[0][0], "'", ""))
		server := newCommand(slices.Concat(words[1:], flags, []string{"--bind"})...)
		server.Env = append(server.Env, words[0])
		runWorkers(t, cluster, server, "site", "(SELECT id FROM auth_user UNION ALL SELECT id FROM auth_group)", "INSERT INTO auth_group(name) VALUES (random())")
	})
}

func TestNodeInClusterMode(t *testing.T) {
	t.Parallel()
	requireNodeModules(t)
	cluster := harness.StartCluster(t, "--monitors", "1")
	server := cluster.NewCommand(harness.RequireTool(t, "node"), getSourcePath("examples/node/cluster.js"), harness.BuildExtension(t))
	runWorkers(t, cluster, server, "visits", "visit", "INSERT INTO visit VALUES ('Python')")
}
