package acceptor

import "time"

const retentionLeaseCount = 6

// GetRetention returns both the maximum age of the clock reading in a seal or a
// log read, and the time for which a member keeps the epoch of a log that has no data.
func GetRetention(leaseDuration time.Duration) time.Duration {
	return retentionLeaseCount * leaseDuration
}

// EmptyLog tracks a log outside its home group that has no data.
type EmptyLog struct {
	isObserved     bool
	epoch, trimLSN uint64
	// changeTime is the node's clock when epoch and trimLSN were first observed.
	changeTime time.Duration
}

// ObserveState reports whether the member may forget the log, because epoch and trimLSN have not changed
// for retention. Member.CheckReading then refuses every sender that they would have stopped.
func (e *EmptyLog) ObserveState(epoch, trimLSN uint64, now, retention time.Duration) (canForget bool) {
	if !e.isObserved || e.epoch != epoch || e.trimLSN != trimLSN {
		*e = EmptyLog{true, epoch, trimLSN, now}
	}
	return now-e.changeTime >= retention
}
