package sqlite_test

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestNamesAreOpaque(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	names := []string{"a", "a-wal", "a-journal", "a-shm", "/a", "//a/b", "../a", "a b+c", "50%", "%61", "a#b&c=d", "日本語"}
	for _, name := range names {
		openConnection(t, cluster, name+"?_journal_mode=WAL").executeStatements(createItems, fmt.Sprintf("INSERT INTO item(value) VALUES ('%s')", name))
	}
	for _, name := range names {
		openConnection(t, cluster, "file:"+url.PathEscape(name)).expectOutput("SELECT value FROM item", name)
	}
	writer := openConnection(t, cluster, "file:a%3Fb")
	writer.executeStatements(createItems)
	writer.close()
	expectStored(cluster, "a%3Fb", countItems, "0")
}

func TestDriverAndExtensionFindTheSameNameInAURI(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for path, name := range map[string]string{"///data/a": "/data/a", "//localhost/data/b": "/data/b", "/data/c": "/data/c", "%2F/d": "//d"} {
		writer := cluster.StartClient(harness.Extension, path)
		writer.MustExecute(createItems)
		writer.MustClose()
		for _, database := range []string{"file:" + path, name} {
			openConnection(t, cluster, database+"?mode=rw").expectOutput(countItems, "0")
		}
	}
	pool, err := sql.Open("picket", "file:/data/a?mode=rw&config="+url.QueryEscape(cluster.ClientConfigPath)+"#fragment")
	require.NoError(t, err)
	require.NoError(t, errors.Join(pool.Ping(), pool.Close()))
	_, err = sql.Open("picket", "file://host/data/a")
	require.ErrorContains(t, err, `authority "host"`)
	_, err = sql.Open("picket", "file:/data/a?vfs=unix")
	require.ErrorContains(t, err, `vfs is "unix"`)
}

func TestCanceledOpenDoesNotFailOtherCallers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	proxies, configPath := cluster.StartMessageProxies()
	isProbe := func(request wire.Message) bool { _, isProbe := request.(*wire.Probe); return isProbe }
	for _, proxy := range proxies {
		proxy.Hold(isProbe)
	}
	pool, err := sql.Open("picket", "orders?config="+url.QueryEscape(configPath))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var canceled, others errgroup.Group
	canceled.Go(func() error { return pool.PingContext(ctx) })
	proxies[0].WaitUntilHeld(t, isProbe)
	others.Go(pool.Ping)
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if count := pool.Stats().OpenConnections; count < 2 {
			return fmt.Errorf("%d connections are opening, expected 2", count)
		}
		return nil
	})
	cancel()
	require.ErrorIs(t, canceled.Wait(), context.Canceled)
	for _, proxy := range proxies {
		proxy.Release(t.Context())
	}
	require.NoError(t, errors.Join(others.Wait(), pool.Close()))
}

func TestOpenKeepsItsOwnLockTimeout(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := cluster.StartClient(harness.Driver, "orders")
	owner.MustExecute(createItems)
	proxies, configPath := cluster.StartMessageProxies()
	isProbe := func(request wire.Message) bool { _, isProbe := request.(*wire.Probe); return isProbe }
	proxies[0].Hold(isProbe)
	openWithTimeout := func(lockTimeout string) error {
		pool, err := sql.Open("picket", "orders?lock_timeout="+lockTimeout+"&config="+url.QueryEscape(configPath))
		if err != nil {
			return err
		}
		return errors.Join(pool.Ping(), pool.Close())
	}
	var short, long errgroup.Group
	short.Go(func() error { return openWithTimeout("1s") })
	proxies[0].WaitUntilHeld(t, isProbe)
	proxies[0].Release(t.Context())
	long.Go(func() error { return openWithTimeout("2m") })
	require.Equal(t, sqlite3.ErrBusy, getCode(short.Wait()))
	owner.MustClose()
	require.NoError(t, long.Wait())
}

func TestDefaultOpenOutlastsAConcurrentLockTimeout(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := cluster.StartClient(harness.Driver, "orders")
	owner.MustExecute(createItems)
	owner.Kill()
	var opens errgroup.Group
	short := openPool(t, cluster, "orders?lock_timeout=500ms")
	// Its result depends on which open is first.
	opens.Go(func() error { _ = short.Ping(); return nil })
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if short.Stats().OpenConnections == 0 && picket.GetLastError() == nil {
			return errors.New("the first open has not started")
		}
		return nil
	})
	require.NoError(t, errors.Join(openPool(t, cluster, "orders").Ping(), opens.Wait()))
}

func TestDefaultOpenEndsAlthoughOthersKeepWaiting(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.StartClient(harness.Driver, "orders").MustExecute(createItems)
	others := openPool(t, cluster, "orders?lock_timeout=500ms")
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	var opens errgroup.Group
	for range 200 {
		opens.Go(func() error {
			for ctx.Err() == nil {
				_ = others.PingContext(ctx)
			}
			return nil
		})
	}
	err := openPool(t, cluster, "orders").PingContext(ctx)
	require.NoError(t, ctx.Err())
	cancel()
	require.NoError(t, opens.Wait())
	require.Equal(t, sqlite3.ErrBusy, getCode(err))
}

// Promoted standbys would let the checkpoint of the close succeed.
func TestFailedCloseIsAnIOError(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--promote-timeout", "15s")
	pool := openPool(t, cluster, "orders")
	_, err := pool.Exec(createItems)
	require.NoError(t, err)
	for index := range 2 {
		cluster.GetNode(index).Kill()
	}
	require.Equal(t, sqlite3.ErrIoErr, getCode(pool.Close()))
}

func TestDataSourceParameters(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	connection := openConnection(t, cluster, "orders?_journal_mode=WAL&_busy_timeout=1234&_foreign_keys=on&lock_timeout=1m")
	connection.expectOutput("SELECT * FROM pragma_journal_mode, pragma_busy_timeout, pragma_foreign_keys", "wal|1234|1")
	connection.executeStatements(createItems)

	var status struct {
		OwnerProcessID int `json:"owner_process_id"`
	}
	require.NoError(t, json.Unmarshal([]byte(connection.executeStatements("PRAGMA picket_status")), &status))
	if status.OwnerProcessID != os.Getpid() {
		t.Errorf("owner_process_id is %d, expected %d", status.OwnerProcessID, os.Getpid())
	}
	connection.expectOutput("PRAGMA picket_last_error", "")
	connection.expectError("PRAGMA picket_statistics", sqlite3.ErrError)

	reader := openConnection(t, cluster, "orders?mode=ro")
	reader.expectOutput(countItems, "0")
	reader.expectError(insertItems("item", 1, 1), sqlite3.ErrReadonly)

	cluster.StartClient(harness.Driver, "owned").MustExecute(createItems)
	for _, testCase := range []struct {
		database, message string
		code              sqlite3.ErrNo
	}{
		{"missing?mode=rw", "missing", sqlite3.ErrCantOpen},
		{"missing?mode=ro", "missing", sqlite3.ErrCantOpen},
		{"", "invalid database name", sqlite3.ErrCantOpen},
		{"orders?lock_timeout=soon", "lock_timeout", sqlite3.ErrCantOpen},
		{"owned?lock_timeout=0s", "owned", sqlite3.ErrBusy},
	} {
		err := openPool(t, cluster, testCase.database).Ping()
		if getCode(err) != testCase.code {
			t.Fatalf("opening %q returned %v, expected %v", testCase.database, err, testCase.code)
		}
		require.Contains(t, err.Error(), testCase.message)
	}
	if _, err := sql.Open("picket", ":memory:"); err == nil {
		t.Error("opening :memory: succeeded, expected an error")
	}
}

// A transfer keeps the total constant, so any reader that sees another total has a torn snapshot.
func TestPoolKeepsSnapshots(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	type load struct {
		journalMode string
		writerCount int
	}
	// A single writer is at times the only connection, and then commits without pre-images.
	runForEach(t, []load{{"delete", 4}, {"wal", 4}, {"wal", 1}}, func(t *testing.T, load load) {
		name, writerCount, transferCount := fmt.Sprint(load.journalMode, load.writerCount), load.writerCount, 400/load.writerCount
		database := name + "?_busy_timeout=120000&_cache_size=4&_journal_mode=" + load.journalMode
		pool, readerPool := openPool(t, cluster, database), openPool(t, cluster, database)
		readerPool.SetMaxIdleConns(writerCount / 2) // Connections open and close during commits.
		_, err := pool.Exec(`CREATE TABLE item(id INTEGER PRIMARY KEY, value TEXT, balance DEFAULT 0, transfers DEFAULT 0);` + insertItems("item", 200, 1000))
		require.NoError(t, err)
		var group errgroup.Group
		for writer := range writerCount {
			group.Go(func() error {
				for index := range transferCount {
					if _, err := pool.Exec(`PRAGMA wal_autocheckpoint=20; UPDATE item SET balance = balance + iif(id = ?1, 7, -7),
						transfers = transfers + 1 WHERE id IN (?1, ?1 + 100)`, 1+(index*37+writer)%100); err != nil {
						return err
					}
				}
				return nil
			})
			group.Go(func() error {
				for range 2 * transferCount {
					var total int
					if err := readerPool.QueryRow("SELECT sum(balance) FROM item").Scan(&total); err != nil || total != 0 {
						return fmt.Errorf("the total is %d, expected 0: %w", total, err)
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
		require.NoError(t, errors.Join(pool.Close(), readerPool.Close()))
		expectStored(cluster, name, "SELECT sum(balance), sum(transfers) FROM item", fmt.Sprint("0|", 2*writerCount*transferCount))
	})
}

// takeOverDatabase adds an item from another process, while the clients of proxies reach no node.
func takeOverDatabase(cluster *harness.Cluster, proxies []*harness.Proxy, name string) {
	for _, proxy := range proxies {
		proxy.Requests.Hold()
		defer proxy.Requests.Release()
	}
	successor := cluster.StartClient(harness.Driver, name)
	successor.MustExecute(insertItems("item", 1, 1))
	successor.MustClose()
}

func TestPoolReplacesConnectionsWithFailedAttachedDatabase(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	proxies, configPath := cluster.StartProxies()
	attachOrders := fmt.Sprintf("ATTACH 'file:orders?vfs=picket&config=%s' AS other", configPath)
	pool := openPool(t, cluster, "main")
	pool.SetMaxIdleConns(3)
	failed, idle, unaffected := takeConnection(t, pool), takeConnection(t, pool), takeConnection(t, pool)
	failed.executeStatements(attachOrders, "CREATE TABLE other.item(value)")
	idle.executeStatements(attachOrders)
	unaffected.executeStatements("ATTACH ':memory:' AS scratch")
	require.NoError(t, errors.Join(unaffected.Close(), idle.Close()))

	takeOverDatabase(cluster, proxies, "orders")
	failed.expectError(countItems, sqlite3.ErrIoErr)
	require.NoError(t, failed.Close())
	remaining, replacement := takeConnection(t, pool), takeConnection(t, pool)
	remaining.expectOutput("SELECT name FROM pragma_database_list WHERE seq > 1", "scratch")
	replacement.executeStatements(attachOrders)
	replacement.expectOutput(countItems, "1")
}

func TestPoolReplacesFailedConnections(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	proxies, configPath := cluster.StartProxies()
	// With a shared cache, SQLite would give the replacement the file of the failed connection.
	pool, err := sql.Open("picket", "orders?cache=shared&config="+url.QueryEscape(configPath))
	require.NoError(t, err)
	failed := takeConnection(t, pool)
	failed.executeStatements(createItems)
	require.NoError(t, pool.Ping()) // Leaves an idle connection.

	takeOverDatabase(cluster, proxies, "orders")
	failed.expectError(countItems, sqlite3.ErrIoErr)
	if picket.GetLastError() == nil {
		t.Error("GetLastError returned nil after an I/O error")
	}
	replacement := takeConnection(t, pool)
	replacement.executeStatements(insertItems("item", 1, 1))
	failed.expectError(insertItems("item", 1, 1), sqlite3.ErrIoErr)
	require.NoError(t, failed.Close())
	replacement.expectOutput(countItems, "2")
}
