package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// startOpens makes all clients open their database at once.
func startOpens(clients []*harness.Client) []<-chan error {
	results := make([]<-chan error, len(clients))
	for index, client := range clients {
		results[index] = startCall(func() error { _, err := client.Execute("SELECT * FROM sqlite_schema"); return err })
	}
	return results
}

// collectWinners returns the clients whose open succeeded. The others must get SQLITE_BUSY.
func collectWinners(t *testing.T, clients []*harness.Client, results []<-chan error) []*harness.Client {
	t.Helper()
	var winners []*harness.Client
	for index, result := range results {
		if err := <-result; err == nil {
			winners = append(winners, clients[index])
		} else if sqlclient.GetCode(err) != sqlclient.CodeBusy {
			t.Fatalf("open of contender %d returned %v, expected success or SQLITE_BUSY", index, err)
		}
	}
	return winners
}

func startContenders(cluster *harness.Cluster, clientInterface harness.Interface) []*harness.Client {
	contenders := make([]*harness.Client, 12)
	for index := range contenders {
		contenders[index] = cluster.StartClient(clientInterface, "contended")
		contenders[index].MustClose() // Returns once the process is ready.
	}
	return contenders
}

func TestExactlyOneContenderWins(t *testing.T) {
	runForEachInterface(t, func(t *testing.T, clientInterface harness.Interface) {
		contenders := startContenders(startShortLeaseCluster(t), clientInterface)
		var l *ledger
		// The races are for a new database, then alternately for a released and for an abandoned one.
		for round := range 7 {
			winners := collectWinners(t, contenders, startOpens(contenders))
			if len(winners) != 1 {
				t.Fatalf("round %d has %d winners among %d contenders, expected 1", round, len(winners), len(contenders))
			}
			winner := winners[0]
			if l == nil {
				l = createLedger(winner)
			}
			l.verifyDatabase(t, winner)
			l.mustCommit(t, winner, 5)
			if round%2 == 0 {
				winner.MustClose()
			} else {
				winner.Kill()
				contenders = slices.DeleteFunc(contenders, func(client *harness.Client) bool { return client == winner })
			}
		}
	})
}

func TestLiveOwnerIsNeverDisplaced(t *testing.T) {
	t.Parallel()
	cluster := startShortLeaseCluster(t)
	contenders := startContenders(cluster, harness.Driver)
	owner := cluster.StartClient(harness.Driver, "contended")
	l := createLedger(owner)
	for _, isOwnerIdle := range []bool{true, false} {
		for deadline := time.Now().Add(2 * shortLease); time.Now().Before(deadline); {
			results := startOpens(contenders)
			for !isOwnerIdle && len(results[0]) == 0 {
				l.mustCommit(t, owner, 1)
			}
			if winners := collectWinners(t, contenders, results); len(winners) != 0 {
				t.Fatalf("%d contenders opened the database of a live owner (idle: %t)", len(winners), isOwnerIdle)
			}
		}
		l.mustCommit(t, owner, 1)
	}
	owner.MustClose()
	l.verifyDatabase(t, contenders[0])
}
