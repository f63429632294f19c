package commitlog

import "fmt"

// ErrLostCommits is ErrBrokenChain for a log that ends below its wire.LockState.RequiredLSN.
var ErrLostCommits = fmt.Errorf("%w: the database has lost commits with abandoned or restored disks", ErrBrokenChain)

// CheckRequiredLSN wraps ErrLostCommits if lastLSN is below requiredLSN. A further record would
// reuse an LSN, and a shard with the lost commit at that LSN would then pass for a current one.
func CheckRequiredLSN(lastLSN, requiredLSN uint64) error {
	if lastLSN < requiredLSN {
		return fmt.Errorf("%w: its log ends at LSN %d, expected at least %d", ErrLostCommits, lastLSN, requiredLSN)
	}
	return nil
}
