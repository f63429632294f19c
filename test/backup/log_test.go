package backup

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

type interval struct {
	Time    time.Time
	EndTime time.Time `json:"end_time"`
	Deleted bool
}

func (s *site) listIntervals() (intervals []interval) {
	require.NoError(s.t, json.Unmarshal(s.MustRunPicket(s.listArguments("list", "orders", "--json")...), &intervals))
	return intervals
}

// waitUntilRestorable waits until the newest state of the backup is that of "orders", and returns its hash.
func (s *site) waitUntilRestorable() string {
	s.t.Helper()
	expected, path := s.hashDatabase("orders"), filepath.Join(s.t.TempDir(), "newest.db")
	harness.WaitUntil(s.t, harness.DefaultTimeout, func() error {
		_, err := s.RunPicket(s.listArguments("restore", "orders", "--output", path, "--overwrite")...)
		if err == nil && hashFile(s.t, path) != expected {
			return errors.New("the backup lacks the last commit")
		}
		return err
	})
	return expected
}

func (s *site) waitForAnnouncements() (services []wire.BackupService) {
	for _, node := range s.ListNodes() {
		harness.WaitUntil(s.t, harness.DefaultTimeout, func() error {
			if services = harness.Fetch[*wire.BackupServiceList](node, &wire.ListBackupServices{}).Services; len(services) == 0 {
				return errors.New("a node lists no service")
			}
			return nil
		})
	}
	return services
}

func TestLogOfEachKindOfOwnerOutlastsTheCluster(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable, insertRows(50))
	running := s.startService()
	running.waitForMetric("passes", func(count float64) bool { return count > 0 })
	s.waitForAnnouncements()
	expectedHashes := map[time.Time]string{}
	for _, startOwner := range []func() *harness.Client{
		func() *harness.Client { return s.StartClient(harness.Driver, "orders") },
		func() *harness.Client { return s.StartClient(harness.Extension, "orders") },
		func() *harness.Client { return s.NewHost().StartClient(harness.Extension, "orders?share=host") },
	} {
		previousCount, owner := running.fetchMetric("log_records"), startOwner()
		owner.MustExecute(slices.Repeat([]string{insertRows(5)}, 10)...)
		running.waitForMetric("log_records", func(count float64) bool { return count >= previousCount+10 })
		hash := s.waitUntilRestorable()
		expectedHashes[time.Now()] = hash
		owner.MustClose()
	}
	require.Less(t, running.fetchMetric("passes"), 4.0, "each owner has needed a block pass")
	newestHash := s.hashDatabase("orders")
	require.NoError(t, running.Process.Signal(syscall.SIGTERM))
	require.NoError(t, running.Wait())
	for _, server := range slices.Concat(s.ListNodes(), s.ListMonitors()) {
		server.Kill()
		server.Wipe()
	}
	for limit, expected := range expectedHashes {
		require.Equal(t, expected, hashFile(t, s.restoreFile(formatTimeFlag(limit))))
	}
	s.runBackup("prune", "--retain", "0s")
	s.Start()
	s.expectStatuses(s.runBackup("restore", "--all"), "orders restored")
	require.Equal(t, newestHash, s.hashDatabase("orders"))
	s.expectStatuses(s.runBackup("restore", "--all"), "orders skipped")
}

// copyClientConfig returns the path of a configuration with its own copy of the certificate, because a revocation renews the original files.
func (s *site) copyClientConfig(name string) string {
	client, err := config.LoadClient(filepath.Join(s.Directory, name+".json"))
	require.NoError(s.t, err)
	pair, err := security.ReadKeyPair(client.CertificateFile, client.KeyFile)
	require.NoError(s.t, err)
	client.CertificateFile, client.KeyFile = filepath.Join(s.t.TempDir(), "certificate"), filepath.Join(s.t.TempDir(), "key")
	require.NoError(s.t, pair.Save(client.CertificateFile, client.KeyFile))
	return s.SaveClientConfig(client)
}

func TestServiceRefusesARevokedCertificate(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.MustRunPicket("cluster", "add-client", "--dir", s.Directory, "shop", "--prefix", "shop/")
	s.startService()
	services := s.waitForAnnouncements()
	network := s.ConnectNetwork(s.copyClientConfig("shop"))
	forwardLogs := func(logs ...wire.ForwardedLog) error {
		endpoint := transport.Endpoint{Address: services[0].Address, ServerName: services[0].Identity}
		_, err := transport.Call(t.Context(), network, endpoint, transport.ClassBulk, &wire.ForwardRecords{Logs: logs})
		return err
	}
	require.NoError(t, forwardLogs())
	require.ErrorIs(t, forwardLogs(wire.ForwardedLog{Name: "blog/posts"}), wire.StatusDenied)
	s.MustRunPicket("cluster", "revoke", "--dir", s.Directory, "shop")
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if err := forwardLogs(); !errors.Is(err, transport.ErrUntrusted) {
			return errors.Join(errors.New("the service has not refused the certificate"), err)
		}
		return nil
	})
}

// change led to the content with hash at some time between startTime and endTime.
type change struct {
	hash               string
	startTime, endTime time.Time
}

// Only services write this backup. A fault can follow before they have recovered from the previous one.
func TestRandomTimesOfALoggedHistoryRestoreTheRecordedStates(t *testing.T) {
	t.Parallel()
	// maxTimeError allows for the delay between a commit and the service's reading of its clock.
	const maxTimeError = 2 * time.Second
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random, s, templatePath := rand.New(rand.NewPCG(seed, 0)), startSite(t), filepath.Join(t.TempDir(), "template.db")
	s.executeAndClose("template", createTable, insertRows(300))
	s.MustRunPicket("db", "export", "template", templatePath)
	s.MustRunPicket("db", "clone", "template", "orders")
	running := s.startService()
	changes := []change{{hash: s.waitUntilRestorable(), endTime: time.Now()}}
	recordChange := func(action func()) {
		startTime := time.Now()
		action()
		changes = append(changes, change{startTime: startTime, endTime: time.Now(), hash: s.hashDatabase("orders")})
	}
	recordCommits := func(statements ...string) *harness.Client {
		owner := s.StartClient(harness.Driver, "orders?lock_timeout=60s")
		owner.MustExecute("SELECT count(*) FROM item")
		for _, statement := range statements {
			recordChange(func() { owner.MustExecute(statement) })
		}
		return owner
	}
	importTemplate := func() {
		recordChange(func() { s.MustRunPicket("db", "import", templatePath, "orders", "--overwrite") })
	}
	operations := []func(){
		func() { recordCommits("PRAGMA journal_mode=WAL", insertRows(20)).Kill() },
		func() { recordCommits(insertRows(5000), "DELETE FROM item WHERE id > 280", "VACUUM").MustClose() },
		importTemplate,
		func() {
			recordChange(func() {
				s.MustRunPicket("db", "delete", "orders")
				s.MustRunPicket("db", "clone", "template", "orders")
			})
		},
		func() {
			s.GetNode(random.IntN(3)).Kill()
			recordCommits(insertRows(5)).MustClose()
			s.Start()
		},
		func() {
			require.NoError(t, running.Process.Kill())
			running = s.startService()
		},
	}
	random.Shuffle(len(operations), func(i, j int) { operations[i], operations[j] = operations[j], operations[i] })
	for _, operation := range append(operations, func() { s.loseAllNodes(); importTemplate() }) {
		operation()
		if recordCommits(insertRows(5)).MustClose(); random.IntN(3) > 0 {
			s.waitUntilRestorable()
		}
		recordCommits(insertRows(5), "UPDATE item SET value = randomblob(900) WHERE id % 50 = 0").MustClose()
	}
	s.waitUntilRestorable()
	require.NoError(t, running.Process.Kill())

	intervals, restoredHashes := s.listIntervals(), map[string]bool{}
	for index, next := range changes[1:] {
		start := changes[index].endTime
		limit, path := start.Add(time.Duration(random.Int64N(int64(next.endTime.Sub(start))))), filepath.Join(t.TempDir(), "restored.db")
		covering := intervals[sort.Search(len(intervals), func(index int) bool { return intervals[index].Time.After(limit) })-1]
		if covering.Deleted {
			s.expectError("had been deleted", "restore", "orders", "--output", path, formatTimeFlag(limit))
			continue
		}
		stateTime := s.runBackup("restore", "orders", "--output", path, formatTimeFlag(limit))[0].Time
		require.WithinRange(t, stateTime, covering.Time, limit)
		// The state must have existed at its stated time, and have lasted until the limit or the start of a listed gap.
		hash, lastTime := hashFile(t, path), slices.MinFunc([]time.Time{limit, covering.EndTime}, time.Time.Compare)
		var expectedHashes []string
		for index, recorded := range changes {
			if recorded.startTime.Before(stateTime) && (index+1 == len(changes) || lastTime.Sub(changes[index+1].endTime) < maxTimeError) {
				expectedHashes = append(expectedHashes, recorded.hash)
			}
		}
		require.Contains(t, expectedHashes, hash, "limit %v, state of %v, intervals %v", limit, stateTime, intervals)
		restoredHashes[hash] = true
	}
	t.Logf("%d distinct states of %d, in %d intervals", len(restoredHashes), len(changes), len(intervals))
	s.runBackup("verify")
}

func TestNodesDoNotNameARevokedService(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.MustRunPicket("cluster", "add-client", "--dir", s.Directory, "offsite")
	s.startService("--config", s.copyClientConfig("offsite"))
	require.NotEmpty(t, s.waitForAnnouncements()[0].Identity)
	s.MustRunPicket("cluster", "revoke", "--dir", s.Directory, "offsite")
	for _, node := range s.ListNodes() {
		for _, listed := range harness.Fetch[*wire.BackupServiceList](node, &wire.ListBackupServices{}).Services {
			require.Empty(t, listed.Identity)
		}
	}
}

// No service gets the commits of a process that exits while the service is stopped, or while none runs.
func TestLogHasEveryCommit(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable)
	running := s.startService()
	running.waitUntilCurrent()
	commitAndExit := func(statement string) {
		owner := s.StartClient(harness.Driver, "orders")
		owner.MustExecute(statement)
		owner.MustClose()
		owner.Kill()
	}
	expectGap := func(description, statement string, resumeService func()) {
		commitAndExit(statement)
		expected, flag := s.hashDatabase("orders"), formatTimeFlag(time.Now().Add(wire.ForwardInterval))
		// The service can make no point of that state before the next commit.
		time.Sleep(wire.ForwardInterval)
		commitAndExit(insertRows(1))
		resumeService()
		s.waitUntilRestorable()
		var violation error
		if hashFile(t, s.restoreFile(flag)) != expected {
			violation = errors.New("a restore to a time after the commit lacks it")
		}
		knownbug.ExpectFailure(t, description, violation)
	}
	require.NoError(t, running.Process.Signal(syscall.SIGSTOP))
	expectGap("a process that exits beside a paused service leaves a gap", insertRows(5000), func() { require.NoError(t, running.Process.Signal(syscall.SIGCONT)) })
	running.stop()
	expectGap("a process that exits during a restart of the backup service leaves a gap", insertRows(1), func() { s.startService() })
}

func (s faultySite) refuseWrites(keyPart string) {
	s.server.setFaults(func(request objectRequest) fault {
		if request.Method == http.MethodPut && strings.Contains(request.key, keyPart) {
			return plainNotFound
		}
		return noFault
	})
}

func TestOwnerResendsWhatAKilledServiceHasNotStored(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.executeAndClose("orders", createTable)
	running := s.startService()
	running.waitUntilCurrent()
	s.waitForAnnouncements()
	// The bucket takes no log from the first service, and no point from its successor.
	s.refuseWrites("production/")
	s.StartClient(harness.Driver, "orders").MustExecute(insertRows(1))
	// They are the barrier and the commit.
	running.waitForMetric("log_records", func(count float64) bool { return count >= 2 })
	require.NoError(t, running.Process.Kill())
	_, _ = running.Process.Wait()
	s.refuseWrites("/series/")
	s.startService()
	expected, path := s.hashDatabase("orders"), filepath.Join(t.TempDir(), "restored.db")
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		_, err := s.tryBackup(s.server.intactURL, "restore", "orders", "--output", path, "--overwrite")
		if err == nil && hashFile(t, path) != expected {
			return errors.New("the backup lacks the commit")
		}
		return err
	})
}
