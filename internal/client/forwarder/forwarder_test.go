package forwarder

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// fakeNetwork answers as the nodes and as the services. The service at "paused" never answers, and that at "full" refuses.
type fakeNetwork struct {
	clusterMap *placement.Map

	mutex        sync.Mutex
	services     []wire.BackupService
	requestCount int
	listDelay    time.Duration
	// The node at pausedAddress never answers, and that at restartedAddress lists no service.
	pausedAddress, restartedAddress string
	// lsns is indexed by the address of the service, a space, and the name.
	lsns map[string][]uint64
	// receipt is nil for services of release 0.3.0.
	receipt *wire.ForwardReceipt
	// healTime ends a partition from the services. Their requests arrive then, as TCP retransmits them.
	healTime time.Time
	// recordTimes has the latest time that a service would give to each LSN.
	recordTimes map[uint64]time.Time
	// lateLSNs has those of the records with IsLate, which recordTimes omits.
	lateLSNs []uint64
}

// receiveRecords returns the delay of request, and dates its records as a service does.
func (n *fakeNetwork) receiveRecords(request *wire.ForwardRecords, reply *wire.Reply) time.Duration {
	delay := max(time.Until(n.healTime), 0)
	sendTime := time.Now().Add(delay).UnixMicro()
	if reply.Clock.Time = time.Duration(sendTime) * time.Microsecond; request.MaxServiceTime != 0 {
		sendTime = min(sendTime, request.MaxServiceTime)
	}
	for _, log := range request.Logs {
		for _, record := range log.Records {
			if record.IsLate {
				n.lateLSNs = append(n.lateLSNs, record.LSN)
				continue
			}
			n.recordTimes[record.LSN] = time.UnixMicro(max(sendTime-request.SendTime+record.Time, n.recordTimes[record.LSN].UnixMicro()))
		}
	}
	return delay
}

func (n *fakeNetwork) Send(endpoint transport.Endpoint, _ transport.TrafficClass, request wire.Message, completion transport.Completion) {
	var delay time.Duration
	n.mutex.Lock()
	services, isPaused := slices.Clone(n.services), endpoint.Address == "paused" || n.pausedAddress != "" && endpoint.Address == n.pausedAddress
	if endpoint.Address == n.restartedAddress {
		services = nil
	}
	reply := &wire.Reply{HasBackupService: len(services) > 0}
	switch n.requestCount++; request := request.(type) {
	case *wire.GetMap:
		reply.Body = &wire.MapUpdate{Update: n.clusterMap.CreateUpdate(0)}
	case *wire.ListBackupServices:
		reply.Body, delay = &wire.BackupServiceList{Services: services}, n.listDelay
	case *wire.ForwardRecords:
		if n.receipt != nil && request.HasStaleReading(n.receipt.ProcessID) {
			reply.Status, delay = wire.StatusStaleReading, max(time.Until(n.healTime), 0)
			break
		}
		if delay = n.receiveRecords(request, reply); n.receipt != nil && request.NeedsReceipt {
			reply.Body = n.receipt
		}
		for _, log := range request.Logs {
			for _, record := range log.Records {
				n.lsns[endpoint.Address+" "+log.Name] = append(n.lsns[endpoint.Address+" "+log.Name], record.LSN)
			}
		}
	}
	if n.mutex.Unlock(); endpoint.Address == "full" {
		reply.Status = wire.StatusOverloaded
	}
	if delay > 0 {
		time.AfterFunc(delay, func() { completion.Complete(reply, nil) })
	} else if !isPaused {
		completion.Complete(reply, nil)
	}
}

func newService(group, member, address string) wire.BackupService {
	return wire.BackupService{Group: group, Member: member, Address: address, Identity: "picket://client"}
}

func runTest(t *testing.T, services []wire.BackupService, test func(*testing.T, *Forwarder, *fakeNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		nodes := []placement.Node{{ID: 1, Address: "a:1"}, {ID: 2, Address: "b:1"}, {ID: 3, Address: "c:1"}}
		clusterMap, err := placement.CreateMap(placement.Layout{GroupCount: 1, ShardCount: 1, StripeBlockCount: 1024}, 10*time.Second, nodes)
		require.NoError(t, err)
		for index := range clusterMap.Nodes {
			clusterMap.Nodes[index].IsUp = true
		}
		network := &fakeNetwork{clusterMap: clusterMap, services: services, lsns: map[string][]uint64{}, recordTimes: map[uint64]time.Time{}}
		startTime := time.Now()
		client := cluster.NewClient(cluster.Options{Network: network, Seeds: make([]transport.Endpoint, 1), Clock: func() time.Duration { return time.Since(startTime) }})
		defer client.AwaitBackground()
		defer client.CancelBackground()
		require.NoError(t, client.EnsureMap(t.Context()))
		client.PostRequest(client.GetView(), 1, transport.ClassControl, &wire.Probe{})
		network.requestCount = 0
		test(t, New(client), network)
	})
}

func addRecord(queue *Queue, lsn uint64, size int) {
	payload := make([]byte, size)
	payload[0] = byte(wire.RecordDeltas)
	queue.AddRecord(&wire.Record{Position: wire.Position{LSN: lsn, Exists: true}, Payload: payload}, false)
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func TestNothingIsQueuedOrSentWithoutAService(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		queue := f.NewQueue("orders")
		addRecord(queue, 1, 10)
		advanceClock(wire.AnnouncementLifetime + time.Second)
		network.services = nil
		addRecord(queue, 2, 10)
		advanceClock(retryTimeout + time.Second)
		network.requestCount = 0
		addRecord(queue, 3, 10)
		require.Empty(t, queue.batches)
		advanceClock(time.Hour)
		require.Zero(t, network.requestCount)
		require.Equal(t, map[string][]uint64{"first orders": {1}}, network.lsns)
	})
}

func TestOneAllowedMemberOfEachGroupGetsTheRecords(t *testing.T) {
	otherPrefix, otherTenant := newService("prefix", "0", "x"), newService("tenant", "0", "y")
	otherPrefix.NamePrefix, otherTenant.Identity = "b/", "picket://client?prefix=b%2F"
	services := []wire.BackupService{newService("g", "0", "0"), newService("h", "0", "only"), otherPrefix, otherTenant, newService("g", "1", "1")}
	runTest(t, services, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		expected := map[string][]uint64{}
		for index := range 20 {
			name, member := fmt.Sprint("a/", index), "0"
			if wire.RankBackupMember(name, "1") > wire.RankBackupMember(name, "0") {
				member = "1"
			}
			queue := f.NewQueue(name)
			addRecord(queue, 1, 10)
			addRecord(queue, 2, maxRequestSize)
			expected[member+" "+name], expected["only "+name] = []uint64{1, 2}, []uint64{1, 2}
		}
		advanceClock(wire.ForwardInterval)
		require.Equal(t, expected, network.lsns)
	})
}

func TestPausedServiceCostsBoundedMemoryAndNoOtherServicesRecords(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "paused"), newService("h", "0", "healthy")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		const recordCount = 2 * maxQueuedSize / maxRequestSize
		queue := f.NewQueue("orders")
		for lsn := range uint64(recordCount) {
			addRecord(queue, lsn, maxRequestSize)
			synctest.Wait()
			require.LessOrEqual(t, f.destinations[0].getSize(), maxQueuedSize)
		}
		require.Len(t, network.lsns["healthy orders"], recordCount)
		startTime := time.Now()
		for range 3 {
			queue.StartFlush()
			queue.AwaitFlush(t.Context())
		}
		require.Equal(t, flushTimeout, time.Since(startTime))
	})
}

func TestSlowNodeCausesNoGap(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		network.listDelay = time.Second
		queue := f.NewQueue("orders")
		for lsn := range uint64(2) {
			addRecord(queue, lsn, 10)
			advanceClock(time.Minute)
		}
		require.Equal(t, []uint64{0, 1}, network.lsns["first orders"])
	})
}

func TestFailedNodeCausesNoGap(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		queue := f.NewQueue("orders")
		network.pausedAddress = "a:1"
		addRecord(queue, 1, 10)
		advanceClock(wire.ForwardInterval)
		require.Equal(t, []uint64{1}, network.lsns["first orders"])
		advanceClock(2 * wire.AnnouncementLifetime)
		network.pausedAddress, network.restartedAddress = "", "a:1"
		addRecord(queue, 2, 10)
		advanceClock(wire.ForwardInterval)
		require.Equal(t, []uint64{1, 2}, network.lsns["first orders"])
	})
}

func TestRestartedServiceGetsTheRefusedRecords(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "full")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		queue := f.NewQueue("orders")
		addRecord(queue, 1, 10)
		advanceClock(2 * wire.AnnouncementInterval)
		network.services[0].Address = "restarted"
		addRecord(queue, 2, 10)
		queue.StartFlush()
		queue.AwaitFlush(t.Context())
		require.Equal(t, []uint64{1, 2}, network.lsns["restarted orders"])
	})
}

func (n *fakeNetwork) setServices(services ...wire.BackupService) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.services = services
}

func TestRecordsOutlastTheRestartOfAService(t *testing.T) {
	for _, member := range []string{"0", "1"} {
		t.Run(member, func(t *testing.T) {
			runTest(t, []wire.BackupService{newService("g", "0", "full")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
				queue := f.NewQueue("orders")
				addRecord(queue, 1, 10)
				advanceClock(wire.AnnouncementLifetime)
				network.setServices()
				advanceClock(retryTimeout / 2)
				addRecord(queue, 2, 10)
				advanceClock(time.Second)
				network.setServices(newService("g", member, "restarted"))
				f.client.PostRequest(f.client.GetView(), 1, transport.ClassControl, &wire.Probe{})
				advanceClock(time.Second)
				require.Equal(t, []uint64{1, 2}, network.lsns["restarted orders"])
				require.Zero(t, queue.unsentCount.Load())
			})
		})
	}
}

func TestServiceWithoutAnIdentityGetsNoRecord(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		queue := f.NewQueue("orders")
		addRecord(queue, 1, 10)
		advanceClock(2 * wire.AnnouncementInterval)
		network.setServices(wire.BackupService{Group: "g", Member: "0", Address: "first"})
		addRecord(queue, 2, 10)
		advanceClock(time.Hour)
		require.Equal(t, []uint64{1}, network.lsns["first orders"])
	})
}

func (n *fakeNetwork) setReceipt(processID, storedBundleNumber uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.receipt = &wire.ForwardReceipt{ProcessID: processID, BundleNumber: 1, StoredBundleNumber: storedBundleNumber}
}

func TestUnstoredRecordsOutlastTheKillOfAService(t *testing.T) {
	for _, member := range []string{"0", "1"} {
		t.Run(member, func(t *testing.T) {
			runTest(t, []wire.BackupService{newService("g", "0", "killed")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
				queue := f.NewQueue("orders")
				network.setReceipt(1, 0)
				addRecord(queue, 1, 10)
				advanceClock(2 * wire.AnnouncementLifetime)
				require.Zero(t, queue.unsentCount.Load(), "a close must not wait for the bucket")
				network.setServices(newService("g", member, "successor"))
				network.setReceipt(2, 0)
				advanceClock(2 * wire.AnnouncementLifetime)
				network.setReceipt(2, 1)
				advanceClock(2 * receiptInterval)
				require.Equal(t, []uint64{1}, slices.Compact(network.lsns["successor orders"]))
				network.requestCount = 0
				advanceClock(time.Hour)
				require.Zero(t, network.requestCount)
			})
		})
	}
}

func TestRetainedRecordsCostBoundedMemory(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		const recordCount = 2 * maxQueuedSize / maxRequestSize
		queue := f.NewQueue("orders")
		network.setReceipt(1, 0)
		for lsn := range uint64(recordCount) {
			addRecord(queue, lsn, maxRequestSize)
			synctest.Wait()
		}
		advanceClock(wire.ForwardInterval)
		require.LessOrEqual(t, f.destinations[0].trimRetained(2*maxQueuedSize), maxQueuedSize)
		require.Len(t, network.lsns["first orders"], recordCount)
	})
}

func TestPartitionFromAServiceDelaysNoRecordTime(t *testing.T) {
	// The process has sent no request yet, a recent one, or one whose measurement of the clock has aged.
	for _, idleDuration := range []time.Duration{0, time.Second, 24 * time.Hour} {
		for _, partitionDuration := range []time.Duration{transport.CallTimeout / 2, 3 * transport.CallTimeout} {
			t.Run(fmt.Sprint(idleDuration, ",", partitionDuration), func(t *testing.T) {
				runTest(t, []wire.BackupService{newService("g", "0", "first")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
					queue, commitTimes := f.NewQueue("orders"), map[uint64]time.Time{}
					if idleDuration > 0 {
						addRecord(queue, 0, 10)
						advanceClock(idleDuration)
					}
					for lsn := uint64(1); lsn <= 2; lsn++ {
						network.mutex.Lock()
						network.healTime, commitTimes[lsn] = time.Now().Add(partitionDuration), time.Now()
						network.mutex.Unlock()
						addRecord(queue, lsn, 10)
						advanceClock(partitionDuration + time.Second)
					}
					for lsn, commitTime := range commitTimes {
						require.WithinRange(t, network.recordTimes[lsn], commitTime, commitTime.Add(time.Second), "LSN %d", lsn)
					}
				})
			})
		}
	}
}
