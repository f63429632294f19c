package bench

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/client/volume"
)

// Database is one connection and the content that its transactions must leave.
// Its statements use context.Background, because the driver starts a goroutine
// for each statement whose context can end.
type Database struct {
	name                       string
	driverName, dataSourceName string
	options                    *Options
	keys                       *KeySampler
	random                     *rand.Rand

	pool       *sql.DB
	connection *sql.Conn
	statements [statementCount]*sql.Stmt

	// peers are the other connections of the pool. Their digests have only their own changes.
	peers []*Database

	isCreated bool
	// attempted differs from acknowledged by the commit that is in flight or has failed.
	attempted, acknowledged Digest
	// accountHashes holds hashRow of each account, for a read-only workload.
	accountHashes []uint64
}

// NewDatabase returns the database with index under options.Prefix. It is not open yet.
func NewDatabase(options *Options, keys *KeySampler, index int) *Database {
	return &Database{
		name: options.GetDatabaseName(index), driverName: "picket", dataSourceName: options.FormatURI(index),
		options: options, keys: keys, random: rand.New(rand.NewPCG(options.Seed, uint64(index))),
	}
}

// GetName returns the database's name in the cluster.
func (d *Database) GetName() string { return d.name }

// ReadStatus returns the result of PRAGMA picket_status.
func (d *Database) ReadStatus() (status volume.Status, err error) {
	var text []byte
	if err := d.connection.QueryRowContext(context.Background(), "PRAGMA picket_status").Scan(&text); err != nil {
		return status, err
	}
	return status, json.Unmarshal(text, &status)
}

// Attach opens a filled database without reading its rows. The expected content then starts at zero.
func (d *Database) Attach() error {
	if err := d.openConnection(); err != nil {
		return err
	}
	return d.prepareStatements()
}

func (d *Database) openConnection() (err error) {
	if d.pool, err = sql.Open(d.driverName, d.dataSourceName); err != nil {
		return err
	}
	if d.connection, err = d.pool.Conn(context.Background()); err != nil {
		return errors.Join(err, d.pool.Close())
	}
	if script := d.options.formatConnectionScript(); script != "" {
		if _, err := d.connection.ExecContext(context.Background(), script); err != nil {
			return err
		}
	}
	return d.setJournalMode()
}

func (d *Database) setJournalMode() error {
	return d.expectResult("PRAGMA journal_mode = "+d.options.JournalMode, d.options.JournalMode)
}

// Close does nothing if the database is not open.
func (d *Database) Close() error {
	if d.connection == nil {
		return nil
	}
	var errs []error
	for _, statement := range d.statements {
		if statement != nil {
			errs = append(errs, statement.Close())
		}
	}
	errs = append(errs, d.connection.Close(), d.pool.Close())
	d.connection, d.statements = nil, [statementCount]*sql.Stmt{}
	return errors.Join(errs...)
}

// RollBack ends the transaction that an error may have left open, so that RunTransaction can follow.
// The expected digests are unreliable from then on.
func (d *Database) RollBack() {
	_, _ = d.connection.ExecContext(context.Background(), "ROLLBACK") // It fails if SQLite has already rolled back.
}

// reopenConnection finishes the checkpoints and drops the caches.
func (d *Database) reopenConnection() error {
	if err := d.Close(); err != nil {
		return err
	}
	return d.openConnection()
}

func (d *Database) expectResult(query, expected string) error {
	var actual string
	if err := d.connection.QueryRowContext(context.Background(), query).Scan(&actual); err != nil {
		return fmt.Errorf("%s: %w", query, err)
	}
	if !strings.EqualFold(actual, expected) {
		return fmt.Errorf("%s returned %q, expected %q", query, actual, expected)
	}
	return nil
}

// SetUp opens the database, fills it unless it is reused, and prepares the statements.
func (d *Database) SetUp() error {
	if d.options.Reuses {
		d.attempted.AccountCount = uint64(d.options.RowCount)
		d.acknowledged = d.attempted
	}
	if err := d.openConnection(); err != nil {
		return err
	}
	if !d.options.Reuses {
		if err := d.preloadRows(); err != nil {
			return err
		}
	}
	content, err := d.computeDigest()
	if err != nil {
		return err
	}
	if content.AccountCount != uint64(d.options.RowCount) {
		return fmt.Errorf("table account has %d rows, expected --rows %d", content.AccountCount, d.options.RowCount)
	}
	if err := d.prepareStatements(); err != nil {
		return err
	}
	d.attempted, d.acknowledged = content, content
	return nil
}

func (d *Database) preloadRows() error {
	// A database that this run did not fill must not be deleted afterwards.
	if err := d.expectResult("SELECT count(*) FROM sqlite_schema", "0"); err != nil {
		return fmt.Errorf("the database must be empty without --reuse: %w", err)
	}
	d.isCreated = true
	for _, script := range d.options.listPreloadScripts() {
		d.attempted.AccountCount = min(d.attempted.AccountCount+preloadRowCount, uint64(d.options.RowCount))
		if _, err := d.connection.ExecContext(context.Background(), script); err != nil {
			return fmt.Errorf("preload %d rows, at row %d: %w", d.options.RowCount, d.acknowledged.AccountCount, err)
		}
		d.acknowledged = d.attempted
	}
	return d.reopenConnection()
}

func (d *Database) computeDigest() (Digest, error) {
	var result Digest
	var accountID, counter int64
	var payload string
	d.accountHashes = nil
	accountErr := d.scanRows("SELECT id, counter, payload FROM account ORDER BY id", func() {
		result.AccountCount++
		result.AccountHashSum += hashRow(accountID, payload)
		result.addIncrements(accountID, uint64(counter-counterBase))
		if d.options.Workload.IsReadOnly() {
			d.accountHashes = append(d.accountHashes, hashRow(accountID, payload))
		}
	}, &accountID, &counter, &payload)
	eventErr := d.scanRows("SELECT account_id, payload FROM event", func() {
		result.EventCount++
		result.EventHashSum += hashRow(accountID, payload)
	}, &accountID, &payload)
	return result, errors.Join(accountErr, eventErr)
}

func (d *Database) scanRows(query string, visitRow func(), destinations ...any) error {
	rows, err := d.connection.QueryContext(context.Background(), query)
	if err != nil {
		return fmt.Errorf("%s: %w", query, err)
	}
	defer func() { _ = rows.Close() }()
	for rows.Next() {
		if err := rows.Scan(destinations...); err != nil {
			return fmt.Errorf("%s: %w", query, err)
		}
		visitRow()
	}
	return rows.Err()
}

// ReadContent reopens the database, so that the pages come from the cluster, checks its
// integrity, and returns its digest. That of a database without tables is zero.
func (d *Database) ReadContent() (content Digest, err error) {
	if err := d.reopenConnection(); err != nil {
		return Digest{}, err
	}
	if _, err := d.connection.ExecContext(context.Background(), scanCacheScript); err != nil {
		return Digest{}, err
	}
	var hasTables bool
	if err := d.scanRows("SELECT count(*) > 0 FROM sqlite_schema", func() {}, &hasTables); err != nil || !hasTables {
		return Digest{}, err
	}
	if content, err = d.computeDigest(); err != nil {
		return Digest{}, err
	}
	return content, d.expectResult("PRAGMA integrity_check", "ok")
}

// Verify checks all content of a database that SetUp has opened.
func (d *Database) Verify() error {
	if err := d.closePeers(); err != nil {
		return err
	}
	content, err := d.ReadContent()
	if err == nil && content != d.attempted {
		return fmt.Errorf("verification failed: the content is %+v, expected %+v", content, d.attempted)
	}
	return err
}
