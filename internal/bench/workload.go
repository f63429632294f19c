package bench

import (
	"context"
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
	deleteOldestEvent
	updateAccount
	updateAccountSeries
	selectAccount
	statementCount
)

var statementTexts = [statementCount]string{
	beginTransaction:  "BEGIN IMMEDIATE",
	commitTransaction: "COMMIT",
	insertEvent:       "INSERT INTO event(account_id, payload) VALUES (?, ?)",
	deleteOldestEvent: "DELETE FROM event WHERE id = (SELECT min(id) FROM event) RETURNING account_id, payload",
	updateAccount:     "UPDATE account SET counter = counter + 1 WHERE id = ?",
	updateAccountSeries: `UPDATE account SET counter = counter + 1 WHERE id IN (WITH RECURSIVE series(id) AS
		(SELECT ? UNION ALL SELECT id + ? FROM series LIMIT ?) SELECT id FROM series)`,
	selectAccount: "SELECT payload FROM account WHERE id = ?",
}

func (d *Database) prepareStatements() (err error) {
	for id, text := range statementTexts {
		if d.statements[id], err = d.connection.PrepareContext(context.Background(), text); err != nil {
			return fmt.Errorf("prepare %s: %w", text, err)
		}
	}
	return nil
}

func (d *Database) executeStatement(id statementID, arguments ...any) error {
	if _, err := d.statements[id].Exec(arguments...); err != nil {
		return fmt.Errorf("%s: %w", statementTexts[id], err)
	}
	return nil
}

// RunTransaction runs one transaction of the workload. After an error, no other may follow.
func (d *Database) RunTransaction() error {
	if d.options.Workload.IsReadOnly() {
		return d.readAccount()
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
	if err := d.executeStatement(insertEvent, accountID, payload); err != nil {
		return err
	}
	d.attempted.EventCount++
	d.attempted.EventHashSum += hashRow(accountID, payload)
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
	stride := int64(d.options.RowCount / wideUpdateCount)
	firstID := d.random.Int64N(stride)
	for index := range int64(wideUpdateCount) {
		d.attempted.addIncrements(firstID+index*stride, 1)
	}
	return d.executeStatement(updateAccountSeries, firstID, stride, wideUpdateCount)
}

// readAccount empties SQLite's page cache first, and for WorkloadCold the block cache. The nodes' caches stay warm.
func (d *Database) readAccount() error {
	script := "PRAGMA shrink_memory"
	if d.options.Workload == WorkloadCold {
		script += "; PRAGMA picket_drop_cache"
	}
	if _, err := d.connection.ExecContext(context.Background(), script); err != nil {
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
