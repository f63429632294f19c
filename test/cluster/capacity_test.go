package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestGigabyteDatabaseIsReopenedWithoutLocalState(t *testing.T) {
	t.Parallel()
	// Each row fills one page, so the database has more than 1 GiB.
	const rowCount = 1 << 18
	cluster := harness.StartClusterWithProgram(t, harness.BuildProgramWithoutRace(t, "./cmd/picket"))
	options := harness.ClientOptions{Interface: harness.Driver, Database: "large", ProgramPath: harness.BuildProgramWithoutRace(t, harness.ClientPackage)}
	writer := cluster.StartClientWithOptions(options)
	writer.MustExecute("CREATE TABLE item(id INTEGER PRIMARY KEY, filler TEXT)")
	filler := formatFiller("0", pageFillerCount)
	insertRows := func(firstID, count int) {
		writer.MustExecute(fmt.Sprintf("INSERT INTO item SELECT id, %s FROM %s", filler, formatSeries(firstID, count)))
	}
	// Transactions of 2 MiB, then one of 256 MiB that is still in the commit log at the takeover.
	const batchRowCount, lastRowCount = 512, rowCount / 4
	for firstID := 0; firstID < rowCount-lastRowCount; firstID += batchRowCount {
		insertRows(firstID, batchRowCount)
	}
	insertRows(rowCount-lastRowCount, lastRowCount)
	writer.Kill()

	reader := cluster.StartClientWithOptions(options)
	reader.ExpectOutput("SELECT page_count * page_size > 1 << 30 FROM pragma_page_count, pragma_page_size", "1")
	reader.ExpectOutput(fmt.Sprintf("SELECT count(*), sum(filler = %s) FROM item", filler), fmt.Sprintf("%d|%[1]d", rowCount))
	reader.ExpectOutput("PRAGMA integrity_check", "ok")
}

// smallSegmentPatch lets a short test recycle every log and fill every buffer of a node many times.
var smallSegmentPatch = harness.Patch{Path: "internal/node/node.go", Function: "Start", Statement: "options.SegmentSize = 512 << 10"}

func TestLongRunGrowsNeitherDiskNorMemory(t *testing.T) {
	t.Parallel()
	checkLongRun(t, "--rate 250")
}

// It is not parallel: the commit log's size follows the commit rate, which would rise as other tests end.
func TestLongRunInClosedLoopGrowsNeitherDiskNorMemory(t *testing.T) { checkLongRun(t, "") }

func checkLongRun(t *testing.T, rateFlags string) {
	// With three nodes, each stores everything.
	cluster := harness.StartClusterWithProgram(t, harness.BuildPatchedProgram(t, "./cmd/picket", smallSegmentPatch), "--nodes", "3", "--monitors", "1")
	node := cluster.GetNode(0)
	clientConfig := cluster.LoadClientConfig()
	clientConfig.MemoryBudgetMiB = 16
	client := cluster.StartClientWithOptions(harness.ClientOptions{
		Interface: harness.Driver, Database: "ledger",
		ConfigPath: cluster.SaveClientConfig(clientConfig), ProgramPath: harness.BuildProgramWithoutRace(t, harness.ClientPackage),
	})
	l := createLedger(client, wideTable, chunkedTable)
	benchFlags := "--prefix constant --databases 16 --rows 100 --delete-fraction 1 " + rateFlags
	runBench(t, cluster, benchFlags+" --keep")

	type usage struct{ DiskBytes, HeapBytes, ClientResidentBytes int64 }
	// Each round sends about 60 MB to every node, and leaves the size of the databases unchanged.
	runRounds := func(roundCount int) (peak usage) {
		for range roundCount {
			for commitCount := int64(0); commitCount < 4000; {
				commitCount += runBench(t, cluster, benchFlags+" --reuse").CommitCount
			}
			l.mustCommit(t, client, 5*chunkedTable.period)
			peak.DiskBytes = max(peak.DiskBytes, node.GetDiskUsage())
			peak.HeapBytes = max(peak.HeapBytes, node.FetchLiveHeapSize())
			peak.ClientResidentBytes = max(peak.ClientResidentBytes, harness.GetResidentMemory(t, client.GetProcessID()))
			t.Logf("peak usage %+v", peak)
		}
		return peak
	}
	early, late := runRounds(3), runRounds(7)
	if late.DiskBytes > early.DiskBytes+24<<20 || late.HeapBytes > early.HeapBytes+24<<20 || late.ClientResidentBytes > early.ClientResidentBytes*3/2 {
		t.Errorf("peak usage grew from %+v in the first 3 rounds to %+v in the next 7", early, late)
	}
	harness.WaitUntil(t, time.Minute, func() error {
		if idleBytes := node.GetDiskUsage(); idleBytes > early.DiskBytes {
			return fmt.Errorf("the idle node uses %d bytes of disk, expected at most the early peak of %d", idleBytes, early.DiskBytes)
		}
		return nil
	})
	l.verifyDatabase(t, client)
}
