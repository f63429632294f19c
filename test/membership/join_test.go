package membership_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/monitor/etcdstore"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// etcd compares the leader's member list with that of the first peer that answers, which may not have applied the admission yet.
// The patch makes the two lists differ in the first start of etcd only.
func TestNewMonitorJoinsAfterUnequalMemberLists(t *testing.T) {
	t.Parallel()
	picketPath := harness.BuildPatchedProgram(t, "./cmd/picket", harness.Patch{
		Path: "internal/monitor/etcdstore/server.go", Function: "Start", Declarations: "var startCount int",
		Statement: "if startCount++; startCount == 1 { options.Peers = options.Peers[:2] }",
	})
	cluster := startCluster(t)
	monitor := cluster.GetMonitor(2)
	monitor.Kill()
	monitor.Wipe()
	command, exitMessages := cluster.NewCommand(picketPath, "monitor", "--config", monitor.GetPath(".json")), make(chan string, 1)
	go func() {
		output, _ := command.CombinedOutput()
		exitMessages <- string(output)
	}()
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if len(exitMessages) == 0 && !etcdstore.HasData(monitor.GetPath("")) {
			return errors.New("the monitor has neither joined nor exited")
		}
		return nil
	})
	if len(exitMessages) > 0 {
		require.Fail(t, "the monitor has exited", <-exitMessages)
	}
}
