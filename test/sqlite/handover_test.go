package sqlite_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

const insertItem = "INSERT INTO item(value) VALUES ('x')"

// startCommits returns after 20 commits. They continue until one fails, for which wait waits.
func startCommits(t testing.TB, owner executor, statements ...string) (wait func() (commitCount int64, lastCommitTime time.Time)) {
	t.Helper()
	var count atomic.Int64
	var lastTime time.Time
	var commits sync.WaitGroup
	commits.Go(func() {
		_, err := owner(statements...)
		for ; err == nil; _, err = owner(statements...) {
			lastTime = time.Now()
			count.Add(1)
		}
		assert.Equal(t, sqlclient.CodeIOError, sqlclient.GetCode(err), "%v", err)
	})
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if count.Load() < 20 {
			return errors.New("the owner has fewer than 20 commits")
		}
		return nil
	})
	return func() (int64, time.Time) {
		commits.Wait()
		return count.Load(), lastTime
	}
}

func expectHandedOver(t *testing.T, owner executor) {
	t.Helper()
	owner.expectCode(t, sqlclient.CodeIOError, insertItem)
	cause, err := owner("PRAGMA picket_last_error")
	require.NoError(t, err)
	require.Contains(t, cause, "handed over")
}

type handoverMode struct {
	clientInterface          harness.Interface
	journalMode, lockingMode string
}

func (m handoverMode) String() string {
	return fmt.Sprintf("%s-%s-%s", m.clientInterface, m.journalMode, m.lockingMode)
}

func TestHandover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var modes []handoverMode
	for _, clientInterface := range interfaces {
		for _, journalMode := range journalModes {
			modes = append(modes, handoverMode{clientInterface, journalMode, "normal"}, handoverMode{clientInterface, journalMode, "exclusive"})
		}
	}
	runConcurrently(t, modes, func(t *testing.T, mode handoverMode) {
		settings := []string{"PRAGMA locking_mode=" + mode.lockingMode, "PRAGMA journal_mode=" + mode.journalMode}
		startProcess := func(parameters string) executor {
			return cluster.StartClient(mode.clientInterface, mode.String()+"?takeover=1"+parameters).Execute
		}
		first, second, third := startProcess(""), startProcess(""), startProcess("")
		first.expectOutput(t, "", append(settings, createItems)...)
		waitForCommits := startCommits(t, first, "BEGIN", countItems, insertItem, "COMMIT")
		second.expectOutput(t, mode.journalMode, settings...)
		rowCount, _ := waitForCommits()
		second.expectOutput(t, fmt.Sprint(rowCount), countItems)
		expectHandedOver(t, first)

		first.expectOutput(t, "")
		first.expectCode(t, sqlclient.CodeBusy, countItems)

		second.expectOutput(t, "", "BEGIN", insertItem)
		startProcess("&lock_timeout=1500ms").expectCode(t, sqlclient.CodeBusy, countItems)
		second.expectOutput(t, "", "COMMIT", insertItem)
		rowCount += 2

		third.expectOutput(t, fmt.Sprint(rowCount), countItems)
		third.expectOutput(t, "ok", "PRAGMA integrity_check")
		expectHandedOver(t, second)
	})
}

func TestTakeoverWithZeroLockTimeoutRequestsHandover(t *testing.T) {
	t.Parallel()
	const database = "orders?takeover=1&lock_timeout=0"
	cluster := startCluster(t)
	first := executor(cluster.StartClient(harness.Driver, database).Execute)
	first.expectOutput(t, "", createItems)
	cluster.StartClient(harness.Extension, database).MustExecute(insertItem)
	expectHandedOver(t, first)
	first.expectOutput(t, "")
	first.expectCode(t, sqlclient.CodeBusy, countItems)
}

// The first process has the lease, and its open still waits for the database header.
func TestHandoverDuringOpenIsNamedAsCause(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	creator := openConnection(t, cluster, "orders")
	creator.executeStatements(createItems)
	creator.close()
	proxies, configPath := cluster.StartMessageProxies()
	isReading := make(chan struct{})
	notifyRead := sync.OnceFunc(func() { close(isReading) })
	for _, proxy := range proxies {
		proxy.Hold(func(message wire.Message) bool {
			_, isRead := message.(*wire.ReadBlocks)
			if isRead {
				notifyRead()
			}
			return isRead
		})
	}
	second := cluster.StartClient(harness.Driver, "orders?takeover=1")
	pool, result := openPoolWithConfig(t, configPath, "orders?takeover=1"), make(chan error, 1)
	go func() { result <- pool.Ping() }()
	select {
	case <-isReading:
	case err := <-result:
		t.Fatalf("the open returned %v before any read", err)
	}
	second.MustExecute(insertItem)
	require.ErrorContains(t, <-result, "handed over")
}

// The earlier owner has closed its volume, and waits for the last release, which has a token other than the first.
func TestOpenAtTheEndOfAHandoverIsBusy(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	proxies, configPath := cluster.StartMessageProxies()
	_, err := openPoolWithConfig(t, configPath, "orders").Exec(createItems)
	require.NoError(t, err)
	var firstRelease atomic.Pointer[wire.Release]
	isClosing := make(chan struct{})
	notifyClose := sync.OnceFunc(func() { close(isClosing) })
	for _, proxy := range proxies {
		var hasHeld atomic.Bool
		proxy.Hold(func(message wire.Message) bool {
			release, isRelease := message.(*wire.Release)
			if !isRelease || firstRelease.CompareAndSwap(nil, new(*release)) || release.Token == firstRelease.Load().Token {
				return false
			}
			notifyClose()
			return !hasHeld.Swap(true) // The open repeats the release.
		})
	}
	pool, second := openPoolWithConfig(t, configPath, "orders?mode=rw"), cluster.StartClient(harness.Driver, "orders?takeover=1")
	var takeover sync.WaitGroup
	defer takeover.Wait()
	takeover.Go(func() {
		_, err := second.Execute(insertItem)
		assert.NoError(t, err)
	})
	select {
	case <-isClosing:
	case <-time.After(harness.DefaultTimeout):
		t.Fatal("the earlier owner has not closed its volume")
	}
	var locked *picket.LockedError
	require.ErrorAs(t, pool.Ping(), &locked)
	require.Equal(t, second.GetProcessID(), locked.ProcessID)
}

// The nodes grant the requester nothing, as if it had died after its request.
func TestHandoverToFailedRequester(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := cluster.StartClient(harness.Driver, "orders")
	owner.MustExecute(createItems)
	proxies, configPath := cluster.StartMessageProxies()
	for _, proxy := range proxies {
		proxy.RefuseRequests(func(message wire.Message) error {
			if _, isAcquire := message.(*wire.Acquire); isAcquire {
				return wire.StatusNotReady
			}
			return nil
		})
	}
	require.Error(t, openPoolWithConfig(t, configPath, "orders?takeover=1&lock_timeout=1m").Ping())
	owner.MustExecute(insertItem)
}

// A failed handover neither counts as a loss nor cancels an earlier one.
func TestTakeoverAfterHandoverToFailedRequester(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	proxies, configPath := cluster.StartMessageProxies()
	var cancelRequester atomic.Pointer[context.CancelFunc]
	for _, proxy := range proxies {
		// The requester sends an Acquire once the owner has released the lease.
		proxy.RefuseRequests(func(message wire.Message) error {
			if _, isAcquire := message.(*wire.Acquire); isAcquire {
				(*cancelRequester.Load())()
				return wire.StatusNotReady
			}
			return nil
		})
	}
	surviveFailedRequester := func() {
		owner := openConnection(t, cluster, "orders?takeover=1")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		cancelRequester.Store(&cancel)
		require.ErrorIs(t, openPoolWithConfig(t, configPath, "orders?takeover=1&lock_timeout=1m").PingContext(ctx), context.Canceled)
		owner.executeStatements("PRAGMA user_version = 1")
		owner.close()
	}
	surviveFailedRequester()
	other := cluster.StartClient(harness.Driver, "orders?takeover=1")
	other.MustExecute(createItems)
	owner := openConnection(t, cluster, "orders?takeover=1")
	expectHandedOver(t, other.Execute)

	successor := cluster.StartClient(harness.Driver, "orders?takeover=1")
	successor.MustExecute(insertItem)
	owner.close()
	successor.MustClose()
	surviveFailedRequester()
	cluster.StartClient(harness.Driver, "orders").MustExecute(insertItem)
	require.Equal(t, sqlite3.ErrBusy, getCode(openPool(t, cluster, "orders?takeover=1").Ping()))
}

// The pool always has a running transaction, and reconnects with takeover=1.
func TestHandoverFromBusyPool(t *testing.T) {
	t.Parallel()
	const database = "orders?takeover=1&_journal_mode=WAL"
	cluster := startCluster(t)
	pool := openPool(t, cluster, database)
	_, err := pool.Exec(createItems)
	require.NoError(t, err)
	var readers sync.WaitGroup
	for index := range 4 {
		reader := takeConnection(t, pool)
		readers.Go(func() {
			defer func() { _ = reader.Close() }()
			for {
				if _, err := reader.ExecContext(t.Context(), "BEGIN;"+countItems); err != nil {
					return
				}
				time.Sleep(time.Duration(20+index) * time.Millisecond)
				_, err := reader.ExecContext(t.Context(), "PRAGMA shrink_memory;"+countItems+"; COMMIT")
				assert.NoError(t, err, "the handover has ended a running transaction")
			}
		})
	}
	successor := cluster.StartClient(harness.Driver, database)
	successor.MustExecute(insertItem)
	readers.Wait()
	locked, isLocked := errors.AsType[*picket.LockedError](pool.Ping())
	require.True(t, isLocked)
	require.Equal(t, successor.GetProcessID(), locked.ProcessID)
	successor.MustExecute(insertItem)
}

func TestFindOwner(t *testing.T) {
	t.Parallel()
	const address = "https://app-7:8443"
	cluster := startCluster(t)
	dataSourceName := "orders?config=" + cluster.ClientConfigPath
	process := cluster.StartClient(harness.Extension, "orders?owner_address="+address)
	process.MustExecute(createItems)

	owner, err := picket.GetOwner(t.Context(), dataSourceName)
	require.NoError(t, err)
	require.Equal(t, picket.Owner{Address: address, Host: owner.Host, ProcessID: process.GetProcessID()}, *owner)
	_, err = cluster.StartClient(harness.Extension, "orders?lock_timeout=0").Execute(countItems)
	require.Equal(t, sqlclient.CodeBusy, sqlclient.GetCode(err))
	require.ErrorContains(t, err, address)
	require.Contains(t, string(cluster.MustRunPicket("db", "info", "orders")), "address "+address)
	require.Contains(t, string(cluster.MustRunPicket("db", "info", "orders", "--json")), strconv.Quote(address))

	// An open with lock_timeout=0 does not wait for another open of its process either.
	waitingPool, waitingResult := openPool(t, cluster, "orders?lock_timeout=10m"), make(chan error, 1)
	go func() { waitingResult <- waitingPool.PingContext(t.Context()) }()
	for range 20 {
		err = openPool(t, cluster, "orders?lock_timeout=0").Ping()
		locked, isLocked := errors.AsType[*picket.LockedError](err)
		require.True(t, isLocked, "%v", err)
		require.Equal(t, *owner, locked.Owner)
		require.Equal(t, sqlite3.ErrBusy, getCode(err))
	}
	process.MustClose()
	require.NoError(t, errors.Join(<-waitingResult, waitingPool.Close()))
	owner, err = picket.GetOwner(t.Context(), dataSourceName)
	require.NoError(t, err)
	require.Nil(t, owner)

	for parameters, expected := range map[string]string{"takeover=yes": "expected 0 or 1", "takeover=1&mode=ro": "mode is ro", "owner_address=a%0Ab": "control characters"} {
		require.ErrorContains(t, openPool(t, cluster, "orders?"+parameters).Ping(), expected)
	}
}

// BenchmarkHandover reports the median and the maximum of three times: from a committing owner's last commit
// to its successor's first, from the request to that commit with an idle owner, and of an open with lock_timeout=0.
func BenchmarkHandover(b *testing.B) {
	cluster := harness.StartCluster(b)
	for _, megabyteCount := range []int{1, 1000} {
		name := fmt.Sprint(megabyteCount, "MB")
		loader := openConnection(b, cluster, name+"?_journal_mode=WAL")
		loader.executeStatements(createItems, insertItems("item", 1000*megabyteCount, 1000))
		loader.close()
		update := fmt.Sprintf("UPDATE item SET value = hex(randomblob(8)) || substr(value, 17) WHERE id = (SELECT 1 + abs(random()) %% %d)", 1000*megabyteCount)
		for _, clientInterface := range interfaces {
			b.Run(fmt.Sprint(name, "/", clientInterface), func(b *testing.B) {
				durations := map[string][]time.Duration{}
				for b.Loop() {
					measureHandovers(b, cluster, clientInterface, name, update, durations)
				}
				for metric, samples := range durations {
					slices.Sort(samples)
					b.ReportMetric(samples[len(samples)/2].Seconds()*1000, metric+"-median-ms")
					b.ReportMetric(slices.Max(samples).Seconds()*1000, metric+"-max-ms")
				}
			})
		}
	}
}

func measureHandovers(b *testing.B, cluster *harness.Cluster, clientInterface harness.Interface, name, update string, durations map[string][]time.Duration) {
	var processes []*harness.Client
	for _, parameter := range []string{"takeover=1", "takeover=1", "takeover=1", "lock_timeout=0"} {
		process := cluster.StartClient(clientInterface, name+"?"+parameter)
		defer process.Kill()
		process.MustClose() // This waits for the start of the process.
		processes = append(processes, process)
	}
	processes[0].MustExecute(update)
	time.Sleep(rand.N(2 * time.Second)) // The request comes at any phase of the owner's renewals.
	start := time.Now()
	processes[1].MustExecute(update)
	durations["idle"] = append(durations["idle"], time.Since(start))
	for index := range 2 { // The first open connects to the nodes.
		start = time.Now()
		_, err := processes[3].Execute(update)
		if require.Equal(b, sqlclient.CodeBusy, sqlclient.GetCode(err)); index > 0 {
			durations["refusal"] = append(durations["refusal"], time.Since(start))
		}
	}
	waitForCommits := startCommits(b, processes[1].Execute, update)
	time.Sleep(time.Second + rand.N(5*time.Second)) // The log grows until the next checkpoint.
	processes[2].MustExecute(update)
	end := time.Now()
	_, lastCommitTime := waitForCommits()
	durations["gap"] = append(durations["gap"], end.Sub(lastCommitTime))
	processes[2].MustClose()
}
