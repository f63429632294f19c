package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestIncrementReadsAndUploadsOnlyChangedBlocks(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable, insertRows(18_000))
	s.expectStatuses(s.runBackup("create"), "orders base")
	objects := s.listObjects()
	s.expectStatuses(s.runBackup("create"), "orders unchanged")
	require.Equal(t, objects, s.listObjects())
	s.executeAndClose("orders", "SELECT count(*) FROM sqlite_schema")
	require.Equal(t, []result{{Name: "orders", Status: "increment"}}, s.runBackup("create"))
	require.Len(t, s.listObjects(), len(objects)+2, "expected only a manifest and its summary")

	// The shards have the first change, and only the commit log has the second.
	s.executeAndClose("orders", "UPDATE item SET value = randomblob(1000) WHERE id % 1000 = 0")
	s.StartClient(harness.Driver, "orders").MustExecute("UPDATE item SET value = randomblob(1000) WHERE id % 2000 = 500")
	proxies, configPath := s.StartMessageProxies()
	var mutex sync.Mutex
	var readBlocks []uint64
	for _, proxy := range proxies {
		proxy.RewriteRequests(func(request wire.Message) {
			if read, isRead := request.(*wire.ReadPinnedBlocks); isRead {
				mutex.Lock()
				defer mutex.Unlock()
				if readBlocks = append(readBlocks, read.Blocks...); len(read.Blocks) == 0 {
					for offset := range uint64(read.BlockCount) {
						readBlocks = append(readBlocks, read.FirstBlock+offset)
					}
				}
			}
		})
	}
	const changedBlockCount, replicaCount = 1 + 18 + 9, 3
	require.Equal(t, []result{{Name: "orders", Status: "increment", CopiedSize: changedBlockCount * 4096}}, s.runBackup("create", "--config", configPath))
	mutex.Lock()
	sortedBlocks := slices.Sorted(slices.Values(readBlocks))
	mutex.Unlock()
	require.NotEmpty(t, sortedBlocks)
	// A slow read goes to each replica.
	require.LessOrEqual(t, len(sortedBlocks), replicaCount*changedBlockCount)
	require.LessOrEqual(t, len(slices.Compact(sortedBlocks)), changedBlockCount)
	require.Equal(t, s.hashDatabase("orders"), hashFile(t, s.restoreFile()))

	for _, proxy := range proxies {
		proxy.RefuseRequests(func(request wire.Message) error {
			if _, isList := request.(*wire.ListChecksums); isList {
				return wire.StatusOverloaded
			}
			return nil
		})
	}
	s.expectStatuses(s.runBackup("restore", "--all", "--config", configPath), "orders skipped")
}

func TestIncrementIncludesChunksThatAreOnlyInTheLog(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable, insertRows(9000))
	s.runBackup("create")
	proxies, configPath := s.StartMessageProxies()
	var hasChunks atomic.Bool
	for _, proxy := range proxies {
		proxy.Hold(func(request wire.Message) bool {
			if _, isChunk := request.(*wire.WriteChunk); isChunk {
				hasChunks.Store(true)
			}
			_, isBatch := request.(*wire.WriteShard)
			return isBatch
		})
	}
	owner := s.StartClientWithOptions(harness.ClientOptions{Interface: harness.Driver, Database: "orders", ConfigPath: configPath})
	owner.MustExecute("UPDATE item SET value = randomblob(1000) WHERE id BETWEEN 3000 AND 7000")
	owner.Kill()
	require.True(t, hasChunks.Load())
	s.expectStatuses(s.runBackup("create"), "orders increment")
	require.Equal(t, s.hashDatabase("orders"), hashFile(t, s.restoreFile()))
}

func TestEachTimeRestoresItsState(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	expectedHashes := map[string]string{}
	addPoint := func() string {
		s.runBackup("create")
		flag := formatTimeFlag(time.Now())
		expectedHashes[flag] = s.hashDatabase("orders")
		return flag
	}
	startFlag := formatTimeFlag(time.Now())
	s.executeAndClose("orders", "PRAGMA page_size=512", createTable, insertRows(301))
	firstFlag := addPoint()
	s.executeAndClose("orders", "DELETE FROM item WHERE id > 250", "VACUUM")
	addPoint()
	s.executeAndClose("other", "PRAGMA journal_mode=WAL", createTable, insertRows(1500))
	s.MustRunPicket("db", "delete", "orders")
	s.MustRunPicket("db", "clone", "other", "orders")
	addPoint()
	s.executeAndClose("orders", insertRows(10))
	lastFlag := addPoint()

	s.expectError("use --overwrite", "restore", "orders")
	s.MustRunPicket("db", "delete", "orders")
	s.expectStatuses(s.runBackup("create"), "orders deleted", "other unchanged")
	s.expectError("had been deleted", "restore", "orders", formatTimeFlag(time.Now()))
	s.expectError("no restore point", "restore", "orders", startFlag)
	s.expectStatuses(s.runBackup("restore", "--all"), "other skipped")
	s.runBackup("restore", "orders")
	require.Equal(t, expectedHashes[lastFlag], s.hashDatabase("orders"))
	addPoint()
	s.runBackup("restore", "orders", firstFlag, "--overwrite")
	s.runBackup("restore", "orders", lastFlag, "--to", "../copy")
	require.Equal(t, expectedHashes[firstFlag], s.hashDatabase("orders"))
	require.Equal(t, expectedHashes[lastFlag], s.hashDatabase("../copy"))
	addPoint()

	s.runBackup("prune", "--retain", "1d")
	for flag, expected := range expectedHashes {
		require.Equal(t, expected, hashFile(t, s.restoreFile(flag)))
	}
	require.Len(t, s.runBackup("list", "orders"), len(expectedHashes)+1)
	s.runBackup("prune", "--retain", "0s")
	s.expectError("the oldest", "restore", "orders", firstFlag, "--overwrite")
	s.runBackup("verify")
}

func (s *site) copyDisks(sourceSuffix, destinationSuffix string) {
	s.Stop()
	for _, server := range slices.Concat(s.ListNodes(), s.ListMonitors()) {
		source, destination := server.GetPath("")+sourceSuffix, server.GetPath("")+destinationSuffix
		require.NoError(s.t, os.RemoveAll(destination))
		harness.MustRunCommand(s.t, harness.NewCommand(s.t, "cp", "-a", "--sparse=always", source, destination))
	}
	s.Start()
}

func TestCreateFindsARestoreOfAllDisksToTheNewestPoint(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable)
	s.runBackup("create")
	s.copyDisks("", ".saved")
	running := s.startService()
	running.waitUntilCurrent()
	s.executeAndClose("orders", insertRows(1))
	running.waitUntilCurrent()
	require.NoError(t, running.Process.Kill())
	s.copyDisks(".saved", "")
	s.expectStatuses(s.runBackup("create"), "orders increment")
	require.Equal(t, s.hashDatabase("orders"), hashFile(t, s.restoreFile()))
	s.expectError("may have lost commits", "prune", "--retain", "0s")
}

func TestBackupFollowsARestoreOfAllDisks(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable, insertRows(400))
	s.copyDisks("", ".saved")
	s.executeAndClose("orders", "UPDATE item SET value = randomblob(1000) WHERE id = 100")
	s.runBackup("create")
	lostHash, lostFlag := s.hashDatabase("orders"), formatTimeFlag(time.Now())
	s.copyDisks(".saved", "")
	// The LSN passes that of the restore point, and no commit changes the block of the lost one.
	s.executeAndClose("orders", slices.Repeat([]string{"UPDATE item SET value = randomblob(1000) WHERE id = 300"}, 5)...)
	s.runBackup("create")
	require.Equal(t, s.hashDatabase("orders"), hashFile(t, s.restoreFile()))

	s.expectError("may have lost commits", "prune", "--retain", "0s")
	require.Equal(t, lostHash, hashFile(t, s.restoreFile(lostFlag)))
	s.runBackup("prune", "--retain", "0s", "--discard-lost")
	require.Len(t, s.runBackup("list", "orders"), 1)
}

func TestDamageFailsARestoreWithoutEffect(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable, insertRows(50))
	s.runBackup("create")
	objects := s.listObjects()
	partPath := objects[slices.IndexFunc(objects, func(path string) bool { return strings.HasSuffix(path, ".part") })]
	require.NoError(t, os.Truncate(partPath, 100))
	s.executeAndClose("orders", insertRows(1))
	expected, outputPath := s.hashDatabase("orders"), filepath.Join(t.TempDir(), "orders.db")
	s.expectError(filepath.Base(partPath), "verify")
	s.expectError("truncated or altered", "restore", "orders", "--overwrite")
	s.expectError("truncated or altered", "restore", "orders", "--output", outputPath)
	require.NoFileExists(t, outputPath)
	s.expectStatuses(s.runBackup("create", "--full"), "orders base")
	require.Equal(t, expected, hashFile(t, s.restoreFile()))

	s.expectError("either NAME or --all", "restore")
	s.expectError("expected a time", "restore", "orders", "--at", "14:03")
	s.expectError("invalid database name", "restore", "orders", "--to", "", "--overwrite")
	s.expectError("expected the path", "restore", "orders", "--output", "", "--overwrite")
	s.expectError("no such file", "create", "--key-file", "")
	s.expectError("the key has 0 bytes", "create", "--key-file", os.DevNull)
	s.expectError("not set", "prune")
	s.expectError("not negative", "prune", "--retain", "-1h")
	for url, expected := range map[string]string{"/backup": "expected s3://", "file://backup": "expected s3://", s.url + "/other": "has no backup"} {
		s.url = url
		s.expectError(expected, "list")
	}
}

func TestNamesOutsideThePrefixOrTheCertificateAreNotDeleted(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.MustRunPicket("cluster", "add-client", "--dir", s.Directory, "shop", "--read-only", "--prefix", "shop/")
	configFlag := "--config=" + filepath.Join(s.Directory, "shop.json")
	s.executeAndClose("blog/posts", createTable)
	s.executeAndClose("shop/orders", createTable)
	s.expectStatuses(s.runBackup("create", "--prefix", "blog/"), "blog/posts base")
	s.expectStatuses(s.runBackup("create", configFlag), "shop/orders base")
	s.expectStatuses(s.runBackup("create", "--prefix", "shop/"), "shop/orders unchanged")
	s.expectStatuses(s.runBackup("create"), "blog/posts unchanged", "shop/orders unchanged")
	s.expectError("read-only", "run", configFlag)
}

func TestReusedNameKeepsNoObjectOfTheDeletedDatabase(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("template", createTable, insertRows(100))
	s.MustRunPicket("db", "clone", "template", "orders")
	s.executeAndClose("orders", insertRows(1))
	s.runBackup("create", "--prefix", "orders")
	oldObjects := s.listObjects()
	s.MustRunPicket("db", "delete", "orders")
	s.MustRunPicket("db", "clone", "template", "orders")
	s.runBackup("create", "--prefix", "orders")
	s.runBackup("prune", "--retain", "0s")
	for _, path := range oldObjects[1:] { // The first is the descriptor.
		require.NoFileExists(t, path)
	}
	s.executeAndClose("orders", insertRows(1))
	s.expectStatuses(s.runBackup("create", "--prefix", "orders"), "orders increment")
}

func TestRestoreOmitsNoSnapshotSilently(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable)
	s.MustRunPicket("snapshot", "create", "orders", "nightly")
	s.runBackup("create")
	// The database's point precedes that of this snapshot, and follows its creation.
	s.MustRunPicket("snapshot", "create", "orders", "late")
	creationFlag := formatTimeFlag(time.Now())
	s.runBackup("create")
	all := []string{"orders restored", "orders@late restored", "orders@nightly restored"}
	for _, flags := range [][]string{nil, {creationFlag}} {
		s.MustRunPicket("db", "delete", "orders", "--with-snapshots")
		s.runBackup("create")
		s.expectStatuses(s.runBackup("restore", append(flags, "orders")...), all...)
	}

	s.MustRunPicket("snapshot", "delete", "orders", "nightly")
	s.executeAndClose("orders", insertRows(1))
	s.MustRunPicket("snapshot", "create", "orders", "nightly")
	s.expectError("other content", "restore", "orders", "--snapshot", "nightly", creationFlag, "--overwrite")
	s.expectError("other content", "restore", "--all", creationFlag, "--overwrite")
}

func TestLabelWithOtherContentPreventsNoOtherRestore(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable)
	for _, label := range []string{"nightly", "weekly"} {
		s.MustRunPicket("snapshot", "create", "orders", label)
	}
	s.runBackup("create")
	expected := s.hashDatabase("orders")
	s.MustRunPicket("db", "delete", "orders", "--with-snapshots")
	s.executeAndClose("orders", createTable, insertRows(1))
	s.MustRunPicket("snapshot", "create", "orders", "nightly")
	otherHash := s.hashDatabase("orders")

	s.expectError("other content", "restore", "--all", "--overwrite")
	require.Equal(t, expected, s.hashDatabase("orders"))
	require.Equal(t, expected, s.hashDatabase("orders", "--snapshot", "weekly"))
	s.expectStatuses(s.runBackup("restore", "orders", "--overwrite"), "orders restored", "orders@nightly skipped", "orders@weekly skipped")
	require.Equal(t, otherHash, s.hashDatabase("orders", "--snapshot", "nightly"))
	s.runBackup("restore", "orders", "--snapshot", "nightly", "--to", "copy")
	require.Equal(t, expected, s.hashDatabase("copy"))
}

func TestRestoreToATimeOfErasedDatabasesFails(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable)
	s.MustRunPicket("snapshot", "create", "orders", "erased")
	s.executeAndClose("erased", createTable)
	s.executeAndClose("other", createTable)
	s.runBackup("create")
	flag := formatTimeFlag(time.Now())
	s.MustRunPicket("db", "delete", "erased")
	s.MustRunPicket("snapshot", "delete", "orders", "erased")
	s.runBackup("create")
	s.runBackup("prune", "--retain", "0s")
	s.expectError("has erased databases", "restore", "--all", flag)
	s.expectError("has erased snapshots", "restore", "orders", "--overwrite", flag)
	s.expectStatuses(s.runBackup("restore", "other", "--overwrite", flag), "other restored")
	s.runBackup("restore", "--all", formatTimeFlag(time.Now()))

	for _, name := range []string{"orders", "other"} {
		s.MustRunPicket("db", "delete", name)
	}
	s.runBackup("create")
	s.runBackup("prune", "--retain", "0s")
	require.NoDirExists(t, filepath.Join(s.directory, "series"))
}

func TestDamagedManifestDoesNotPreventAnErasure(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	for _, statement := range []string{createTable, insertRows(1)} {
		s.executeAndClose("orders", statement)
		s.runBackup("create")
	}
	objects := s.listObjects()
	require.NoError(t, os.Truncate(objects[slices.IndexFunc(objects, func(path string) bool { return strings.Contains(path, "/points/") })], 10))
	s.MustRunPicket("db", "delete", "orders")
	s.expectStatuses(s.runBackup("create"), "orders deleted")
	s.runBackup("prune", "--retain", "0s")
	require.NoDirExists(t, filepath.Join(s.directory, "series"))
}

func TestDeletedDatabaseRegainsNoSnapshotFromBeforeItsLastState(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	for _, name := range []string{"changed", "reused"} {
		s.executeAndClose(name, createTable)
		s.MustRunPicket("snapshot", "create", name, "nightly")
	}
	s.runBackup("create")
	s.MustRunPicket("snapshot", "delete", "changed", "nightly")
	s.executeAndClose("changed", insertRows(1))
	s.MustRunPicket("db", "delete", "reused", "--with-snapshots")
	s.executeAndClose("reused", createTable)
	// These outnumber the concurrent passes, so that the passes of the two databases end before the last one starts.
	for index := range 40 {
		s.executeAndClose(fmt.Sprintf("tenant%d", index), createTable)
	}
	s.runBackup("create")
	s.MustRunPicket("db", "delete", "changed")
	s.MustRunPicket("db", "delete", "reused")
	s.runBackup("create")
	s.expectStatuses(s.runBackup("restore", "changed"), "changed restored")
	s.expectStatuses(s.runBackup("restore", "reused"), "reused restored")
}

func TestServiceRecordsTheDeletionOfSnapshotsBeforeThePointOfAReusedName(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.executeAndClose("orders", createTable)
	s.MustRunPicket("snapshot", "create", "orders", "nightly")
	s.runBackup("create")
	s.MustRunPicket("db", "delete", "orders", "--with-snapshots")
	s.executeAndClose("orders", createTable)
	// A round starts the passes of deleted series last, and these outnumber the concurrent passes.
	for index := range 40 {
		s.executeAndClose(fmt.Sprintf("tenant%d", index), createTable)
	}
	running := s.startService()
	running.waitForMetric("passes", func(count float64) bool { return count >= 42 })
	require.NoError(t, running.Process.Kill())
	s.MustRunPicket("db", "delete", "orders")
	s.runBackup("create")
	s.expectStatuses(s.runBackup("restore", "orders"), "orders restored")
}
