package sharing_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// The agent's clock is an hour ahead of the worker's, as it can be in another time namespace.
func TestLeaseEndsForAWorkerWithAnotherBootTime(t *testing.T) {
	t.Parallel()
	agentPath := harness.BuildPatchedProgram(t, "./cmd/picket", harness.Patch{
		Path: "internal/platform/clock/clock.go", Function: "ReadBootTime", Statement: "if true { return readClock(unix.CLOCK_BOOTTIME) + time.Hour }",
	})
	runInJournalModes(t, func(t *testing.T, cluster *harness.Cluster, host *harness.Host) {
		replaceAgent(t, host, agentPath)
		worker := host.StartClient(harness.Extension, "orders?share=host")
		worker.MustExecute(selectItems, selectItems)
		host.SignalAgent(syscall.SIGSTOP)
		successor := cluster.StartClient(harness.Driver, "orders?lock_timeout=60s")
		successor.MustExecute(insertItem(2))
		waitForResult := startStatements(worker, selectItems)
		// A read from the cache would end before this process has started.
		cluster.StartClient(harness.Extension, "orders?mode=ro").ExpectOutput(selectItems, "1,2")
		host.SignalAgent(syscall.SIGCONT)
		output, err := waitForResult()
		require.Equal(t, sqlclient.CodeIOError, sqlclient.GetCode(err), "the output is %q", output)
	})
}

func TestOpensBesideAStoppedAgentShareOneTimeout(t *testing.T) {
	t.Parallel()
	host := harness.StartCluster(t).NewHost()
	host.StartClient(harness.Extension, "orders?share=host").MustExecute("SELECT 1")
	host.SignalAgent(syscall.SIGSTOP)
	runScript(t, host, "stopped_agent.py")
}
