package forwarder

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// A service would date records by the arrival of their request, which a partition delays.
// So each request with records has an upper bound of the service's clock, from a recent reply.

const (
	// maxClockError is the error of that bound above which an empty request first measures the clock again.
	maxClockError = 500 * time.Millisecond
	// driftDivisor bounds the drift between two clocks. NTP slews each by at most 0.05%.
	driftDivisor = 1000
)

// clockReading is the clock of a service in one reply. The zero value stands for none.
type clockReading struct {
	// sendTime is on the client's clock.
	serviceTime, sendTime, roundTripTime time.Duration
	// processID is 0 for a service of release 0.3.0.
	processID uint64
}

func (r clockReading) isAccurate(now time.Duration) bool {
	return r != clockReading{} && r.roundTripTime+2*(now-r.sendTime)/driftDivisor <= maxClockError
}

// getMaxServiceTime returns wire.ForwardRecords.MaxServiceTime.
func (r clockReading) getMaxServiceTime(now time.Duration) int64 {
	if r == (clockReading{}) {
		return 0
	}
	return (r.serviceTime + now - r.sendTime + (now-r.sendTime)/driftDivisor).Microseconds()
}

func (d *destination) sendLogs(logs []wire.ForwardedLog) (*wire.ForwardReceipt, error) {
	if len(logs) > 0 && !d.clockReading.isAccurate(d.forwarder.client.Clock()) {
		if _, err := d.sendRequest(nil); err != nil {
			return nil, err
		}
	}
	return d.sendRequest(logs)
}

func (d *destination) sendRequest(logs []wire.ForwardedLog) (receipt *wire.ForwardReceipt, err error) {
	client := d.forwarder.client
	d.mutex.Lock()
	endpoint := transport.Endpoint{Address: d.address, ServerName: d.service.Identity}
	d.mutex.Unlock()
	sendTime := client.Clock()
	reply, err := transport.Call(client.GetContext(), client.Network, endpoint, transport.ClassBulk, &wire.ForwardRecords{
		SendTime: sendTime.Microseconds(), MaxServiceTime: d.clockReading.getMaxServiceTime(sendTime), ProcessID: d.clockReading.processID, Logs: logs, NeedsReceipt: true,
	})
	if d.clockReading = (clockReading{}); err != nil {
		return nil, err
	}
	d.clockReading = clockReading{serviceTime: reply.Clock.Time, sendTime: sendTime, roundTripTime: client.Clock() - sendTime}
	if receipt, _ = reply.Body.(*wire.ForwardReceipt); receipt != nil {
		d.clockReading.processID = receipt.ProcessID
	}
	return receipt, nil
}
