package bench

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	payloadSize = 200
	// counterBase keeps the counter at 4 bytes, so an update never changes a record's size.
	counterBase = 1_000_000_000
)

// digest summarizes every value in a database. The sums wrap around.
type digest struct {
	AccountCount, AccountHashSum uint64
	// CounterHashSum adds the hash of an account's ID for each increment of its counter.
	CounterSum, CounterHashSum uint64
	EventCount, EventHashSum   uint64
}

func hashRow(accountID int64, payload string) uint64 {
	return xxh3.HashStringSeed(payload, uint64(accountID))
}

func (d *digest) addIncrements(accountID int64, count uint64) {
	d.CounterSum += count
	d.CounterHashSum += count * hashRow(accountID, "")
}

// database is one connection and the content that its transactions must leave.
// Its statements use context.Background, because the driver starts a goroutine
// for each statement whose context can end.
type database struct {
	name                       string
	driverName, dataSourceName string
	options                    *Options
	keys                       *keySampler
	random                     *rand.Rand

	pool       *sql.DB
	connection *sql.Conn
	statements [statementCount]*sql.Stmt

	isCreated bool
	expected  digest
	// accountHashes holds hashRow of each account, for WorkloadRead.
	accountHashes []uint64
}

func (d *database) open() (err error) {
	if d.pool, err = sql.Open(d.driverName, d.dataSourceName); err != nil {
		return err
	}
	if d.connection, err = d.pool.Conn(context.Background()); err != nil {
		return errors.Join(err, d.pool.Close())
	}
	return d.expectResult("PRAGMA journal_mode = "+d.options.JournalMode, d.options.JournalMode)
}

func (d *database) close() error {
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

// reopen finishes the checkpoints and drops the caches.
func (d *database) reopen() error {
	if err := d.close(); err != nil {
		return err
	}
	return d.open()
}

func (d *database) expectResult(query, expected string) error {
	var actual string
	if err := d.connection.QueryRowContext(context.Background(), query).Scan(&actual); err != nil {
		return fmt.Errorf("%s: %w", query, err)
	}
	if !strings.EqualFold(actual, expected) {
		return fmt.Errorf("%s returned %q, expected %q", query, actual, expected)
	}
	return nil
}

// setUp opens the database, fills it unless it is reused, and prepares the statements.
func (d *database) setUp() (err error) {
	if err := d.open(); err != nil {
		return err
	}
	if !d.options.Reuses {
		if err := d.preload(); err != nil {
			return err
		}
	}
	if d.expected, err = d.computeDigest(); err != nil {
		return err
	}
	if d.expected.AccountCount != uint64(d.options.RowCount) {
		return fmt.Errorf("table account has %d rows, expected --rows %d", d.expected.AccountCount, d.options.RowCount)
	}
	return d.prepareStatements()
}

func (d *database) preload() error {
	// A database that this run did not fill must not be deleted afterwards.
	if err := d.expectResult("SELECT count(*) FROM sqlite_schema", "0"); err != nil {
		return fmt.Errorf("the database must be empty without --reuse: %w", err)
	}
	d.isCreated = true
	if _, err := d.connection.ExecContext(context.Background(), fmt.Sprintf(`BEGIN IMMEDIATE;
		CREATE TABLE account(id INTEGER PRIMARY KEY, counter INTEGER, payload TEXT);
		CREATE TABLE event(id INTEGER PRIMARY KEY, account_id INTEGER, payload TEXT);
		CREATE INDEX event_by_account ON event(account_id);
		WITH RECURSIVE series(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM series LIMIT %d)
		INSERT INTO account SELECT id, %d, hex(randomblob(%d)) FROM series;
		COMMIT`, d.options.RowCount, counterBase, payloadSize/2)); err != nil {
		return fmt.Errorf("preload %d rows: %w", d.options.RowCount, err)
	}
	return d.reopen()
}

func (d *database) computeDigest() (digest, error) {
	var result digest
	var accountID, counter int64
	var payload string
	d.accountHashes = nil
	accountErr := d.scanRows("SELECT id, counter, payload FROM account ORDER BY id", func() {
		result.AccountCount++
		result.AccountHashSum += hashRow(accountID, payload)
		result.addIncrements(accountID, uint64(counter-counterBase))
		if d.options.Workload == WorkloadRead {
			d.accountHashes = append(d.accountHashes, hashRow(accountID, payload))
		}
	}, &accountID, &counter, &payload)
	eventErr := d.scanRows("SELECT account_id, payload FROM event", func() {
		result.EventCount++
		result.EventHashSum += hashRow(accountID, payload)
	}, &accountID, &payload)
	return result, errors.Join(accountErr, eventErr)
}

func (d *database) scanRows(query string, visitRow func(), destinations ...any) error {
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

// verify reopens the database, so that the pages come from the cluster, and checks all content.
func (d *database) verify() error {
	if err := d.reopen(); err != nil {
		return err
	}
	actual, err := d.computeDigest()
	if err != nil {
		return err
	}
	if actual != d.expected {
		return fmt.Errorf("verification failed: the content is %+v, expected %+v", actual, d.expected)
	}
	return d.expectResult("PRAGMA integrity_check", "ok")
}
