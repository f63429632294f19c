package bench

import "context"

// RollBack ends the transaction that an error may have left open, so that RunTransaction can follow.
// The expected digests are unreliable from then on.
func (d *Database) RollBack() {
	_, _ = d.connection.ExecContext(context.Background(), "ROLLBACK") // It fails if SQLite has already rolled back.
}
