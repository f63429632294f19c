package bench

import (
	"github.com/zeebo/xxh3"
)

// Digest summarizes every value in a database. The sums wrap around.
type Digest struct {
	AccountCount, AccountHashSum uint64
	// CounterHashSum adds the hash of an account's ID for each increment of its counter.
	CounterSum, CounterHashSum uint64
	EventCount, EventHashSum   uint64
}

func hashRow(accountID int64, payload string) uint64 {
	return xxh3.HashStringSeed(payload, uint64(accountID))
}

func (d *Digest) addChanges(changes Digest) {
	d.CounterSum += changes.CounterSum
	d.CounterHashSum += changes.CounterHashSum
	d.EventCount += changes.EventCount
	d.EventHashSum += changes.EventHashSum
}

func (d *Digest) addIncrements(accountID int64, count uint64) {
	d.CounterSum += count
	d.CounterHashSum += count * hashRow(accountID, "")
}
