package sharing_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func TestSimultaneousWorkersStartOneAgent(t *testing.T) {
	t.Parallel()
	const workerCount = 50
	host := harness.StartCluster(t).NewHost()
	workers := make([]*harness.Client, workerCount)
	for index := range workers {
		workers[index] = host.StartClient(harness.Extension, "orders?share=host&lock_timeout=0")
	}
	var group sync.WaitGroup
	for index, worker := range workers {
		group.Go(func() {
			_, err := worker.Execute("PRAGMA busy_timeout=60000", "CREATE TABLE IF NOT EXISTS item(id)", insertItem(index))
			assert.NoError(t, err)
		})
	}
	group.Wait()
	workers[0].ExpectOutput("SELECT count(*) FROM item", fmt.Sprint(workerCount))
}

func TestOwnershipThroughTheAgent(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	configPath := cluster.CreateSharedConfig()
	first, second := cluster.NewHost(), cluster.NewHost()
	web := first.StartClient(harness.Driver, "orders?takeover=1&owner_address=first:80&lock_timeout=0&config="+configPath)
	job := first.StartClient(harness.Extension, "orders?share=host")
	web.MustExecute("CREATE TABLE item(id)", insertItem(1))
	job.MustExecute(insertItem(2), "CREATE TABLE large AS SELECT randomblob(8000000) AS content", "UPDATE large SET content = zeroblob(8000000)")
	job.MustExecute("PRAGMA picket_drop_cache")
	web.ExpectOutput("SELECT content = zeroblob(8000000) FROM large", "1")
	require.Contains(t, job.MustExecute("PRAGMA picket_metrics"), "commits_total 5")
	owner, err := picket.GetOwner(t.Context(), "orders?share=host&config="+configPath)
	require.NoError(t, err)
	require.Equal(t, picket.Owner{Address: "first:80", Host: owner.Host, ProcessID: first.FindAgent()}, *owner)
	expectError(t, first.StartClient(harness.Extension, "orders?share=process&lock_timeout=0&config="+configPath), sqlclient.CodeBusy, "first:80", selectItems)
	expectError(t, second.StartClient(harness.Driver, "orders?share=host&lock_timeout=0"), sqlclient.CodeBusy, "first:80", selectItems)

	successor := second.StartClient(harness.Extension, "orders?share=host&takeover=1")
	successor.ExpectOutput(selectItems, "1,2")
	expectError(t, web, sqlclient.CodeIOError, "handed over", selectItems)
	web.MustClose()
	expectError(t, web, sqlclient.CodeBusy, "", selectItems)
	successor.MustClose()
	cluster.StartClient(harness.Driver, "orders?lock_timeout=60s").ExpectOutput(selectItems, "1,2")
}

func TestOtherCredentialsReachNoSharedDatabase(t *testing.T) {
	t.Parallel()
	cluster, foreignCluster := harness.StartCluster(t), harness.StartCluster(t)
	host, configPath := cluster.NewHost(), filepath.Join(t.TempDir(), "client.json")
	for _, current := range []*harness.Cluster{cluster, foreignCluster} {
		clientConfig, err := config.LoadClient(current.ClientConfigPath)
		require.NoError(t, err)
		require.NoError(t, config.Save(configPath, clientConfig))
		host.StartClient(harness.Extension, "orders?share=host&config="+configPath).MustExecute("CREATE TABLE item(id)")
	}
}

func TestOpenExplainsWhyNoAgentStarts(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	expectRefusal := func(host *harness.Host, clientInterface harness.Interface, share, expectedText string, environment ...string) {
		t.Helper()
		host.Environment = append(host.Environment, environment...)
		expectError(t, host.StartClient(clientInterface, "orders?share="+share), sqlclient.CodeCantOpen, expectedText, selectItems)
	}
	expectRefusal(cluster.NewHost(), harness.Driver, "host", "needs the program picket", "PATH="+t.TempDir())
	expectRefusal(cluster.NewHost(), harness.Extension, "host", "expected an absolute path", "PICKET_AGENT_DIRECTORY=relative")
	expectRefusal(cluster.NewHost(), harness.Extension, "host", "at most 94 bytes", "PICKET_AGENT_DIRECTORY="+t.TempDir()+strings.Repeat("/a", 50))
	expectRefusal(cluster.NewHost(), harness.Extension, "server", "expected host or process")
	expectRefusal(cluster.NewHost(), harness.Extension, "host&config=missing.json", "no such file")
	for _, hasAgent := range []bool{false, true} {
		host := cluster.NewHost()
		if hasAgent {
			host.StartClient(harness.Extension, "orders?share=host").MustExecute("SELECT 1")
		}
		require.NoError(t, os.Chmod(host.AgentDirectory, 0o770))
		expectRefusal(host, harness.Extension, "host", fmt.Sprintf("cause: the agent's directory %q is unsafe", host.AgentDirectory))
	}
}

func TestDriverRefusesEmptyName(t *testing.T) {
	t.Parallel()
	configPath := filepath.Join(t.TempDir(), "client.json")
	require.NoError(t, os.WriteFile(configPath, []byte("{}"), 0o600)) // Without the file, the driver does not use the agent.
	_, err := new(picket.Driver).Open("?share=host&config=" + configPath)
	require.ErrorContains(t, err, "invalid database name")
	var sqliteError sqlite3.Error
	require.ErrorAs(t, err, &sqliteError)
	require.Equal(t, sqlite3.ErrCantOpen, sqliteError.Code)
}

func TestAgentExitsWithoutWorkers(t *testing.T) {
	t.Parallel()
	host := harness.StartCluster(t).NewHost()
	harness.MustRunCommand(t, host.NewCommand(harness.BuildPicket(t), "agent", "--detach", "--idle-timeout", "2s"))
	worker := host.StartClient(harness.Extension, "orders?share=host")
	worker.MustExecute("CREATE TABLE item(id)")
	require.NotZero(t, host.FindAgent())
	worker.Kill()
	host.WaitForAgentExit()
}

func TestWorkersWaitForTheRestartOfAService(t *testing.T) {
	t.Parallel()
	host := harness.StartCluster(t).NewHost()
	service := host.NewCommand("sh", "-c", `"$0" agent && sleep 0.5 && exec "$0" agent`, harness.BuildPicket(t))
	require.NoError(t, service.Start())
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		_, err := os.Stat(filepath.Join(host.AgentDirectory, "agent.supervised"))
		return err
	})
	worker := host.StartClient(harness.Extension, "orders?share=host")
	worker.MustExecute("CREATE TABLE item(id)")
	firstID := host.FindAgent()
	host.SignalAgent(syscall.SIGTERM)
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if syscall.Kill(firstID, 0) == nil {
			return fmt.Errorf("process %d is running", firstID)
		}
		return nil
	})
	worker.MustClose()
	worker.MustExecute(insertItem(1))
	require.Equal(t, service.Process.Pid, host.FindAgent())
}
