package main

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"time"

	_ "github.com/pumice-fleetworks/picket" // Registers the driver, which reads $PICKET_CONFIG.
)

const (
	databaseName = "bank"
	accountCount = 100
)

// writeTransfers commits transfers until it is killed, and prints one line after each commit.
func writeTransfers() error {
	database, err := sql.Open("picket", databaseName)
	if err != nil {
		return err
	}
	if _, err := database.Exec(`
		CREATE TABLE account(id INTEGER PRIMARY KEY, balance INTEGER);
		CREATE TABLE transfer(id INTEGER PRIMARY KEY, payer INTEGER, payee INTEGER, amount INTEGER);
		WITH RECURSIVE series(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM series LIMIT ?)
		INSERT INTO account SELECT id, 0 FROM series`, accountCount); err != nil {
		return err
	}
	for transferID := 1; ; transferID++ {
		if err := commitTransfer(database, transferID, rand.IntN(accountCount), rand.IntN(accountCount), 1+rand.IntN(1000)); err != nil {
			return fmt.Errorf("transfer %d: %w", transferID, err)
		}
		fmt.Println(transferID)
	}
}

func commitTransfer(database *sql.DB, transferID, payer, payee, amount int) error {
	transaction, err := database.Begin()
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }() // Does nothing after Commit.
	if _, err := transaction.Exec("INSERT INTO transfer VALUES (?, ?, ?, ?)", transferID, payer, payee, amount); err != nil {
		return err
	}
	if _, err := transaction.Exec("UPDATE account SET balance = balance - ? WHERE id = ?", amount, payer); err != nil {
		return err
	}
	if _, err := transaction.Exec("UPDATE account SET balance = balance + ? WHERE id = ?", amount, payee); err != nil {
		return err
	}
	return transaction.Commit()
}

// verifyTransfers checks that the database has the acknowledged transfers, and
// the one that was in flight wholly or not at all.
func verifyTransfers(ctx context.Context, acknowledgedCount int) error {
	database, err := sql.Open("picket", databaseName)
	if err != nil {
		return err
	}
	defer func() { _ = database.Close() }()
	startTime := time.Now()
	var transferCount, lastID, correctBalanceCount int
	var integrity string
	if err := database.QueryRowContext(ctx, `SELECT count(*), max(id),
		(SELECT count(*) FROM account WHERE balance =
			(SELECT total(amount * ((payee = account.id) - (payer = account.id))) FROM transfer)),
		(SELECT integrity_check FROM pragma_integrity_check)
		FROM transfer`).Scan(&transferCount, &lastID, &correctBalanceCount, &integrity); err != nil {
		return err
	}
	result := fmt.Sprintf("%d transfers for %d acknowledged commits, %d of %d balances correct, integrity_check %s",
		transferCount, acknowledgedCount, correctBalanceCount, accountCount, integrity)
	inFlightCount := transferCount - acknowledgedCount
	if inFlightCount < 0 || inFlightCount > 1 || lastID != transferCount || correctBalanceCount != accountCount || integrity != "ok" {
		return fmt.Errorf("verification failed: %s, last transfer ID %d", result, lastID)
	}
	fmt.Printf("   took over in %.1f s: %s\n", time.Since(startTime).Seconds(), result)
	if inFlightCount == 1 {
		fmt.Println("   the commit that was in flight is wholly present")
	}
	return nil
}
