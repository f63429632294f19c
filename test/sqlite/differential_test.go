package sqlite_test

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

var (
	firstSeed            = flag.Uint64("differential.seed", 1, "the first seed of TestDifferential")
	differentialDuration = flag.Duration("differential.duration", 0, "run further seeds of TestDifferential for this long")
	groupCommitInterval  = flag.Uint64("differential.group", seedsPerCluster, "use group_commit=1 for the seeds that are a multiple of this")
)

const (
	// subjectVariable makes the test binary serve the database that it names.
	subjectVariable = "PICKET_DIFFERENTIAL_DATABASE"

	seedsPerCluster    = 7
	statementsPerRound = 800
	historySize        = 60
)

// connectionSet executes statements of the form "INDEX STATEMENT" on several connections to one database.
type connectionSet struct {
	pool        *sql.DB
	connections [connectionCount]*sql.Conn
}

func openConnectionSet(driverName, database string) (*connectionSet, error) {
	name, parameters, _ := strings.Cut(database, "?")
	pool, err := sql.Open(driverName, name+"?_busy_timeout=0&"+parameters)
	if err == nil {
		pool.SetMaxIdleConns(0)
	}
	return &connectionSet{pool: pool}, err
}

// executeRequest returns the rows, a hash of them if they are long, or the error.
func (s *connectionSet) executeRequest(request string) string {
	connection, statement := &s.connections[request[0]-'0'], request[2:]
	var output string
	var err error
	if *connection == nil {
		*connection, err = s.pool.Conn(context.Background())
	}
	switch {
	case err != nil:
	case statement == closeCommand:
		err, *connection = (*connection).Close(), nil
	default:
		output, err = sqlclient.QueryRows(context.Background(), *connection, statement)
	}
	if err != nil {
		return "error: " + err.Error()
	}
	if len(output) > 200 {
		return fmt.Sprintf("%d bytes with hash %x", len(output), sha256.Sum256([]byte(output)))
	}
	return output
}

func serveSubject(name string) {
	connections, err := openConnectionSet("picket", name)
	requests, responses := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for err == nil {
		var statements []string
		if requests.Decode(&statements) != nil {
			return
		}
		output := connections.executeRequest(statements[0])
		if strings.Contains(output, "I/O error") {
			output += fmt.Sprint(": ", picket.GetLastError())
		}
		err = responses.Encode(sqlclient.Response{Output: output})
	}
	panic(err)
}

// comparison runs the same statements on a local file in this process and on Picket in child processes.
type comparison struct {
	t         *testing.T
	cluster   *harness.Cluster
	database  string
	generator generator
	reference *connectionSet
	history   []string
	// subjects has the process of each connection. Without hosts, all are the same.
	subjects [connectionCount]*sqlclient.Client
	// hosts is empty, or has the host of the subjects and its competitor.
	hosts []*harness.Host

	referencePath string
}

// startSubjects changes the host, so that the new processes compete with the agent of the previous ones.
func (c *comparison) startSubjects() {
	slices.Reverse(c.hosts)
	for index := range c.subjects {
		if index == 0 || len(c.hosts) > 0 {
			c.subjects[index] = c.startSubject()
		} else {
			c.subjects[index] = c.subjects[0]
		}
	}
}

func (c *comparison) startSubject() *sqlclient.Client {
	executable, err := os.Executable()
	require.NoError(c.t, err)
	command := c.cluster.NewCommand(executable)
	command.Env, command.Stderr = append(command.Env, subjectVariable+"="+c.database), os.Stderr
	if len(c.hosts) > 0 {
		command.Env = slices.Concat(command.Env, c.hosts[0].Environment, []string{subjectVariable + "=" + c.database + "&share=host"})
	}
	subject, err := sqlclient.Start(command)
	require.NoError(c.t, err)
	c.t.Cleanup(subject.Kill)
	return subject
}

func (c *comparison) executeSubject(request string) string {
	output, err := c.subjects[request[0]-'0'].Execute(request)
	require.NoError(c.t, err)
	return output
}

func (c *comparison) compareStatement(connectionIndex int, statement string) string {
	if strings.HasPrefix(statement, "PRAGMA journal_mode=") {
		// On Picket only a read tells a connection that another one has switched to WAL mode.
		// In exclusive mode that read fails if the database has other connections.
		isBlocked := strings.HasPrefix(c.compareStatement(connectionIndex, "PRAGMA page_count"), "error")
		if isBlocked && c.compareStatement(connectionIndex, "PRAGMA locking_mode") == "exclusive" {
			return ""
		}
	}
	request := fmt.Sprint(connectionIndex, " ", statement)
	actual, expected := c.executeSubject(request), c.reference.executeRequest(request)
	c.history = append(c.history, fmt.Sprintf("%s -> %q", strings.Join(strings.Fields(request), " "), expected))
	if actual != expected {
		c.t.Fatalf("statement %d returned %q, expected the last result of:\n%s",
			len(c.history), actual, strings.Join(c.history[max(0, len(c.history)-historySize):], "\n"))
	}
	if statement == closeCommand {
		c.truncateOrphanedWAL()
	}
	return actual
}

// truncateOrphanedWAL empties the reference's WAL if no connection has it open, as Picket does. SQLite leaves
// that file if an exclusive connection holds a shared lock without having opened the WAL.
func (c *comparison) truncateOrphanedWAL() {
	wal, err := os.Stat(c.referencePath + "-wal")
	if err != nil || wal.Size() == 0 {
		return
	}
	descriptorPaths, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(c.t, err)
	for _, path := range descriptorPaths {
		if opened, err := os.Stat(path); err == nil && os.SameFile(opened, wal) {
			return
		}
	}
	output, err := c.checkpointReference()
	require.NoError(c.t, err)
	require.Equal(c.t, "0|0|0", output)
}

func (c *comparison) checkpointReference() (string, error) {
	connection, err := c.reference.pool.Conn(c.t.Context())
	if err != nil {
		return "", err
	}
	output, err := sqlclient.QueryRows(c.t.Context(), connection, "PRAGMA wal_checkpoint(TRUNCATE)")
	return output, errors.Join(err, connection.Close())
}

func (c *comparison) compareRandomStatements() {
	connectionIndex := 0
	for range statementsPerRound {
		if c.generator.IntN(3) == 0 {
			connectionIndex = c.generator.IntN(connectionCount)
		}
		c.compareStatement(connectionIndex, c.generator.generateStatement())
		if c.generator.IntN(100) == 0 {
			c.changeModes(connectionIndex)
		}
	}
}

// changeModes first closes the other connections, so that every change succeeds.
func (c *comparison) changeModes(connectionIndex int) {
	c.closeConnections()
	statements := []string{"PRAGMA journal_mode=" + c.generator.chooseOption("WAL", "DELETE")}
	if c.generator.IntN(3) == 0 {
		// The order decides whether the WAL index is shared or private.
		statements = slices.Insert(statements, c.generator.IntN(2), "PRAGMA locking_mode=EXCLUSIVE")
	}
	if c.generator.IntN(4) > 0 || len(statements) > 1 {
		statements = append(statements, insertItems("plain", 1, 1))
	}
	for _, statement := range statements {
		c.compareStatement(connectionIndex, statement)
	}
}

func (c *comparison) closeConnections() {
	for index := range connectionCount {
		c.compareStatement(index, closeCommand)
	}
}

// killSubject kills the child at a random point of a commit, which must then be wholly present or wholly absent.
func (c *comparison) killSubject() {
	const readVersions = "SELECT * FROM pragma_user_version, pragma_schema_version"
	c.closeConnections()
	for range 4 {
		c.compareStatement(0, c.generator.generatePragma())
	}
	if c.generator.IntN(3) == 0 {
		c.compareStatement(0, "PRAGMA locking_mode=EXCLUSIVE")
	} else {
		c.compareStatement(c.generator.IntN(connectionCount), "SELECT count(*) FROM plain")
	}
	commit := c.generator.chooseOption("0 COMMIT", "0 COMMIT", "0 VACUUM")
	previousVersions := c.compareStatement(0, readVersions)
	if commit == "0 COMMIT" {
		c.compareStatement(0, "BEGIN")
		c.compareStatement(0, fmt.Sprint("PRAGMA user_version=", len(c.history)))
		c.compareStatement(0, insertItems("indexed", c.generator.generateSize(10), c.generator.generateSize(12)))
		c.compareStatement(0, "DELETE FROM plain WHERE id % 2")
	}
	killsAgent := len(c.hosts) > 0 && c.generator.IntN(2) == 0
	killProcesses := sync.OnceFunc(func() {
		if killsAgent {
			c.hosts[0].SignalAgent(syscall.SIGKILL)
		}
		for _, subject := range c.subjects {
			subject.Kill()
		}
	})
	timer := time.AfterFunc(time.Duration(c.generator.generateSize(14))*time.Microsecond, killProcesses)
	result, err := c.subjects[0].Execute(commit)
	timer.Stop()
	killProcesses()
	c.startSubjects()

	isAcknowledged := err == nil && result == ""
	if isAcknowledged || c.executeSubject("0 "+readVersions) != previousVersions {
		c.reference.executeRequest(commit)
	}
	c.closeConnections()
	c.compareStatement(0, readVersions)
}

func (c *comparison) compareContents() {
	c.closeConnections()
	c.compareStatement(0, dumpStatement)
	if result := c.compareStatement(0, "PRAGMA integrity_check"); result != "ok" {
		c.t.Fatalf("integrity_check returned %q", result)
	}
}

func runComparison(t *testing.T, cluster *harness.Cluster, seed uint64, hosts ...*harness.Host) {
	referencePath := filepath.Join(t.TempDir(), "reference.db")
	reference, err := openConnectionSet("sqlite3", referencePath)
	require.NoError(t, err)
	c := &comparison{
		t: t, cluster: cluster, database: fmt.Sprintf("seed-%d?", seed), generator: generator{rand.New(rand.NewPCG(seed, 0))},
		reference: reference, referencePath: referencePath, hosts: hosts,
	}
	if seed%*groupCommitInterval == 0 {
		c.database += "group_commit=1"
	}
	c.startSubjects()
	for _, statement := range generatedSchema {
		c.compareStatement(0, statement)
	}
	for range 2 {
		c.compareRandomStatements()
		c.killSubject()
		c.compareContents()
	}
	c.closeConnections()
	require.NoError(t, reference.pool.Close())
}

// TestDifferential runs random statements, PRAGMAs, rollbacks, reopens and
// kills on several connections, and expects the results of a local file.
func TestDifferential(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, cluster *harness.Cluster, seed uint64) { runComparison(t, cluster, seed) })
}

// TestWorkersMatchLocalFile gives each connection its own process with share=host. The database moves between two hosts at each kill.
func TestWorkersMatchLocalFile(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, cluster *harness.Cluster, seed uint64) {
		runComparison(t, cluster, seed, cluster.NewHost(), cluster.NewHost())
	})
}

func runSeeds(t *testing.T, runSeed func(*testing.T, *harness.Cluster, uint64)) {
	deadline := time.Now().Add(*differentialDuration)
	for seed := *firstSeed; !t.Failed() && (seed == *firstSeed || time.Now().Before(deadline)); {
		// A new cluster for each batch bounds the disk usage of a long run.
		t.Run(fmt.Sprint("from-", seed), func(t *testing.T) {
			cluster := startCluster(t)
			var group sync.WaitGroup
			for range seedsPerCluster {
				currentSeed := seed
				group.Go(func() { t.Run(fmt.Sprint(currentSeed), func(t *testing.T) { runSeed(t, cluster, currentSeed) }) })
				seed++
			}
			group.Wait()
		})
	}
}
