// Package sqlscript runs SQL statements on databases that applications may be using. It serves `picket sql`.
package sqlscript

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/sqlitevfs/linked"
)

// Script is one transaction. Its process must have called engine.BecomeAdministrative. It is safe for concurrent use.
type Script struct {
	SQL string
	// ConfigPath is that of client.json. If it is empty, $PICKET_CONFIG applies.
	ConfigPath string
	// IsReadOnly runs the transaction without the lease.
	IsReadOnly bool
	// EvictsOwner evicts an owner that does not hand the database over.
	EvictsOwner bool
	// UserVersion, unless it is nil, makes Run skip a database with another PRAGMA user_version.
	UserVersion *int32
}

// ResultSet is the output of one statement that has columns. A value is nil, an int64, a float64, a string or a []byte.
type ResultSet struct {
	Columns []string
	Rows    [][]any
}

// ErrSkipped reports a database whose user_version is not Script.UserVersion.
var ErrSkipped = errors.New("the database has another user_version")

// leadingForeignKeys matches a script's first statement if that sets foreign_keys, which SQLite ignores within a transaction.
var leadingForeignKeys = regexp.MustCompile(`(?i)^PRAGMA\s+foreign_keys\s*[=(][\s\w'")]+(;|$)`)

// Validate refuses a script that SQLite would not read whole, or that has no statement.
func (s Script) Validate() error {
	if index := strings.IndexByte(s.SQL, 0); index >= 0 {
		return fmt.Errorf("the SQL has a NUL character at offset %d", index)
	}
	if linked.SkipSeparators(s.SQL) == "" {
		return errors.New("the SQL has no statement")
	}
	return nil
}

// Run commits the script on the existing database called name. It takes the database through a handover, and then reserves it for that owner's address.
func (s Script) Run(ctx context.Context, name string) ([]ResultSet, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("database %q: %w", name, err)
	}
	if s.UserVersion != nil && !s.IsReadOnly {
		// The repetition of a migration disturbs no owner of a database that has it.
		if _, err := (Script{ConfigPath: s.ConfigPath, IsReadOnly: true, UserVersion: s.UserVersion}).Run(ctx, name); err != nil {
			return nil, err
		}
	}
	request := s.buildRequest(name)
	// This takes the lease before SQLite opens the file, so that ctx and the options apply.
	database, err := engine.Acquire(ctx, request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = database.Release() }() // A failed close loses no commit.
	if err := linked.RegisterVFS(); err != nil {
		return nil, err
	}
	sqlite, handle, err := linked.OpenConnection(new(sqlite3.SQLiteDriver), request.FormatURI())
	if err != nil {
		return nil, fmt.Errorf("open database %q: %w", name, err)
	}
	defer func() { _ = sqlite.Close() }() // It rolls back a transaction that has failed.
	c := connection{sqlite, handle}
	results, err := s.runTransaction(ctx, c)
	if err != nil {
		return nil, fmt.Errorf("database %q: %w", name, c.explainError(err))
	}
	return results, nil
}

func (s Script) buildRequest(name string) engine.OpenRequest {
	parameters := url.Values{"vfs": {"picket"}, "share": {"process"}, "mode": {"rw"}}
	if s.IsReadOnly {
		parameters.Set("mode", "ro")
	}
	if s.ConfigPath != "" {
		parameters.Set("config", s.ConfigPath)
	}
	return engine.OpenRequest{Name: name, Parameters: parameters, IsReadOnly: s.IsReadOnly, ChangeOptions: func(options *quorum.OpenOptions) {
		if options.RequestsHandover, options.ReturnsLease = true, true; s.EvictsOwner {
			options.EvictsOwner = quorum.SelectAnyOwner
		}
	}}
}

func (s Script) runTransaction(ctx context.Context, c connection) ([]ResultSet, error) {
	begin := "BEGIN IMMEDIATE"
	if s.IsReadOnly {
		begin = "BEGIN"
	}
	script := linked.SkipSeparators(s.SQL)
	if setting := leadingForeignKeys.FindString(script); setting != "" {
		// The replacement has no effect, and keeps the numbers of the other statements.
		begin, script = setting+"; "+begin, "PRAGMA defer_foreign_keys = OFF;"+script[len(setting):]
	}
	versions, err := c.runStatements(ctx, begin+"; PRAGMA user_version")
	if err != nil {
		return nil, err
	}
	if s.UserVersion != nil && versions[0].Rows[0][0] != int64(*s.UserVersion) {
		return nil, ErrSkipped
	}
	c.RegisterAuthorizer(authorizeAction)
	results, err := c.runStatements(ctx, script)
	if c.RegisterAuthorizer(nil); cmp.Or(err, ctx.Err()) != nil {
		return nil, cmp.Or(err, ctx.Err())
	}
	// An interrupt would hide whether the commit has succeeded.
	_, err = c.runStatements(context.WithoutCancel(ctx), "COMMIT")
	return results, err
}

// authorizeAction keeps the script within one transaction on one database, and refuses a change of foreign_keys, which would have no effect.
func authorizeAction(action int, name, value, _ string) int {
	setsForeignKeys := action == sqlite3.SQLITE_PRAGMA && strings.EqualFold(name, "foreign_keys") && value != ""
	if action == sqlite3.SQLITE_TRANSACTION || action == sqlite3.SQLITE_ATTACH || setsForeignKeys {
		return sqlite3.SQLITE_DENY
	}
	return sqlite3.SQLITE_OK
}
