package acceptor

import (
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// CheckDeadline rejects a write from a lapsed lease, even if this node has missed the new owner's fence.
func CheckDeadline(deadline, now wire.NodeTime) error {
	if deadline.BootID != now.BootID {
		return fmt.Errorf("%w: it is not on the clock of this process", wire.StatusDeadlineExpired)
	}
	if now.Time >= deadline.Time {
		return fmt.Errorf("%w: %v ago", wire.StatusDeadlineExpired, now.Time-deadline.Time)
	}
	return nil
}

// CheckReading refuses a sender that the home group has not confirmed within maxAge, or since this
// member's latest catch-up. The fence against such a sender may be forgotten, here or on the catch-up's sources.
//
// maxAge is one lease for a write, and GetRetention for a seal or a log read.
func (m *Member) CheckReading(reading, now wire.NodeTime, maxAge time.Duration) error {
	if reading.BootID != now.BootID || reading.Time <= m.catchUpTime {
		return fmt.Errorf("%w: it precedes the member's latest catch-up", wire.StatusStaleReading)
	}
	if age := now.Time - reading.Time; age >= maxAge {
		return fmt.Errorf("%w: its age is %v, expected less than %v", wire.StatusStaleReading, age, maxAge)
	}
	return nil
}
