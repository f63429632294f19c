package forwarder

import (
	"errors"
	"slices"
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
	// lateCopyDelay is the wait of a close after which records that await a measurement are sent without one, because the process may exit.
	lateCopyDelay = flushTimeout * 4 / 5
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

func (d *destination) sendMeasuredLogs(logs []wire.ForwardedLog) (*wire.ForwardReceipt, error) {
	if len(logs) > 0 && !d.clockReading.isAccurate(d.forwarder.client.Clock()) {
		d.forwarder.unmeasuredLogs.Store(d, logs)
		_, err := d.sendRequest(nil)
		if d.forwarder.unmeasuredLogs.Delete(d); err != nil {
			return nil, err
		}
	}
	return d.sendRequest(logs)
}

// sendLogs measures the clock again at once if the service has restarted.
func (d *destination) sendLogs(logs []wire.ForwardedLog) (*wire.ForwardReceipt, error) {
	receipt, err := d.sendMeasuredLogs(logs)
	if errors.Is(err, wire.StatusStaleReading) {
		return d.sendMeasuredLogs(logs)
	}
	return receipt, err
}

// sendLateCopies sends unmeasuredLogs with IsLate, so that a service claims no exact time. Readers of the log prefer the exact copy, if one follows.
func (f *Forwarder) sendLateCopies() {
	for key := range f.unmeasuredLogs.Range {
		value, isPending := f.unmeasuredLogs.LoadAndDelete(key)
		if !isPending {
			continue
		}
		logs := slices.DeleteFunc(slices.Clone(value.([]wire.ForwardedLog)), wire.ForwardedLog.IsReport)
		for logIndex := range logs {
			log := &logs[logIndex]
			log.Records = slices.Clone(log.Records)
			for index := range log.Records {
				log.Records[index].IsLate = true
			}
		}
		request := &wire.ForwardRecords{SendTime: f.client.Clock().Microseconds(), Logs: logs}
		f.client.Network.Send(key.(*destination).getEndpoint(), transport.ClassBulk, request, transport.CompletionFunc(func(*wire.Reply, error) {}))
	}
}

func (d *destination) getEndpoint() transport.Endpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return transport.Endpoint{Address: d.address, ServerName: d.service.Identity}
}

func (d *destination) sendRequest(logs []wire.ForwardedLog) (receipt *wire.ForwardReceipt, err error) {
	client, endpoint := d.forwarder.client, d.getEndpoint()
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
