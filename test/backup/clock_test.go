package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// The other clocks are a day behind, which a process cannot tell from its own being ahead.
const (
	clockOffset       = -24 * time.Hour
	wrongClockMessage = "the clock of this machine is wrong"
)

func TestClockThatTheStorageContradictsExpiresNothing(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	for _, statement := range []string{createTable, insertRows(1)} {
		s.executeAndClose("orders", statement)
		_, err := s.tryBackup(s.server.intactURL, "create")
		require.NoError(t, err)
	}
	keys := s.server.listKeys("")
	s.server.clockOffset.Store(int64(clockOffset))
	_, err := s.tryBackup(s.server.intactURL, "prune", "--retain", "0s", "--config", os.DevNull)
	require.ErrorContains(t, err, wrongClockMessage)
	require.Equal(t, keys, s.server.listKeys(""))
	_, err = s.tryBackup(s.server.intactURL, "create")
	require.NoError(t, err, "the nodes confirm the clock")
}

func TestClockThatTheNodesContradictAddsAndExpiresNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	for _, statement := range []string{createTable, insertRows(1)} {
		s.runBackup("create")
		s.executeAndClose("orders", statement)
	}
	configPath := s.rewriteNodeTimes(func(microseconds int64) int64 { return microseconds + clockOffset.Microseconds() })
	objects := s.listObjects()
	s.expectError(wrongClockMessage, "create", "--config", configPath)
	running := s.startService("--retain", "0s", "--config", configPath)
	running.waitForMetric("failures", func(count float64) bool { return count >= 2 })
	require.Zero(t, running.fetchMetric("healthy"))
	require.Equal(t, objects, s.listObjects())
	s.runBackup("create")
	objects = s.listObjects()
	s.expectError(wrongClockMessage, "prune", "--retain", "0s", "--config", configPath)
	require.Equal(t, objects, s.listObjects())
}

// The nodes hide their clocks, as those of release 0.3.0 do.
func TestUnconfirmedClockExpiresNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	for _, statement := range []string{createTable, insertRows(1)} {
		s.executeAndClose("orders", statement)
		s.runBackup("create")
	}
	configPath, objects := s.rewriteNodeTimes(func(int64) int64 { return 0 }), s.listObjects()
	s.expectError("no other clock confirms", "prune", "--retain", "1us", "--config", configPath)
	running := s.startService("--retain", "1us", "--config", configPath)
	running.waitForMetric("failures", func(count float64) bool { return count >= 1 })
	require.Subset(t, s.listObjects(), objects)
	s.runBackup("prune", "--retain", "1us")
	require.NotSubset(t, s.listObjects(), objects)
}

func TestReadOnlyCertificateExpiresRestorePoints(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.MustRunPicket("cluster", "add-client", "--dir", s.Directory, "reader", "--read-only")
	configPath := filepath.Join(s.Directory, "reader.json")
	for _, statement := range []string{createTable, insertRows(1)} {
		s.executeAndClose("orders", statement)
		s.runBackup("create", "--full", "--config", configPath)
	}
	objects := s.listObjects()
	s.runBackup("prune", "--retain", "1us", "--config", configPath)
	require.NotSubset(t, s.listObjects(), objects)
}

// rewriteNodeTimes returns the path of a configuration whose nodes report other clocks.
func (s *site) rewriteNodeTimes(convertTime func(microseconds int64) int64) string {
	proxies, configPath := s.StartMessageProxies()
	for _, proxy := range proxies {
		proxy.ObserveReplies(func(wire.Message) func(*wire.Reply) {
			return func(reply *wire.Reply) {
				if list, isList := reply.Body.(*wire.BackupServiceList); isList {
					list.Time = convertTime(list.Time)
				}
			}
		})
	}
	return configPath
}

func TestClockOfItsCreatorAntedatesNoSnapshotBesideAService(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable)
	proxies, configPath := s.StartMessageProxies()
	for _, proxy := range proxies {
		proxy.ObserveReplies(func(wire.Message) func(*wire.Reply) {
			return func(reply *wire.Reply) {
				if state, isState := reply.Body.(*wire.LockState); isState && state.Checkpoint.CloneTime != 0 {
					state.Checkpoint.CloneTime += clockOffset.Milliseconds()
				}
			}
		})
	}
	flag, running := formatTimeFlag(time.Now()), s.startService("--config", configPath)
	running.waitUntilCurrent()
	s.MustRunPicket("snapshot", "create", "orders", "nightly")
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		_, err := s.RunPicket(s.listArguments("list", "orders", "--snapshot", "nightly")...)
		return err
	})
	s.expectError("no restore point", "restore", "orders", "--snapshot", "nightly", "--to", "copy", flag)
}
