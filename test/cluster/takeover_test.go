package cluster_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// proxiedWriter reaches the nodes through proxies of its own.
type proxiedWriter struct {
	*harness.Client
	proxies []*harness.Proxy
}

func startProxiedWriter(cluster *harness.Cluster, clientInterface harness.Interface, database string) *proxiedWriter {
	proxies, configPath := cluster.StartProxies()
	options := harness.ClientOptions{Interface: clientInterface, Database: database, ConfigPath: configPath}
	return &proxiedWriter{cluster.StartClientWithOptions(options), proxies}
}

func (w *proxiedWriter) releaseRequests() {
	for _, proxy := range w.proxies {
		proxy.Requests.Release()
	}
}

// killScenario kills a writer at one kind of point. It returns the error of the writer's last call.
type killScenario struct {
	name string
	kill func(*testing.T, *ledger, *proxiedWriter, *rand.Rand) error
}

func killAtRandomTime(_ *testing.T, l *ledger, writer *proxiedWriter, random *rand.Rand) (err error) {
	time.AfterFunc(time.Duration(random.Int64N(int64(time.Second))), writer.Kill)
	for err == nil {
		err = l.commitTransaction(writer.Client)
	}
	return err
}

// prepareTransaction commits until the next transaction rewrites table, and executes that one up to its COMMIT.
func prepareTransaction(t *testing.T, l *ledger, writer *proxiedWriter, table pageTable) {
	l.mustCommit(t, writer.Client, table.period-1-len(l.tokens)%table.period)
	writer.MustExecute(l.startTransaction()...)
}

// killInsideCommit measures one COMMIT of table, and kills the writer at a random point of the next.
func killInsideCommit(table pageTable) killScenario {
	return killScenario{"inside a " + table.name + " commit", func(t *testing.T, l *ledger, writer *proxiedWriter, random *rand.Rand) error {
		prepareTransaction(t, l, writer, table)
		startTime := time.Now()
		if err := l.finishTransaction(writer.Client); err != nil {
			return err
		}
		commitDuration := time.Since(startTime)
		prepareTransaction(t, l, writer, table)
		result := startCall(func() error { return l.finishTransaction(writer.Client) })
		time.Sleep(time.Duration(random.Int64N(int64(commitDuration))))
		writer.Kill()
		return <-result
	}}
}

// killWithMinorityReached lets a commit of 300 pages reach at most two nodes.
func killWithMinorityReached(t *testing.T, l *ledger, writer *proxiedWriter, random *rand.Rand) error {
	// The first such commit opens the bulk connections. A proxy would otherwise hold a handshake instead of the commit.
	prepareTransaction(t, l, writer, wideTable)
	if err := l.finishTransaction(writer.Client); err != nil {
		return err
	}
	prepareTransaction(t, l, writer, wideTable)
	heldIndexes := random.Perm(len(writer.proxies))[1+random.IntN(2):]
	for _, index := range heldIndexes {
		writer.proxies[index].Requests.Hold()
	}
	result := startCall(func() error { return l.finishTransaction(writer.Client) })
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		for _, proxy := range writer.proxies {
			if proxy.Requests.GetHeldByteCount() > wideTable.rowCount*pageFillerCount {
				return nil
			}
		}
		return errors.New("no proxy holds the commit")
	})
	writer.Kill()
	err := <-result
	if err == nil {
		t.Fatalf("a commit succeeded although nodes %v did not receive it", heldIndexes)
	}
	return err
}

func TestTakeoverAfterWriterIsKilled(t *testing.T) {
	runForEachInterface(t, func(t *testing.T, clientInterface harness.Interface) {
		// The 300 pages of wideTable span 19 stripes.
		cluster := startShortLeaseCluster(t, "--stripe-size", "64KiB")
		seed := rand.Uint64()
		t.Logf("seed %d", seed)
		random := rand.New(rand.NewPCG(seed, 0))
		scenarios := []killScenario{
			{"at a random time", killAtRandomTime},
			killInsideCommit(wideTable),
			killInsideCommit(chunkedTable),
			{"with a commit on a minority", killWithMinorityReached},
		}
		writer := startProxiedWriter(cluster, clientInterface, "ledger")
		l := createLedger(writer.Client, wideTable, chunkedTable)
		for round := range 3 * len(scenarios) {
			scenario := scenarios[round%len(scenarios)]
			if err := scenario.kill(t, l, writer, random); sqlclient.GetCode(err) != 0 {
				t.Fatalf("round %d: commit failed before the kill: %v", round, err)
			}
			writer.Kill()
			successor := startProxiedWriter(cluster, clientInterface, "ledger")
			isPendingPresent := l.verifyDatabase(t, successor.Client)
			t.Logf("killed %s: %d commits, the one in flight is present: %t", scenario.name, len(l.tokens), isPendingPresent)
			writer.releaseRequests()
			writer = successor
		}
		writer.MustClose()
		l.verifyDatabase(t, writer.Client)
	})
}
