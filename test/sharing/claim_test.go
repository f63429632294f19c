package sharing_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
	const recordSize, stateOffset, releasedState = 48, 16, 1
	paths, err := filepath.Glob(filepath.Join(host.AgentDirectory, "claims-*"))
	require.NoError(t, err)
	return slices.ContainsFunc(paths, func(path string) bool {
		file, err := os.Open(path)
		if err != nil { // The agent deletes it after the worker's exit.
			return false
		}
		defer func() { require.NoError(t, file.Close()) }()
		content, _ := os.ReadFile(path)
		return unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil && slices.ContainsFunc(slices.Collect(slices.Chunk(content, recordSize)), func(record []byte) bool {
			return len(record) == recordSize && binary.NativeEndian.Uint64(record[stateOffset:]) > releasedState
		})
	})
}

func deleteAgentDirectory(t *testing.T, host *harness.Host) {
	t.Helper()
	require.NoError(t, os.RemoveAll(host.AgentDirectory))
	require.NoError(t, os.Mkdir(host.AgentDirectory, 0o700))
	require.NoError(t, os.Symlink(harness.BuildPicket(t), filepath.Join(host.AgentDirectory, "picket")))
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
				deleteAgentDirectory(t, host)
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

			// A later ownership and its deliberate release do not undo the loss.
			successor.MustClose()
			owner.ExpectOutput(selectItems, "1,2")
			owner.MustClose()
			successor = cluster.StartClient(harness.Driver, "orders?lock_timeout=60s")
			successor.MustExecute(insertItem(3))
			expectError(t, owner, sqlclient.CodeBusy, "", selectItems)
			successor.MustExecute(insertItem(4))
		})
	}
}

func isRelease(message wire.Message) bool {
	_, matches := message.(*wire.Release)
	return matches
}

// The lock needs only read permission for the parent, so it stands for that of another user.
func TestLockOnTheParentDirectoryLeavesTakeoverIntact(t *testing.T) {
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
	require.NoError(t, takeDatabase("orders"))
}

func TestNewWorkerUsesTakeoverBesideAFullDirectory(t *testing.T) {
	t.Parallel()
	host := harness.StartCluster(t, "--monitors", "1").NewHost()
	mountPath := filepath.Join(host.AgentDirectory, "tmpfs")
	require.NoError(t, os.Mkdir(mountPath, 0o700))
	if err := unix.Mount("tmpfs", mountPath, "tmpfs", 0, "size=1m,mode=700"); err != nil {
		harness.SkipUnlessCI(t, "the test needs the permission to mount a tmpfs: %v", err)
	}
	originalDirectory := host.AgentDirectory
	host.AgentDirectory = filepath.Join(mountPath, "agent")
	host.Environment = append(host.Environment, "PICKET_AGENT_DIRECTORY="+host.AgentDirectory)
	host.StartClient(harness.Extension, takeoverURI).MustExecute("CREATE TABLE item(id)", insertItem(1))
	t.Cleanup(func() {
		killAgent(host)
		host.AgentDirectory = originalDirectory
		require.NoError(t, unix.Unmount(mountPath, unix.MNT_DETACH))
	})
	require.ErrorIs(t, os.WriteFile(filepath.Join(mountPath, "filler"), make([]byte, 2<<20), 0o600), unix.ENOSPC)
	host.StartClient(harness.Extension, takeoverURI).ExpectOutput(selectItems, "1")
}

// The kernel searches all locks of a file for each new one.
func TestClaimsOfAWorkerNeedOneLock(t *testing.T) {
	t.Parallel()
	worker := harness.StartCluster(t, "--monitors", "1").NewHost().StartClient(harness.Extension, takeoverURI)
	for index := range 3 {
		worker.MustExecute(fmt.Sprintf("ATTACH 'file:other%d?vfs=picket&share=host&takeover=1' AS other%[1]d", index))
	}
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", worker.GetProcessID()))
	require.NoError(t, err)
	lockCount := 0
	for _, path := range paths {
		info, _ := os.ReadFile(path) // The worker may have closed the descriptor.
		lockCount += strings.Count(string(info), "\nlock:")
	}
	require.Equal(t, 1, lockCount)
}

func TestTakeoverWaitsForTheLeaseOfItsCrashedAgent(t *testing.T) {
	t.Parallel()
	host := harness.StartCluster(t, "--monitors", "1", "--lease", "2s").NewHost()
	host.StartClient(harness.Extension, takeoverURI).MustExecute("CREATE TABLE item(id)", insertItem(1))
	killAgent(host)
	host.StartClient(harness.Extension, takeoverURI+"&lock_timeout=0").ExpectOutput(selectItems, "1")
}

func TestLossByAnotherWorkerCountsForTheServer(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	host := cluster.NewHost()
	worker := host.StartClient(harness.Extension, takeoverURI+"&lock_timeout=0")
	worker.MustExecute("CREATE TABLE item(id)")
	worker.MustClose()
	waitForFlag(t, "the end of the claim", func() bool { return !hasClaims(t, host) })
	host.StartClient(harness.Extension, "orders?share=host").MustExecute(insertItem(1))
	successor := cluster.StartClient(harness.Driver, "orders?takeover=1")
	successor.MustExecute(insertItem(2))
	expectError(t, worker, sqlclient.CodeBusy, "", selectItems)
	successor.MustExecute(insertItem(3))
}

func TestCloseKeepsTheClaimOfAnIdleConnection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	host := cluster.NewHost()
	command := host.NewCommand(harness.RequirePython(t), "-c", sqlclient.ExtensionScript, harness.BuildExtension(t), takeoverURI, takeoverURI)
	connections, err := sqlclient.StartClients(command, 2)
	require.NoError(t, err)
	t.Cleanup(connections[0].Kill)
	for _, connection := range connections {
		_, err = connection.Execute("CREATE TABLE IF NOT EXISTS item(id)")
		require.NoError(t, err)
	}
	stopAgent(host)
	_, err = connections[0].Execute(insertItem(1))
	require.NoError(t, errors.Join(err, connections[0].Close()))
	successor := cluster.StartClient(harness.Driver, "orders?lock_timeout=60s")
	successor.MustExecute(insertItem(2))
	expectError(t, host.StartClient(harness.Extension, takeoverURI+"&lock_timeout=0"), sqlclient.CodeBusy, "", selectItems)
	successor.MustExecute(insertItem(3))
}

// The worker keeps running, and the lease outlasts the test, so only the agent's release after the retention lets the open succeed.
func TestDefaultOpenFollowsTheRetentionOfAnAgent(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--lease", "10m")
	worker := cluster.NewHost().StartClient(harness.Extension, "orders?share=host")
	worker.MustExecute("CREATE TABLE item(id)", insertItem(1))
	worker.MustClose()
	cluster.StartClient(harness.Driver, "orders").ExpectOutput(selectItems, "1")
}

func TestKnownBugCloseWithoutALeaseCountsAsALoss(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	host := cluster.NewHost()
	worker := host.StartClient(harness.Extension, takeoverURI+"&lock_timeout=0")
	worker.MustExecute("CREATE TABLE item(id)")
	stopAgent(host)
	worker.MustClose()
	cluster.StartClient(harness.Driver, "orders").MustExecute(insertItem(1))
	_, err := worker.Execute(selectItems)
	if err != nil {
		require.Equal(t, sqlclient.CodeBusy, sqlclient.GetCode(err), err)
	}
	knownbug.ExpectFailure(t, "takeover=1 is ignored although the other server has opened the database only after the close", err)
}
