package membership_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/monitor/etcdstore"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// etcd compares the leader's member list with that of the first peer that answers, which may not have applied the admission yet.
// The patch makes the two lists differ in the first start of etcd only.
func TestKnownBugUnequalMemberListsEndNewMonitor(t *testing.T) {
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
	var violation error
	if len(exitMessages) > 0 {
		violation = errors.New(<-exitMessages)
		require.ErrorContains(t, violation, "error validating peerURLs")
	}
	knownbug.ExpectFailure(t, "a monitor on an empty directory can exit once", violation)
}
