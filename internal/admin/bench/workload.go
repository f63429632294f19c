package bench

import (
	"context"
	"errors"
	"fmt"
)

const (
	wideUpdateCount = 300
	// MinWideRowCount puts each row of a wide transaction on a page of its own.
	MinWideRowCount = (4096/payloadSize + 1) * wideUpdateCount
)

type statementID int

const (
	beginTransaction statementID = iota
	commitTransaction
	insertEvent
	insertKeyedEvent
	deleteOldestEvent
	updateAccount
	updateAccountSeries
	selectAccount
	statementCount
)

func (o *Options) getWideStride() int { return o.RowCount / wideUpdateCount }

// listStatements returns statements whose parameter 1 is a row ID, and whose parameter 2 is a payload.
func (o *Options) listStatements() [statementCount]string {
	return [statementCount]string{
		beginTransaction:  "BEGIN " + map[bool]string{false: "IMMEDIATE", true: "DEFERRED"}[o.Begin == beginDeferred],
		commitTransaction: "COMMIT",
		insertEvent:       "INSERT INTO event(account_id, payload) VALUES (?, ?)",
		insertKeyedEvent:  "INSERT INTO event VALUES (" + randomKeyExpression + ", ?, ?)",
		deleteOldestEvent: "DELETE FROM event WHERE id = (SELECT min(id) FROM event) RETURNING account_id, payload",
		updateAccount:     "UPDATE account SET counter = counter + 1 WHERE id = ?",
		updateAccountSeries: fmt.Sprintf(`UPDATE account SET counter = counter + 1 WHERE id IN (WITH RECURSIVE series(id) AS
			(SELECT ? UNION ALL SELECT id + %d FROM series LIMIT %d) SELECT id FROM series)`, o.getWideStride(), wideUpdateCount),
		selectAccount: "SELECT payload FROM account WHERE id = ?",
	}
}

// formatEvictionScript returns the statements that empty the client's caches before a read. The nodes' caches stay warm.
func (o *Options) formatEvictionScript() string {
	return map[Workload]string{WorkloadRead: "PRAGMA shrink_memory", WorkloadCold: "PRAGMA shrink_memory; PRAGMA picket_drop_cache"}[o.Workload]
}

func (d *Database) prepareStatements() (err error) {
	for id, text := range d.options.listStatements() {
		if d.statements[id], err = d.connection.PrepareContext(context.Background(), text); err != nil {
			return fmt.Errorf("prepare %s: %w", text, err)
		}
	}
	return nil
}

// isOmitted reports whether autocommit mode leaves the statement out.
func (o *Options) isOmitted(id statementID) bool {
	return o.Begin == beginNone && (id == beginTransaction || id == commitTransaction)
}

func (d *Database) executeStatement(id statementID, arguments ...any) error {
	if d.options.isOmitted(id) {
		return nil
	}
	if _, err := d.statements[id].Exec(arguments...); err != nil {
		return fmt.Errorf("%s: %w", d.options.listStatements()[id], err)
	}
	return nil
}

// RunTransaction runs one transaction of the workload. After an error, no other may follow.
func (d *Database) RunTransaction() error {
	if d.options.Workload.IsReadOnly() {
		return d.readAccount()
	}
	if d.options.Workload == WorkloadReopen {
		if err := errors.Join(d.Close(), d.Attach()); err != nil {
			return err
		}
	}
	if err := d.executeStatement(beginTransaction); err != nil {
		return err
	}
	write := d.writeSmall
	if d.options.Workload == WorkloadWide {
		write = d.writeWide
	}
	if err := write(); err != nil {
		d.attempted = d.acknowledged
		return err
	}
	if err := d.executeStatement(commitTransaction); err != nil {
		return err
	}
	d.acknowledged = d.attempted
	return nil
}

func (d *Database) writeSmall() error {
	accountID := d.keys.sampleRowID(d.random)
	var letters [payloadSize]byte
	for index := range letters {
		letters[index] = 'a' + byte(d.random.Uint32N(26))
	}
	payload := string(letters[:])
	insert := insertEvent
	if d.options.Workload == WorkloadIndex {
		insert = insertKeyedEvent
	}
	if err := d.executeStatement(insert, accountID, payload); err != nil {
		return err
	}
	d.attempted.EventCount++
	d.attempted.EventHashSum += hashRow(accountID, payload)
	if insert == insertKeyedEvent {
		return nil
	}
	if d.random.Float64() < d.options.DeleteFraction {
		if err := d.deleteEvent(); err != nil {
			return err
		}
	}
	d.attempted.addIncrements(accountID, 1)
	return d.executeStatement(updateAccount, accountID)
}

func (d *Database) deleteEvent() error {
	var accountID int64
	var payload string
	if err := d.statements[deleteOldestEvent].QueryRow().Scan(&accountID, &payload); err != nil {
		return fmt.Errorf("delete the oldest event: %w", err)
	}
	d.attempted.EventCount--
	d.attempted.EventHashSum -= hashRow(accountID, payload)
	return nil
}

func (d *Database) writeWide() error {
	stride := int64(d.options.getWideStride())
	firstID := d.random.Int64N(stride)
	for index := range int64(wideUpdateCount) {
		d.attempted.addIncrements(firstID+index*stride, 1)
	}
	return d.executeStatement(updateAccountSeries, firstID)
}

func (d *Database) readAccount() error {
	if _, err := d.connection.ExecContext(context.Background(), d.options.formatEvictionScript()); err != nil {
		return err
	}
	accountID := d.keys.sampleRowID(d.random)
	var payload string
	if err := d.statements[selectAccount].QueryRow(accountID).Scan(&payload); err != nil {
		return fmt.Errorf("read account %d: %w", accountID, err)
	}
	if hashRow(accountID, payload) != d.accountHashes[accountID] {
		return fmt.Errorf("account %d has payload %q, which differs from its payload at the start", accountID, payload)
	}
	return nil
}
