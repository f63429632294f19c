package fault

import (
	"bytes"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

type processFault string

const (
	faultKill      processFault = "SIGKILL"
	faultInterrupt processFault = "SIGINT"
	faultPause     processFault = "SIGSTOP"
)

const (
	transferSchema = `CREATE TABLE IF NOT EXISTS item(id INTEGER PRIMARY KEY, commit_id INTEGER, payload BLOB)`
	commitSchema   = `CREATE TABLE IF NOT EXISTS applied_commit(id INTEGER, zeros BLOB)`
	sourceRowSize  = 10000
	// oldDestination is the content of the file that an export replaces.
	oldDestination = "old destination"
)

// failurePatterns classifies the standard error of a command with exit status 1. The first match applies. No match is a violation.
var failurePatterns = []struct {
	pattern *regexp.Regexp
	outcome outcome
}{
	{regexp.MustCompile(`the destination exists: database`), outcomeExists},
	{regexp.MustCompile(`database does not exist`), outcomeNotFound},
	{regexp.MustCompile(`: open "[^"]*": .*` + transientErrors), outcomeRefused},
	{regexp.MustCompile(`(is committed, but not verified|is deleted, but its space is not freed): .*` + transientErrors), outcomeUnconfirmed},
	{regexp.MustCompile(transientErrors), outcomeFailed},
}

const transientErrors = `(locked by another owner|cluster is unavailable|must be reopened|outcome of the commit is unknown|pinned version is no longer available|interrupt|context canceled)`

// createSource writes a SQLite file of random rows. A quarter of the files are below the 1 MiB from which an import is a load.
func createSource(path string) (content, error) {
	size := 1<<20 + rand.IntN((*maxImportMiB-1)<<20)
	if rand.IntN(4) == 0 {
		size = rand.IntN(1 << 20)
	}
	database, err := sql.Open("sqlite3", path+"?_synchronous=OFF")
	if err != nil {
		return content{}, err
	}
	_, err = database.Exec(fmt.Sprintf(`PRAGMA page_size=%d; %s; %s;
		WITH RECURSIVE series(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM series WHERE id < %d)
		INSERT INTO item SELECT id, 0, randomblob(%d) FROM series; PRAGMA journal_mode=%s`,
		512<<rand.IntN(8), transferSchema, commitSchema, size/sourceRowSize, sourceRowSize, chooseElements([]string{"DELETE", "WAL"}, 1)[0]))
	if err := errors.Join(err, database.Close()); err != nil {
		return content{}, err
	}
	return inspectFile(path)
}

// inspectFile returns the content of a SQLite file, or an error if it is damaged or has a partial commit.
func inspectFile(path string) (result content, err error) {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return content{Exists: true}, err
	}
	database, err := sql.Open("sqlite3", "file:"+path+"?immutable=1")
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	var integrity string
	var payloads []byte
	var wrongRowCount int
	err = database.QueryRow(`SELECT (SELECT group_concat(integrity_check) FROM pragma_integrity_check),
		(SELECT CAST(group_concat(id || payload) AS BLOB) FROM item),
		(SELECT coalesce(group_concat(id || ',', ''), '') FROM applied_commit),
		(SELECT count(*) FROM applied_commit WHERE zeros != zeroblob(length(zeros))) + (SELECT count(*) FROM item
			WHERE id % 7 = 0 AND commit_id != coalesce((SELECT id FROM applied_commit ORDER BY rowid DESC), 0))`,
	).Scan(&integrity, &payloads, &result.CommitIDs, &wrongRowCount)
	if err != nil || integrity != "ok" || wrongRowCount > 0 {
		return result, errors.Join(err, fmt.Errorf("%s has integrity_check %.200q and %d wrong rows, expected ok and 0", path, integrity, wrongRowCount))
	}
	if result.Exists = true; len(payloads) > 0 {
		result.RowHash = xxh3.Hash(payloads)
	}
	if result.CommitIDs == "" {
		result.FileHash, result.FileSize = xxh3.Hash(data), int64(len(data))
	}
	return result, nil
}

// runOperation completes o. An error is a violation that o shows by itself.
func (w *transferWorkload) runOperation(o *operation, configPath string) error {
	directory, err := os.MkdirTemp(w.cluster.Directory, "operation-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }() // The cluster's directory is removed too.
	path := filepath.Join(directory, "file.db")
	switch o.Kind {
	case kindImport, kindOverwrite:
		if o.Content, err = createSource(path); err == nil {
			_, err = w.runPicket(o, configPath, "import", path, o.Name, fmt.Sprintf("--overwrite=%t", o.Kind == kindOverwrite))
		}
	case kindExport:
		err = w.runExport(o, configPath, path)
	case kindDelete:
		_, err = w.runPicket(o, configPath, "delete", o.Name)
	case kindList:
		var summaries []catalog.Summary
		if summaries, err = w.runList(o, configPath); len(summaries) > 0 {
			o.Content = content{Exists: true, FileSize: int64(summaries[0].Size)}
		}
	case kindCommit:
		// This changes imported pages, and appends zeros, in which the blocks of an abandoned import would show.
		err = w.runStatements(o, configPath, o.Name, "BEGIN IMMEDIATE", transferSchema, commitSchema, fmt.Sprintf("UPDATE item SET commit_id = %d WHERE id %% 7 = 0", o.ID),
			fmt.Sprintf("INSERT INTO applied_commit VALUES (%d, zeroblob(%d))", o.ID, rand.IntN(1<<20)), "COMMIT")
	case kindOpen:
		err = w.runStatements(o, configPath, o.Name+"?mode=rw", "SELECT count(*) FROM sqlite_schema")
	}
	return err
}

func (w *transferWorkload) runList(o *operation, configPath string) (summaries []catalog.Summary, err error) {
	output, err := w.runPicket(o, configPath, "list", "--json", o.Name)
	if err == nil && o.Outcome == outcomeAcknowledged {
		err = json.Unmarshal(output, &summaries)
	}
	return summaries, err
}

func (w *transferWorkload) runExport(o *operation, configPath, path string) error {
	overwrites := rand.IntN(2) == 0
	if overwrites {
		if err := os.WriteFile(path, []byte(oldDestination), 0o600); err != nil {
			return err
		}
	}
	if _, err := w.runPicket(o, configPath, "export", o.Name, path, fmt.Sprintf("--overwrite=%t", overwrites)); err != nil {
		return err
	}
	hiddenPaths, _ := filepath.Glob(filepath.Join(filepath.Dir(path), ".*")) // The pattern is well-formed.
	if len(hiddenPaths) > 0 && o.Outcome != outcomeKilled {
		return fmt.Errorf("the export left %q, expected no temporary file", hiddenPaths)
	}
	data, err := os.ReadFile(path)
	isUnchanged := overwrites && string(data) == oldDestination || !overwrites && errors.Is(err, fs.ErrNotExist)
	switch {
	case o.Outcome == outcomeKilled && !isUnchanged:
		o.Outcome = outcomeUnconfirmed
	case isUnchanged == (o.Outcome == outcomeAcknowledged):
		return fmt.Errorf("the destination is unchanged: %t, expected %t", isUnchanged, !isUnchanged)
	case isUnchanged:
		return nil
	}
	o.Content, err = inspectFile(path)
	return err
}

func (w *transferWorkload) runPicket(o *operation, configPath string, arguments ...string) ([]byte, error) {
	command := w.cluster.NewCommand(w.picketPath, slices.Concat([]string{"db", "--config", configPath}, arguments)...)
	command.Env = append(command.Env, "TMPDIR="+w.cluster.Directory, "GORACE=atexit_sleep_ms=0")
	var output, standardError bytes.Buffer
	command.Stdout, command.Stderr = &output, &standardError
	o.Start = time.Now()
	if err := command.Start(); err != nil {
		return nil, err
	}
	err := w.superviseProcess(o, command.Process, func() { _ = command.Wait() }) // ProcessState has the result.
	o.Message = standardError.String()
	switch exitCode := command.ProcessState.ExitCode(); {
	case exitCode == 0:
		o.Outcome = outcomeAcknowledged
	case exitCode == -1 && (o.Signal == faultKill || o.Signal == faultInterrupt):
		o.Outcome = outcomeKilled
	case exitCode == 1:
		for _, failure := range slices.Backward(failurePatterns) {
			if failure.pattern.MatchString(o.Message) {
				o.Outcome = failure.outcome
			}
		}
	}
	if o.Outcome == "" {
		err = errors.Join(err, fmt.Errorf("the command ended with %v, expected success or a documented failure", command.ProcessState))
	}
	return output.Bytes(), err
}

func (w *transferWorkload) runStatements(o *operation, configPath, database string, statements ...string) error {
	command := w.cluster.NewCommand(w.pythonPath, "-c", sqlclient.ExtensionScript, w.extensionPath, database)
	command.Env = append(command.Env, "PICKET_CONFIG="+configPath)
	o.Start = time.Now()
	client, err := sqlclient.Start(command)
	if err != nil {
		return err
	}
	defer client.Kill()
	var commitErr error
	err = w.superviseProcess(o, command.Process, func() {
		_, commitErr = client.Execute(statements...)
		// An owner's first checkpoint frees the chunks of an earlier one, so the audit's process must not be killed before that.
		// TestNextOpenFreesChunksOfKilledOwner in the simulation covers an owner that stays open.
		if o.Kind == kindOpen || rand.IntN(4) > 0 {
			_ = client.Close() // A close that fails loses no commit.
		}
	})
	switch code := sqlclient.GetCode(commitErr); {
	case commitErr == nil:
		o.Outcome = outcomeAcknowledged
		return err
	case o.Kind == kindOpen && code == int(sqlite3.ErrCantOpen):
		o.Outcome = outcomeNotFound
	case code == sqlclient.CodeBusy:
		o.Outcome = outcomeRefused
	case code == sqlclient.CodeIOError:
		o.Outcome = outcomeFailed
	case code == 0 && (o.Signal == faultKill || o.Signal == faultInterrupt):
		o.Outcome = outcomeKilled
	default:
		err = errors.Join(err, errors.New("the commit failed with neither SQLITE_BUSY nor SQLITE_IOERR"))
	}
	o.Message = commitErr.Error()
	return err
}

// superviseProcess sends o.Signal at a random moment of wait, or clears it if wait returns first. It enforces P4's time limit.
func (w *transferWorkload) superviseProcess(o *operation, process *os.Process, wait func()) error {
	done := make(chan struct{})
	go func() {
		wait()
		o.End = time.Now()
		close(done)
	}()
	isDoneWithin := func(timeout time.Duration) bool {
		select {
		case <-done:
			return true
		case <-time.After(timeout):
			return false
		}
	}
	// A signal fails only if the process has exited.
	switch {
	case o.Signal == "" || isDoneWithin(rand.N(w.sampleDuration(o.Kind))):
		o.Signal = ""
	case o.Signal == faultKill:
		_ = process.Kill()
	case o.Signal == faultInterrupt:
		_ = process.Signal(syscall.SIGINT)
	case o.Signal == faultPause:
		_ = process.Signal(syscall.SIGSTOP)
		time.Sleep(*lease + rand.N(*lease*3/2))
		_ = process.Signal(syscall.SIGCONT)
	}
	if timeout := *lease + history.OperationTimeout; !isDoneWithin(timeout) {
		_ = process.Signal(syscall.SIGQUIT) // The goroutine dump becomes part of the record.
		<-done
		return fmt.Errorf("the process ran for more than %v", timeout)
	}
	return nil
}
