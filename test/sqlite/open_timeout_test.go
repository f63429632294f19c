package sqlite_test

import (
	"context"
	"errors"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestOpenDoesNotWaitOutAnotherLockTimeout(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := cluster.StartClient(harness.Driver, "orders")
	owner.MustExecute(createItems)
	proxies, configPath := cluster.StartMessageProxies()
	isProbe := func(request wire.Message) bool { _, isProbe := request.(*wire.Probe); return isProbe }
	proxies[0].Hold(isProbe)
	var first errgroup.Group
	first.Go(openPoolWithConfig(t, configPath, "orders?lock_timeout=1h").Ping)
	proxies[0].WaitUntilHeld(t, isProbe)
	proxies[0].Release(t.Context())

	for _, parameters := range []string{"lock_timeout=1s", ""} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		err := openPoolWithConfig(t, configPath, "orders?"+parameters).PingContext(ctx)
		cancel()
		require.Equal(t, sqlite3.ErrBusy, getCode(err), "the open with %q returned error %v", parameters, err)
	}
	owner.MustClose()
	require.NoError(t, first.Wait())
}

func TestOpenObeysItsContextAfterTheLeaseHasLapsed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := openConnection(t, cluster, "orders")
	owner.executeStatements(createItems)
	for _, node := range cluster.ListNodes() {
		node.Pause()
		defer node.Resume()
	}
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if _, err := owner.ExecContext(t.Context(), countItems); err == nil {
			return errors.New("the lease is still valid")
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	// An open that waited for the lease would have that wait's error instead.
	require.ErrorIs(t, openPool(t, cluster, "orders").PingContext(ctx), context.DeadlineExceeded)
}

func TestOpenObeysItsContextWithinSQLite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	dataSourceName := "orders?config=" + url.QueryEscape(cluster.ClientConfigPath)
	ctx, cancel := context.WithCancel(t.Context())
	waitCtx, endWait := context.WithTimeout(t.Context(), time.Minute)
	defer endWait()
	connector, err := (&picket.Driver{SQLite: sqlite3.SQLiteDriver{ConnectHook: func(*sqlite3.SQLiteConn) error {
		cancel()
		<-waitCtx.Done()
		return nil
	}}}).OpenConnector(dataSourceName)
	require.NoError(t, err)
	_, err = connector.Connect(ctx)
	require.ErrorIs(t, err, context.Canceled)

	endWait()
	expectStored(cluster, "orders?lock_timeout=1m", "SELECT count(*) FROM sqlite_schema", "0") // The abandoned connection releases the lease.
}

// Each open that SQLite has begun occupies a thread.
func TestConnectContinuesAnAbandonedOpen(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	var openCount atomic.Int32
	mayFinish := make(chan struct{})
	connector, err := (&picket.Driver{SQLite: sqlite3.SQLiteDriver{ConnectHook: func(*sqlite3.SQLiteConn) error {
		openCount.Add(1)
		cancel()
		<-mayFinish
		return nil
	}}}).OpenConnector("orders?config=" + url.QueryEscape(startCluster(t).ClientConfigPath))
	require.NoError(t, err)
	_, err = connector.Connect(ctx)
	require.ErrorIs(t, err, context.Canceled)
	for range 3 {
		shortCtx, cancelShort := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err = connector.Connect(shortCtx)
		cancelShort()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	count := openCount.Load()
	close(mayFinish)
	require.EqualValues(t, 1, count)
	connection, err := connector.Connect(t.Context())
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}

func TestOpenObeysItsContextDuringTheLastClose(t *testing.T) {
	t.Parallel()
	proxies, configPath := startCluster(t).StartMessageProxies()
	pool := openPoolWithConfig(t, configPath, "orders")
	_, err := pool.Exec(createItems)
	require.NoError(t, err)
	isRelease := func(request wire.Message) bool {
		checkpoint, isCheckpoint := request.(*wire.SetCheckpoint)
		_, isRelease := request.(*wire.Release)
		return isRelease || isCheckpoint && checkpoint.ReleasesLease
	}
	for _, proxy := range proxies {
		proxy.Hold(isRelease)
	}
	var closer errgroup.Group
	closer.Go(pool.Close)
	proxies[0].WaitUntilHeld(t, isRelease)

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, openPoolWithConfig(t, configPath, "orders").PingContext(ctx), context.DeadlineExceeded)
	for _, proxy := range proxies {
		proxy.Release(t.Context())
	}
	require.NoError(t, closer.Wait(), "the open has waited for the timeout of the close")
	require.NoError(t, openPoolWithConfig(t, configPath, "orders").Ping())
}

func TestOpenBehindAnotherOpenReportsItsContext(t *testing.T) {
	t.Parallel()
	proxies, configPath := startCluster(t).StartMessageProxies()
	isLockRequest := func(request wire.Message) bool {
		_, isProbe := request.(*wire.Probe)
		_, isAcquire := request.(*wire.Acquire)
		return isProbe || isAcquire
	}
	for _, proxy := range proxies {
		proxy.Hold(isLockRequest)
	}
	var first errgroup.Group
	first.Go(openPoolWithConfig(t, configPath, "orders").Ping)
	proxies[0].WaitUntilHeld(t, isLockRequest)

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, openPoolWithConfig(t, configPath, "orders?lock_timeout=0").PingContext(ctx), context.DeadlineExceeded)
	for _, proxy := range proxies {
		proxy.Release(t.Context())
	}
	require.NoError(t, first.Wait())
}
