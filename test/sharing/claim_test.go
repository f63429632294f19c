package sharing_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

const takeoverURI = "orders?share=host&takeover=1"

// hasClaims reports whether any worker of host has a claim on a database.
func hasClaims(t *testing.T, host *harness.Host) bool {
	t.Helper()
	directory, err := os.Open(host.AgentDirectory)
	require.NoError(t, err)
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	require.NoError(t, unix.FcntlFlock(directory.Fd(), unix.F_OFD_GETLK, &lock))
	require.NoError(t, directory.Close())
	return lock.Type != unix.F_UNLCK
}

// The worker that loses the database makes no call, so no agent learns of the loss from it.
func TestIdleWorkerKeepsItsServerFromTakingADatabaseBack(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"drain-before", "kill-before", "kill-after", "delete-directory"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, "--lease", "2s")
			host := cluster.NewHost()
			host.StartClient(harness.Extension, takeoverURI).MustExecute("CREATE TABLE item(id)")
			switch fault {
			case "drain-before":
				stopAgent(host)
			case "kill-before":
				killAgent(host)
			}
			successor := cluster.StartClient(harness.Driver, "orders?takeover=1")
			successor.MustExecute(insertItem(1))
			switch fault {
			case "kill-after":
				killAgent(host)
			case "delete-directory":
				require.NoError(t, os.RemoveAll(host.AgentDirectory))
				require.NoError(t, os.Mkdir(host.AgentDirectory, 0o700))
				require.NoError(t, os.Symlink(harness.BuildPicket(t), filepath.Join(host.AgentDirectory, "picket")))
			}
			expectError(t, host.StartClient(harness.Extension, takeoverURI+"&lock_timeout=0"), sqlclient.CodeBusy, "", selectItems)
			successor.MustExecute(insertItem(2))
		})
	}
}

func TestDeliberateReleaseAfterARestartOfTheAgentIsNoLoss(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--lease", "2s")
	host := cluster.NewHost()
	worker := host.StartClient(harness.Extension, takeoverURI)
	worker.MustExecute("CREATE TABLE item(id)")
	stopAgent(host)
	require.True(t, hasClaims(t, host))
	worker.MustExecute(insertItem(1))
	worker.MustClose()
	waitForFlag(t, "the end of the claim", func() bool { return !hasClaims(t, host) })
	cluster.StartClient(harness.Driver, "orders?lock_timeout=60s").MustExecute(insertItem(2))
	worker.ExpectOutput(selectItems, "1,2")
}

func TestCloseDuringAPartitionKeepsTheClaim(t *testing.T) {
	t.Parallel()
	for _, share := range []string{"process", "host"} {
		t.Run(share, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, "--lease", "2s")
			host := cluster.NewHost()
			proxies := startProxies(cluster, host)
			creator := cluster.StartClient(harness.Driver, "orders")
			creator.MustExecute("CREATE TABLE item(id)") // The owner's close would wait for a checkpoint of its own writes.
			creator.MustClose()
			owner := host.StartClient(harness.Extension, "orders?takeover=1&share="+share)
			owner.MustExecute(selectItems)
			for _, proxy := range proxies {
				proxy.Hold(func(wire.Message) bool { return true })
			}
			successor := cluster.StartClient(harness.Driver, "orders?takeover=1&lock_timeout=60s")
			successor.MustExecute(insertItem(1))
			_ = owner.Close() // It may report the outage.
			waitForFlag(t, "the release of the lease", func() bool {
				return slices.ContainsFunc(proxies, func(proxy *harness.MessageProxy) bool { return slices.ContainsFunc(proxy.ListHeld(), isRelease) })
			})
			for _, proxy := range proxies {
				proxy.Release(t.Context())
			}
			_, err := owner.Execute(selectItems)
			require.Error(t, err, "the open has requested a handover")
			successor.MustExecute(insertItem(2))
		})
	}
}

func isRelease(message wire.Message) bool {
	_, matches := message.(*wire.Release)
	return matches
}

// The lock needs only read permission for the parent, so it stands for that of another user.
func TestKnownBugLockOnTheParentDirectoryDisablesTakeover(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	host := cluster.NewHost()
	parent, err := os.Open(host.AgentDirectory) // The hosts of other tests share the original parent.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, parent.Close()) })
	host.AgentDirectory = filepath.Join(parent.Name(), "agent")
	host.Environment = append(host.Environment, "PICKET_AGENT_DIRECTORY="+host.AgentDirectory)
	takeDatabase := func(name string) error {
		cluster.StartClient(harness.Driver, name+"?takeover=1").MustExecute("CREATE TABLE item(id)")
		_, err := host.StartClient(harness.Extension, name+"?share=host&takeover=1&lock_timeout=0").Execute(selectItems)
		return err
	}
	require.NoError(t, takeDatabase("prices"))
	require.NoError(t, unix.FcntlFlock(parent.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))
	if err = takeDatabase("orders"); err != nil {
		require.Equal(t, sqlclient.CodeBusy, sqlclient.GetCode(err), err)
	}
	knownbug.ExpectFailure(t, "another user's lock on the parent of the agent's directory disables takeover=1", err)
}
