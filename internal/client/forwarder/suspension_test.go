package forwarder

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// listServices changes the list of the nodes, and waits until the next record makes the forwarder fetch it.
func listServices(f *Forwarder, network *fakeNetwork, services ...wire.BackupService) {
	network.setServices(services...)
	f.client.PostRequest(f.client.GetView(), 1, transport.ClassControl, &wire.Probe{})
	advanceClock(2 * wire.AnnouncementInterval)
}

func measureFlush(t *testing.T, queue *Queue) time.Duration {
	startTime := time.Now()
	queue.StartFlush()
	queue.AwaitFlush(t.Context())
	return time.Since(startTime)
}

func TestRecordsOutlastTheSuspensionOfAGroup(t *testing.T) {
	service, other := newService("g", "0", "first"), newService("h", "0", "other")
	revoked := wire.BackupService{Group: "g", Member: "0", Address: "first"}
	for name, scenario := range map[string]struct{ before, during, after []wire.BackupService }{
		"key rotation":   {[]wire.BackupService{service}, []wire.BackupService{revoked}, []wire.BackupService{service}},
		"restart":        {[]wire.BackupService{service, other}, []wire.BackupService{other}, []wire.BackupService{service, other}},
		"another member": {[]wire.BackupService{service, other}, []wire.BackupService{other}, []wire.BackupService{newService("g", "1", "first"), other}},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, scenario.before, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
				queue := f.NewQueue("orders")
				addRecord(queue, 0, 10)
				advanceClock(wire.ForwardInterval)
				// Each suspension has its own retryTimeout.
				for expected := []uint64{0}; len(expected) < 4; {
					listServices(f, network, scenario.during...)
					addRecord(queue, uint64(len(expected)), 10)
					advanceClock(retryTimeout * 3 / 4)
					require.Equal(t, expected, network.lsns["first orders"])
					listServices(f, network, scenario.after...)
					expected = append(expected, uint64(len(expected)))
					require.Equal(t, expected, network.lsns["first orders"])
					require.Zero(t, queue.unsentCount.Load())
				}
			})
		})
	}
}

func TestCloseAwaitsOnlyListedServices(t *testing.T) {
	other := newService("h", "0", "other")
	runTest(t, []wire.BackupService{newService("g", "0", "full"), other}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		queue := f.NewQueue("orders")
		addRecord(queue, 1, 10)
		advanceClock(wire.ForwardInterval)
		listServices(f, network, other)
		addRecord(queue, 2, 10)
		require.Zero(t, measureFlush(t, queue))
		require.Equal(t, []uint64{1, 2}, network.lsns["other orders"])
		listServices(f, network, newService("g", "0", "full"), other)
		require.Equal(t, flushTimeout, measureFlush(t, queue))
	})
}

func TestCloseDoesNotAwaitARevokedService(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		queue := f.NewQueue("orders")
		addRecord(queue, 1, 10)
		advanceClock(wire.ForwardInterval)
		for _, services := range [][]wire.BackupService{{{Group: "g", Member: "0", Address: "first"}}, nil} {
			listServices(f, network, services...)
			advanceClock(wire.AnnouncementLifetime)
			addRecord(queue, 2, 10)
			require.Zero(t, measureFlush(t, queue))
		}
		advanceClock(retryTimeout)
		require.Empty(t, f.destinations)
		require.Zero(t, queue.unsentCount.Load())
		require.Equal(t, []uint64{1}, network.lsns["first orders"])
	})
}

func TestSuspendedServiceGetsOnlyTheRemainingMemory(t *testing.T) {
	const recordCount = maxQueuedSize / maxRequestSize * 3 / 4
	for _, address := range []string{"full", "unstored"} {
		t.Run(address, func(t *testing.T) {
			removed, other := newService("g", "0", "removed"), newService("h", "0", address)
			removed.NamePrefix = "a/"
			runTest(t, []wire.BackupService{removed, other}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
				queues := []*Queue{f.NewQueue("a/orders"), f.NewQueue("b/orders")}
				network.setReceipt(1, 0)
				addRecord(queues[0], 0, 10)
				advanceClock(wire.ForwardInterval)
				listServices(f, network, other)
				for lsn := range uint64(recordCount) {
					addRecord(queues[lsn%2], lsn+1, maxRequestSize)
					synctest.Wait()
				}
				advanceClock(wire.ForwardInterval)
				var sizes []int
				for _, d := range f.destinations {
					sizes = append(sizes, d.getSize()+d.trimRetained(2*maxQueuedSize))
				}
				require.Len(t, sizes, 2)
				require.Greater(t, sizes[1], recordCount*maxRequestSize)
				require.LessOrEqual(t, sizes[0]+sizes[1], maxQueuedSize)
				advanceClock(retryTimeout)
				require.Len(t, f.destinations, 1)
			})
		})
	}
}

func TestRecordsOutlastAChangeOfTheGroup(t *testing.T) {
	// The first request is stored, is only acknowledged, is refused, or is still in flight.
	for address, expected := range map[string][]uint64{"stored": {2, 3}, "unstored": {1, 2, 3}, "full": {1, 2, 3}, "paused": {1, 2, 3}} {
		t.Run(address, func(t *testing.T) {
			other, otherIdentity, otherPrefix := newService("other", "0", "other"), newService("identity", "0", "identity"), newService("prefix", "0", "prefix")
			otherIdentity.Identity, otherPrefix.NamePrefix = "picket://client?name=offsite", "o"
			runTest(t, []wire.BackupService{newService("g", "0", address), other}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
				if address == "unstored" {
					network.setReceipt(1, 0)
				}
				queue := f.NewQueue("orders")
				addRecord(queue, 1, 10)
				advanceClock(wire.ForwardInterval)
				listServices(f, network, other)
				addRecord(queue, 2, 10)
				advanceClock(wire.ForwardInterval)
				listServices(f, network, other, newService("h", "0", "rebooted"), otherIdentity, otherPrefix)
				addRecord(queue, 3, 10)
				advanceClock(2 * retryTimeout)
				require.Equal(t, expected, network.lsns["rebooted orders"])
				require.Equal(t, []uint64{1, 2, 3}, network.lsns["other orders"])
				require.Equal(t, []uint64{3}, network.lsns["identity orders"])
				require.Equal(t, []uint64{3}, network.lsns["prefix orders"])
				// fakeNetwork never ends the request to "paused".
				if address != "paused" {
					require.Zero(t, queue.unsentCount.Load())
				}
			})
		})
	}
}

func TestNewGroupGetsTheRecordsOfAGroupThatIsStillListed(t *testing.T) {
	// An announcement that outlasts its lifetime beside the new group is not from before a reboot.
	for overlap, expected := range map[time.Duration][]uint64{0: {2, 1, 2, 3}, 2 * wire.AnnouncementLifetime: {2, 3}} {
		t.Run(overlap.String(), func(t *testing.T) {
			stopped, rebooted, other := newService("g", "0", "full"), newService("h", "0", "rebooted"), newService("other", "0", "other")
			runTest(t, []wire.BackupService{stopped, other}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
				queue := f.NewQueue("orders")
				addRecord(queue, 1, 10)
				advanceClock(wire.ForwardInterval)
				listServices(f, network, stopped, other, rebooted)
				addRecord(queue, 2, 10)
				advanceClock(wire.ForwardInterval + overlap)
				listServices(f, network, other, rebooted)
				addRecord(queue, 3, 10)
				advanceClock(2 * retryTimeout)
				require.Equal(t, expected, network.lsns["rebooted orders"])
				require.Equal(t, []uint64{1, 2, 3}, network.lsns["other orders"])
				require.Zero(t, queue.unsentCount.Load())
			})
		})
	}
}
