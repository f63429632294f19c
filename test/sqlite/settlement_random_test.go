package sqlite_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

var (
	settlementDuration  = flag.Duration("settlement.duration", 3*time.Second, "the length of the random sequences of TestStatementsAroundUnknownOutcomes")
	settlementSeedCount = flag.Int("settlement.seeds", 6, "their number for each interface")
)

const (
	// counterCount is the number of rows of the table, each of which has its own page.
	counterCount             = 3
	sequenceConnectionCount  = 3
	selectCounters           = "SELECT '[' || group_concat(value, ' ') || ']' FROM counter"
	setExclusiveLockingMode  = "PRAGMA locking_mode=EXCLUSIVE"
	acceptingNodeCount       = 2
	firstNodeOutsideMajority = 3
)

// commitFault is the effect of the proxies on a commit.
type commitFault int

const (
	noFault commitFault = iota
	// With absentCommit every node reports a full disk. With storedCommit, acceptingNodeCount nodes store the record.
	absentCommit
	storedCommit
)

// sentRecord is a commit's record, with the fault that applied when it first reached a proxy. Late copies get the same fault.
type sentRecord struct {
	fault          commitFault
	isAcknowledged atomic.Bool
}

type recordKey struct {
	name       string
	epoch, lsn uint64
}

// commitFaults applies a commitFault to the commits of each database.
type commitFaults struct {
	// faults maps a name to a commitFault, records a recordKey to a *sentRecord, and faultedRecords a name to its latest one with a fault.
	faults, records, faultedRecords sync.Map
}

// refuseCommits lets only the first three nodes grant epochs, so every settlement finds an acknowledged storedCommit.
func (f *commitFaults) refuseCommits(proxies []*harness.MessageProxy) {
	for index, proxy := range proxies {
		proxy.ObserveReplies(f.observeAcknowledgements)
		proxy.RefuseRequests(func(message wire.Message) error {
			switch request := message.(type) {
			case *wire.Acquire, *wire.Seal:
				if index >= firstNodeOutsideMajority {
					return wire.StatusNotReady
				}
			case *wire.Append:
				return f.refuseRecords(request, index)
			}
			return nil
		})
	}
}

func (f *commitFaults) findRecord(record *wire.GuardedRecord) *sentRecord {
	sent := &sentRecord{}
	if fault, isSet := f.faults.Load(record.Name); isSet && len(record.Record.Payload) > 0 {
		sent.fault = fault.(commitFault)
	}
	known, isKnown := f.records.LoadOrStore(recordKey{record.Name, record.Epoch, record.Record.LSN}, sent)
	if !isKnown && sent.fault != noFault {
		f.faultedRecords.Store(record.Name, sent)
	}
	return known.(*sentRecord)
}

func (f *commitFaults) refuseRecords(request *wire.Append, nodeIndex int) error {
	for index := range request.Records {
		record := &request.Records[index]
		if fault := f.findRecord(record).fault; fault == noFault || fault == storedCommit && nodeIndex < acceptingNodeCount {
			continue
		}
		if len(request.Records) == 1 {
			return wire.StatusDiskFull
		}
		record.Generation = 0 // The node refuses only this record, which the client then sends alone.
	}
	return nil
}

func (f *commitFaults) observeAcknowledgements(message wire.Message) func(*wire.Reply) {
	request, isAppend := message.(*wire.Append)
	if !isAppend {
		return nil
	}
	records := map[uint32]*sentRecord{}
	for index := range request.Records {
		records[uint32(index)] = f.findRecord(&request.Records[index])
	}
	return func(reply *wire.Reply) {
		if reply.Status != wire.StatusOK {
			return
		}
		if result, hasResult := reply.Body.(*wire.AppendResult); hasResult {
			for _, refusal := range result.Refusals {
				delete(records, refusal.Index)
			}
		}
		for _, record := range records {
			record.isAcknowledged.Store(true)
		}
	}
}

type counters [counterCount]int

// statementSequence compares the connections to one database with a model.
type statementSequence struct {
	t           *testing.T
	database    string
	faults      *commitFaults
	connections []executor
	// states has every content that agrees with the results so far, and snapshots that of each open transaction.
	states    []counters
	snapshots [sequenceConnectionCount][]counters
	trace     []string
}

func (s *statementSequence) executeStatements(connection int, statements ...string) (output string, code int) {
	output, err := s.connections[connection](statements...)
	s.trace = append(s.trace, fmt.Sprintf("%d: %q: %s %.100v", connection, statements, output, err))
	if code = sqlclient.GetCode(err); err != nil && !slices.Contains([]int{sqlclient.CodeBusy, sqlclient.CodeIOError, sqlclient.CodeFull}, code) {
		s.reportFailure("SQLITE_BUSY, SQLITE_IOERR or SQLITE_FULL")
	}
	return output, code
}

func (s *statementSequence) reportFailure(expected string) {
	const maxLineCount = 40
	s.t.Fatalf("expected %s from the last of these statements:\n%s", expected, strings.Join(s.trace[max(len(s.trace)-maxLineCount, 0):], "\n"))
}

func (s *statementSequence) endTransaction(connection int) {
	s.executeStatements(connection, "SAVEPOINT cleanup", "ROLLBACK")
	s.snapshots[connection] = nil
}

func (s *statementSequence) closeConnection(connection int) {
	s.executeStatements(connection)
	s.snapshots[connection] = nil
}

func (s *statementSequence) readCounters(connection int) (code int) {
	expected := &s.states
	if s.snapshots[connection] != nil {
		expected = &s.snapshots[connection]
	}
	output, code := s.executeStatements(connection, selectCounters)
	if code != 0 {
		s.endTransaction(connection)
		return code
	}
	index := slices.IndexFunc(*expected, func(state counters) bool { return fmt.Sprint(state) == output })
	if index < 0 {
		s.reportFailure(fmt.Sprint("one of ", *expected))
	}
	*expected = []counters{(*expected)[index]}
	return 0
}

func (s *statementSequence) beginTransaction(connection int) {
	s.endTransaction(connection)
	if s.executeStatements(connection, "BEGIN"); s.readCounters(connection) == 0 {
		s.snapshots[connection] = s.states
	}
}

// incrementCounter commits the connection's transaction, after statements.
func (s *statementSequence) incrementCounter(connection, index int, fault commitFault, statements ...string) {
	defer s.endTransaction(connection)
	update := fmt.Sprintf("UPDATE counter SET value = value + 1 WHERE id = %d", index)
	if _, code := s.executeStatements(connection, append([]string{"SAVEPOINT increment", update}, statements...)...); code != 0 {
		return
	}
	s.faults.faults.Store(s.database, fault)
	defer s.faults.faults.Delete(s.database)
	incremented := slices.Clone(s.states)
	for stateIndex := range incremented {
		incremented[stateIndex][index]++
	}
	start := time.Now()
	_, code := s.executeStatements(connection, fmt.Sprintf("COMMIT /* fault %d */", fault))
	sent, isSent := s.faults.faultedRecords.LoadAndDelete(s.database)
	switch {
	case code == 0 && fault != noFault:
		s.reportFailure("an error for a commit without three copies")
	case code == 0:
		s.states = incremented
	case code != sqlclient.CodeIOError || fault == noFault: // The commit is absent.
	case isSent && sent.(*sentRecord).isAcknowledged.Load():
		s.states = incremented
	case isSent && fault == storedCommit, !isSent && time.Since(start) >= timing.OperationTimeout:
		// The record is still in flight, so it may reach a node before or after the settlement does.
		s.t.Logf("either outcome is valid for statement %d", len(s.trace))
		s.states = append(incremented, s.states...)
	}
}

// requireRecovery requires that the connection works, or waits for another's lock.
func (s *statementSequence) requireRecovery(connection int) {
	s.endTransaction(connection)
	if s.readCounters(connection) == sqlclient.CodeIOError {
		s.reportFailure("rows or SQLITE_BUSY")
	}
}

func (s *statementSequence) runRandomStep(random *rand.Rand) {
	chooseText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	switch connection, draw := random.IntN(1+random.IntN(sequenceConnectionCount)), random.IntN(20); {
	case draw < 4:
		s.readCounters(connection)
	case draw < 6:
		s.beginTransaction(connection)
	case draw < 9:
		s.closeConnection(connection)
	case draw < 12:
		s.incrementCounter(connection, random.IntN(counterCount), commitFault(random.IntN(3)),
			chooseText("SELECT 1", "PRAGMA shrink_memory", "INSERT INTO filler VALUES (zeroblob(40000))", "DELETE FROM filler"))
	case draw < 13:
		s.requireRecovery(connection)
	default:
		s.endTransaction(connection)
		s.executeStatements(connection, chooseText("PRAGMA journal_mode=WAL", "PRAGMA journal_mode="+chooseText("WAL", "DELETE", "TRUNCATE", "PERSIST", "MEMORY"),
			"PRAGMA locking_mode="+chooseText("NORMAL", "EXCLUSIVE"), chooseText("PRAGMA wal_checkpoint", "PRAGMA wal_checkpoint(TRUNCATE)", "VACUUM", "PRAGMA cache_size=2")))
	}
}

// listSequences returns sequences that start in WAL mode, with a warm page cache in connection 0.
func listSequences() map[string]func(*statementSequence) {
	sequences := map[string]func(*statementSequence){
		"full-disks": func(s *statementSequence) { s.incrementCounter(0, 0, storedCommit) },
		"exclusive-open-after-busy": func(s *statementSequence) {
			s.executeStatements(2, setExclusiveLockingMode, selectCounters)
			s.incrementCounter(1, 0, storedCommit)
		},
		"exclusive-lock-in-interrupted-transaction": func(s *statementSequence) {
			s.executeStatements(0, setExclusiveLockingMode)
			s.beginTransaction(0)
			s.incrementCounter(1, 0, storedCommit)
			s.closeConnection(1)
			s.incrementCounter(0, 0, noFault)
		},
	}
	for _, fault := range []commitFault{noFault, storedCommit} {
		sequences[fmt.Sprintf("end-of-wal-mode-after-fault-%d", fault)] = func(s *statementSequence) {
			s.incrementCounter(1, 0, fault)
			s.closeConnection(1)
			s.connections[0].expectOutput(s.t, "delete", "PRAGMA journal_mode=DELETE")
		}
	}
	for range *settlementSeedCount {
		seed := rand.Uint64()
		sequences[fmt.Sprint("seed-", seed)] = func(s *statementSequence) {
			random := rand.New(rand.NewPCG(seed, 0))
			for deadline := time.Now().Add(*settlementDuration); time.Now().Before(deadline); {
				s.runRandomStep(random)
			}
		}
	}
	return sequences
}

// With three full disks, a commit gets its unknown outcome after one second.
func TestStatementsAroundUnknownOutcomes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "5")
	proxies, configPath := cluster.StartMessageProxies()
	faults := &commitFaults{}
	faults.refuseCommits(proxies)
	runConcurrently(t, interfaces, func(t *testing.T, clientInterface harness.Interface) {
		sequences, prefix := listSequences(), fmt.Sprint(clientInterface, "-")
		var names, databases []string
		for name := range sequences {
			names, databases = append(names, name), append(databases, slices.Repeat([]string{prefix + name}, sequenceConnectionCount)...)
		}
		executors, _ := startExecutors(t, cluster, clientInterface, configPath, databases)
		runConcurrently(t, names, func(t *testing.T, name string) {
			s := &statementSequence{t: t, database: prefix + name, faults: faults, states: []counters{{1000, 1000, 1000}}}
			s.connections = executors[slices.Index(databases, s.database):][:sequenceConnectionCount]
			s.connections[1].expectOutput(t, "", "PRAGMA auto_vacuum=FULL", "PRAGMA journal_mode=WAL", "CREATE TABLE counter(id INTEGER PRIMARY KEY, value, padding)", "CREATE TABLE filler(value)",
				formatSeries(counterCount)+"INSERT INTO counter SELECT i - 1, 1000, zeroblob(3000) FROM series")
			require.Zero(t, s.readCounters(0))
			sequences[name](s)
			for connection := range s.connections {
				s.requireRecovery(connection)
				s.closeConnection(connection)
			}
			require.Zero(t, s.readCounters(0))
			s.connections[0].expectOutput(t, "ok", "PRAGMA picket_drop_cache", "PRAGMA shrink_memory", "PRAGMA integrity_check")
			t.Logf("%d steps", len(s.trace))
		})
	})
}
