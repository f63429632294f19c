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

func (d *Digest) addIncrements(accountID int64, count uint64) {
	d.CounterSum += count
	d.CounterHashSum += count * hashRow(accountID, "")
}

// SumDigests returns the digest of content that has received the changes of both arguments.
func SumDigests(left, right Digest) Digest {
	return Digest{
		AccountCount: left.AccountCount + right.AccountCount, AccountHashSum: left.AccountHashSum + right.AccountHashSum,
		CounterSum: left.CounterSum + right.CounterSum, CounterHashSum: left.CounterHashSum + right.CounterHashSum,
		EventCount: left.EventCount + right.EventCount, EventHashSum: left.EventHashSum + right.EventHashSum,
	}
}
