package cluster_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// shortLease keeps a takeover short.
const shortLease = 2 * time.Second

// failureTimeout is the limit within which an operation fails without a majority.
const failureTimeout = 15 * time.Second

func startShortLeaseCluster(t *testing.T, flags ...string) *harness.Cluster {
	t.Helper()
	return harness.StartCluster(t, append(flags, "--lease", shortLease.String())...)
}

// runForEachInterface runs parallel subtests with the Go driver and with the extension.
func runForEachInterface(t *testing.T, test func(*testing.T, harness.Interface)) {
	t.Parallel()
	for _, clientInterface := range []harness.Interface{harness.Driver, harness.Extension} {
		t.Run(string(clientInterface), func(t *testing.T) {
			t.Parallel()
			test(t, clientInterface)
		})
	}
}

// startCall runs call in the background and delivers its error.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func isUnavailable(err error) bool {
	code := sqlclient.GetCode(err)
	return code == sqlclient.CodeBusy || code == sqlclient.CodeIOError
}

// expectUnavailable fails the test unless result delivers SQLITE_BUSY or SQLITE_IOERR by deadline.
func expectUnavailable(t *testing.T, operation string, result <-chan error, deadline time.Time) error {
	t.Helper()
	select {
	case err := <-result:
		if !isUnavailable(err) {
			t.Fatalf("%s returned %v, expected SQLITE_BUSY or SQLITE_IOERR", operation, err)
		}
		return err
	case <-time.After(time.Until(deadline)):
		t.Fatalf("%s has not failed by its deadline", operation)
		return nil
	}
}

func waitUntilHealthy(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		_, err := cluster.RunPicket("status")
		return err
	})
}

// writer commits to one database in the background until it is stopped or a commit fails.
type writer struct {
	*ledger
	database  string
	client    *harness.Client
	isStopped atomic.Bool
	result    <-chan error
}

// startWriters starts one process for each of several databases. One of them also commits 300 pages at a time.
func startWriters(cluster *harness.Cluster) []*writer {
	var writers []*writer
	for index, tables := range [][]pageTable{nil, nil, nil, {wideTable}} {
		w := &writer{database: fmt.Sprintf("load-%d", index)}
		w.client = cluster.StartClient(harness.Driver, w.database)
		w.ledger = createLedger(w.client, tables...)
		w.result = startCall(func() (err error) {
			for err == nil && !w.isStopped.Load() {
				err = w.commitTransaction(w.client)
			}
			return err
		})
		writers = append(writers, w)
	}
	return writers
}

// waitForCommits fails the test unless every writer makes further commits, without an error.
func waitForCommits(t *testing.T, writers []*writer) {
	t.Helper()
	const commitCount = 20
	for _, w := range writers {
		expected := w.commitCount.Load() + commitCount
		harness.WaitUntil(t, harness.DefaultTimeout, func() error {
			if len(w.result) > 0 {
				t.Fatalf("commit to %s failed: %v", w.database, <-w.result)
			}
			if actual := w.commitCount.Load(); actual < expected {
				return fmt.Errorf("%s has %d commits, expected %d", w.database, actual, expected)
			}
			return nil
		})
	}
}

// verifyWriters kills the processes of writers that have ended, and verifies each database from a new process.
func verifyWriters(t *testing.T, cluster *harness.Cluster, writers []*writer) {
	t.Helper()
	for _, w := range writers {
		w.client.Kill()
	}
	for _, w := range writers {
		w.verifyDatabase(t, cluster.StartClient(harness.Driver, w.database))
	}
}

// stopWriters waits for each writer's current commit, which must succeed.
func stopWriters(t *testing.T, writers []*writer) {
	t.Helper()
	for _, w := range writers {
		w.isStopped.Store(true)
		if err := <-w.result; err != nil {
			t.Fatalf("commit to %s failed: %v", w.database, err)
		}
	}
}
