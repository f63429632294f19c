package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func TestNoCommitFailsWhenOneNodeFails(t *testing.T) {
	t.Parallel()
	for _, wipesDisk := range []bool{false, true} {
		t.Run(fmt.Sprintf("wipesDisk=%t", wipesDisk), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, "--stripe-size", "64KiB")
			writers := startWriters(cluster)
			for _, node := range cluster.ListNodes() {
				waitForCommits(t, writers)
				node.Kill()
				if wipesDisk {
					node.Wipe()
				}
				waitForCommits(t, writers)
				cluster.Start()
				waitUntilHealthy(t, cluster)
			}
			stopWriters(t, writers)
			verifyWriters(t, cluster, writers)
		})
	}
}

func TestOperationsFailWithoutMajority(t *testing.T) {
	t.Parallel()
	for _, fault := range []struct {
		name          string
		inject, clear func(*harness.Server)
	}{
		{"killed", (*harness.Server).Kill, func(*harness.Server) {}},
		{"paused", (*harness.Server).Pause, (*harness.Server).Resume},
	} {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t)
			writer, reader := cluster.StartClient(harness.Driver, "written"), cluster.StartClient(harness.Driver, "read")
			opener := cluster.StartClient(harness.Driver, "opened")
			writerLedger, readerLedger := createLedger(writer), createLedger(reader)
			writerLedger.mustCommit(t, writer, 10)
			readerLedger.mustCommit(t, reader, 10)

			majority := cluster.ListNodes()[:3]
			for _, node := range majority {
				fault.inject(node)
			}
			deadline := time.Now().Add(failureTimeout)
			commitResult := startCall(func() error { return writerLedger.commitTransaction(writer) })
			openResult := startCall(func() error { _, err := opener.Execute("SELECT * FROM sqlite_schema"); return err })
			// Reads from the cache succeed while the lease lasts.
			readResult := startCall(func() (err error) {
				for ; err == nil; time.Sleep(10 * time.Millisecond) {
					_, err = reader.Execute("SELECT count(*) FROM entry")
				}
				return err
			})
			if sqlclient.GetCode(expectUnavailable(t, "commit", commitResult, deadline)) == sqlclient.CodeBusy {
				writerLedger.pendingToken = 0 // SQLITE_BUSY means "not committed".
			}
			_ = expectUnavailable(t, "open", openResult, deadline)
			_ = expectUnavailable(t, "read", readResult, deadline)

			for _, node := range majority {
				fault.clear(node)
			}
			cluster.Start()
			createLedger(opener)
			_ = writer.Close() // Closing reports the failed commit again.
			writerLedger.verifyDatabase(t, writer)
			writerLedger.mustCommit(t, writer, 10)
			// The reader has no commit with an unknown outcome, so it continues without reopening.
			harness.WaitUntil(t, failureTimeout, func() error { _, err := reader.Execute("SELECT count(*) FROM entry"); return err })
			readerLedger.mustCommit(t, reader, 10)
			readerLedger.verifyDatabase(t, reader)
		})
	}
}

func TestWholeClusterRestartsAfterKill(t *testing.T) {
	t.Parallel()
	cluster := startShortLeaseCluster(t, "--stripe-size", "64KiB")
	writers := startWriters(cluster)
	waitForCommits(t, writers)
	for _, server := range slices.Concat(cluster.ListNodes(), cluster.ListMonitors()) {
		server.Kill()
	}
	for _, w := range writers {
		w.client.Kill()
		t.Logf("last commit to %s: %v", w.database, <-w.result)
	}
	cluster.Start()
	verifyWriters(t, cluster, writers)
}

func TestWholeClusterRestartsAfterShutdown(t *testing.T) {
	t.Parallel()
	cluster := startShortLeaseCluster(t)
	client := cluster.StartClient(harness.Driver, "ledger")
	l := createLedger(client, wideTable, chunkedTable)
	for range 2 {
		l.mustCommit(t, client, chunkedTable.period)
		client.MustClose()
		cluster.Stop()
		for _, server := range slices.Concat(cluster.ListNodes(), cluster.ListMonitors()) {
			if processID, err := server.FindProcess(); err == nil {
				t.Fatalf("%s is running with process ID %d after `cluster down`", server.Name, processID)
			}
		}
		cluster.Start()
		l.verifyDatabase(t, client)
	}
}

func TestClientsWorkWithoutMonitors(t *testing.T) {
	t.Parallel()
	cluster := startShortLeaseCluster(t)
	for _, monitor := range cluster.ListMonitors() {
		monitor.Kill()
	}
	writers := startWriters(cluster)
	waitForCommits(t, writers)
	stopWriters(t, writers)
	verifyWriters(t, cluster, writers)
}
