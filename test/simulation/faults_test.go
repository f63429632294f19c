package simulation

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

const (
	maxFaultDuration = 16 * time.Second
	// triggerTimeout bounds the wait for the message at which a fault starts.
	triggerTimeout = time.Second
)

// fault starts one kind of fault. It returns the function that ends it, or nil.
type fault struct {
	name  string
	start func(*injector) (end func())
}

func listFaults() []fault {
	return []fault{
		{"network conditions", (*injector).degradeNetwork},
		{"partition", (*injector).partitionHosts},
		{"message filter", (*injector).filterMessageType},
		{"node crash", (*injector).crashNode},
		{"node pause", (*injector).pauseNode},
		{"client crash", (*injector).crashClient},
		{"client crash", (*injector).crashClient},
		{"client pause", (*injector).pauseClient},
		{"clock skew", (*injector).skewClock},
		{"cluster power loss", (*injector).cutAllPower},
		{"monitor outage", (*injector).stopMonitors},
		{"monitor election", (*injector).electMonitor},
		{"node addition", (*injector).addNode},
		{"node drain", (*injector).drainNode},
		{"node loss", (*injector).destroyNode},
		{"disk wipe", (*injector).wipeDisk},
		{"disk rollback", (*injector).rollBackDisk},
		{"disk corruption", (*injector).corruptDisk},
		{"slow disk", (*injector).slowDisk},
		{"erratic disk", (*injector).varyDiskLatency},
		{"full disk", (*injector).fillDisks},
		{"disk operation failure", (*injector).failAtDiskOperation},
	}
}

// listMessageTypes returns the requests that faults aim at.
func listMessageTypes() []wire.Message {
	return []wire.Message{
		&wire.Append{}, &wire.Append{}, &wire.Append{}, &wire.Acquire{}, &wire.Probe{}, &wire.Release{}, &wire.Renew{},
		&wire.Seal{}, &wire.TrimLog{},
		&wire.SetCheckpoint{}, &wire.ReadLog{}, &wire.WriteChunk{}, &wire.ReadChunk{}, &wire.ListLocks{}, &wire.FenceShard{},
		&wire.WriteShard{}, &wire.WriteShard{}, &wire.ReadBlocks{}, &wire.ListShards{}, &wire.ReadChanges{}, &wire.ReadHint{}, &wire.WriteHint{}, &wire.Heartbeat{}, &wire.GetMap{},
	}
}

// injector starts random faults from one goroutine. They overlap.
type injector struct {
	*cluster
	workload *workload
	// faultContext ends all faults.
	faultContext  context.Context
	random        generator
	active        sync.WaitGroup
	involvedHosts []string
	// nodeCount is the number of nodes that were ever added. removedNodes are destroyed or were asked to drain.
	nodeCount    int
	removedNodes []*nodeHost
	// badHost has the one disk that may have lost data, until isRepaired is set.
	badHost      *nodeHost
	isRepaired   *atomic.Bool
	corruptHosts []*nodeHost
	// snapshots is indexed like cluster.nodes.
	snapshots []*memdisk.FileSystem
}

// injectFaults returns when ctx has ended, and with it every fault. Each run
// uses a random subset of the kinds of fault, so that some runs repeat a few kinds often.
func injectFaults(ctx context.Context, w *workload, random generator) {
	in := &injector{cluster: w.cluster, workload: w, faultContext: ctx, random: random, nodeCount: w.cluster.NodeCount}
	w.cluster.defersVerification.Store(true)
	faults := listFaults()
	random.Shuffle(len(faults), reflect.Swapper(faults))
	faults = faults[:3+random.drawSkewed(len(faults)-2, 1)]
	if random.drawBool(0.25) {
		// Shards that move away and back meet damaged disks too rarely otherwise.
		faults = append(faults[:3], fault{"node drain", (*injector).drainNode}, fault{"disk corruption", (*injector).corruptDisk})
	} else if random.drawBool(0.3) {
		faults = append(faults[:1], listReplicaFaults()...)
	}
	if in.HasBadSectors {
		faults = append(faults, fault{"bad log sector", (*injector).addBadLogSector})
	}
	if in.HasRelabeling {
		faults = append(faults, listLabelFaults()...)
	}
	in.startLastingFaults()
	maxInterval := drawElement(random, time.Second, 2*time.Second, 4*time.Second)
	for clock.Sleep(ctx, random.drawDuration(maxInterval, 1)) == nil {
		in.injectFault(faults)
	}
	in.active.Wait()
}

// injectFault starts one of faults.
func (in *injector) injectFault(faults []fault) {
	if in.involvedHosts = nil; in.random.drawBool(0.7) {
		in.waitForMessage()
	}
	chosen := drawElement(in.random, faults...)
	in.logger.Info("FAULT " + chosen.name)
	in.addCount("fault "+chosen.name, 1)
	if end := chosen.start(in); end != nil {
		in.scheduleEnd(chosen.name, in.random.drawDuration(maxFaultDuration, 6), end)
	}
}

func (in *injector) scheduleEnd(name string, delay time.Duration, end func()) {
	in.active.Go(func() {
		_ = clock.Sleep(in.faultContext, delay) // The fault ends early if the context does.
		in.logger.Info("END OF " + name)
		end()
	})
}

// startLastingFaults removes redundancy that would hide the bugs of the log protocol:
// checkpoints, which trim the log, and the habit of every client to use the same members.
func (in *injector) startLastingFaults() {
	blocksTrim, blocksBatches, limitsClients := in.random.drawBool(0.3), in.random.drawBool(0.1), in.random.drawBool(0.5)
	seed := in.random.Uint64()
	in.logger.Info("lasting faults", "blocks_trim", blocksTrim, "blocks_batches", blocksBatches, "limits_clients", limitsClients)
	in.scheduleEnd("lasting faults", time.Hour, in.network.AddFilter(func(message *simnet.Message) simnet.Action {
		// Each client loses a random quarter of its links for a few seconds at a time.
		isLimited := limitsClients && xxh3.HashStringSeed(message.Client+message.Server, seed+uint64(time.Now().Unix()/4))%4 == 0
		switch message.Request.(type) {
		case *wire.SetCheckpoint:
			isLimited = isLimited || blocksTrim
		case *wire.WriteShard:
			isLimited = blocksBatches
		case *wire.Append, *wire.WriteChunk, *wire.Acquire, *wire.ListLocks:
		default:
			isLimited = false
		}
		if isLimited && message.Reply == nil {
			return simnet.Reset
		}
		return simnet.Deliver
	}))
}

// waitForMessage returns in the middle of an exchange of a random type, where a
// random instant would rarely be. The exchange may fail on some of its servers.
func (in *injector) waitForMessage() {
	ctx, cancel := context.WithTimeout(in.faultContext, triggerTimeout)
	defer cancel()
	messageType := drawElement(in.random, listMessageTypes()...).GetType()
	failingServers, action := in.drawHosts(drawElement(in.random, 0, 0.4, 0.8)), in.drawAction()
	var trigger atomic.Pointer[simnet.Message]
	removeFilter := in.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if message.Request.GetType() != messageType || message.Reply != nil {
			return simnet.Deliver
		}
		trigger.CompareAndSwap(nil, message)
		if cancel(); failingServers[message.Server] {
			return action
		}
		return simnet.Deliver
	})
	<-ctx.Done()
	time.Sleep(in.random.drawDuration(4*(in.NetworkDelay+in.DiskLatency), 3))
	if message := trigger.Load(); message != nil {
		in.involvedHosts = []string{message.Client, message.Server}
	}
	in.scheduleEnd("partial exchange", in.random.drawDuration(maxFaultDuration, 16), removeFilter)
}

// drawIndex prefers the hosts of the exchange that triggered the fault.
func drawIndex[T any](in *injector, hosts []T, getName func(T) string) int {
	index := slices.IndexFunc(hosts, func(host T) bool { return slices.Contains(in.involvedHosts, getName(host)) })
	if index < 0 || in.random.drawBool(0.3) {
		return in.random.IntN(len(hosts))
	}
	return index
}

func (in *injector) drawNode() *nodeHost {
	return in.nodes[drawIndex(in, in.nodes[:in.nodeCount], func(host *nodeHost) string { return host.name })]
}

func (in *injector) drawClient() (index int, chosen *client) {
	clients := in.workload.listClients()
	index = drawIndex(in, clients, func(running *client) string { return running.name })
	return index, clients[index]
}

// drawHosts returns a random set of host names.
func (in *injector) drawHosts(probability float64) map[string]bool {
	hosts := map[string]bool{}
	for _, host := range in.nodes[:in.nodeCount] {
		hosts[host.name] = in.random.drawBool(probability)
	}
	for _, running := range in.workload.listClients() {
		hosts[running.name] = in.random.drawBool(probability)
	}
	for _, endpoint := range in.monitors.endpoints {
		hosts[endpoint.Address] = in.random.drawBool(probability)
	}
	in.logger.Info("affected", "hosts", hosts)
	return hosts
}

func (in *injector) drawAction() simnet.Action {
	return drawElement(in.random, simnet.Drop, simnet.Reset, simnet.Hold)
}

func (in *injector) degradeNetwork() func() {
	drawRate := func() float64 { return drawElement(in.random, 0, 0, 0.01, 0.05, 0.2) }
	conditions := simnet.Conditions{
		MaxDelay: in.random.drawDuration(200*time.Millisecond, 8),
		LossRate: drawRate(), ResetRate: drawRate(), DuplicationRate: drawRate(), StallRate: drawRate(),
	}
	in.logger.Info("network", "conditions", conditions)
	in.network.SetConditions(conditions)
	return func() { in.network.SetConditions(simnet.Conditions{MaxDelay: in.NetworkDelay}) }
}

func (in *injector) partitionHosts() func() {
	side, action := in.drawHosts(drawElement(in.random, 0.2, 0.5)), in.drawAction()
	blocksOutbound := in.random.drawBool(0.7)
	blocksInbound := !blocksOutbound || in.random.drawBool(0.5)
	in.logger.Info("partition", "action", action, "outbound", blocksOutbound, "inbound", blocksInbound)
	return in.network.AddFilter(func(message *simnet.Message) simnet.Action {
		isOutbound := side[message.Client] == (message.Reply == nil)
		if side[message.Client] != side[message.Server] && (isOutbound && blocksOutbound || !isOutbound && blocksInbound) {
			return action
		}
		return simnet.Deliver
	})
}

// filterMessageType affects the requests or the replies of one type at some servers.
func (in *injector) filterMessageType() func() {
	servers, action := in.drawHosts(drawElement(in.random, 0.3, 0.7)), in.drawAction()
	example, affectsReplies := drawElement(in.random, listMessageTypes()...), in.random.drawBool(0.4)
	in.logger.Info("filter", "action", action, "type", fmt.Sprintf("%T", example), "replies", affectsReplies)
	return in.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if servers[message.Server] && message.Request.GetType() == example.GetType() && affectsReplies == (message.Reply != nil) {
			return action
		}
		return simnet.Deliver
	})
}

func (in *injector) crashNode() func() {
	host := in.drawNode()
	drawElement(in.random, host.killProcess, host.cutPower)()
	return host.startProcess
}

func (in *injector) pauseNode() func() {
	host := in.drawNode()
	running := host.getProcess()
	if running == nil {
		return nil
	}
	in.logger.Info("pausing " + host.name)
	running.Pause()
	return running.Resume
}

func (in *injector) crashClient() func() {
	index, _ := in.drawClient()
	in.workload.restartClient(index)
	return nil
}

func (in *injector) pauseClient() func() {
	_, paused := in.drawClient()
	start := time.Now()
	in.logger.Info("pausing " + paused.name)
	paused.Pause()
	return func() {
		paused.pausedTime.Add(int64(time.Since(start)))
		paused.Resume()
	}
}

// skewClock stays within the drift that leases allow for, unless the run has clock faults.
func (in *injector) skewClock() func() {
	host := in.drawNode()
	name, running := host.name, host.getProcess()
	if running == nil || in.random.drawBool(0.5) {
		_, chosen := in.drawClient()
		name, running = chosen.name, chosen.process
	}
	jump, rate := time.Duration(0), drawElement(in.random, 0.999, 1.001)
	if in.HasClockFaults {
		jump, rate = in.random.drawDuration(4*in.Lease, 3)*time.Duration(in.random.IntN(2)), drawElement(in.random, 0, 0.5, 1, 2, 10)
	}
	in.logger.Info("skewing "+name, "jump", jump, "rate", rate)
	running.clock.setSkew(jump, rate)
	return func() { running.clock.setSkew(0, 1) }
}

func (in *injector) cutAllPower() func() { return in.cutPower(in.nodes[:in.nodeCount]) }

// cutPower stops hosts and all monitors at the same instant.
func (c *cluster) cutPower(hosts []*nodeHost) (restorePower func()) {
	c.monitors.killProcesses()
	for _, host := range hosts {
		host.cutPower()
	}
	return func() {
		c.monitors.startProcesses()
		for _, host := range hosts {
			host.startProcess()
		}
	}
}

func (in *injector) stopMonitors() func() {
	in.monitors.killProcesses()
	return in.monitors.startProcesses
}

// electMonitor leaves the previous leader unaware of the election until the fault ends.
func (in *injector) electMonitor() func() {
	in.monitors.losesSaveReply.Store(in.random.drawBool(0.5))
	in.monitors.electLeader(in.random.IntN(monitorCount))
	return in.monitors.deposeOldLeaders
}

func (in *injector) addNode() func() {
	if in.nodeCount < maxNodeCount {
		in.nodes[in.nodeCount].startProcess()
		in.nodeCount++
	}
	return nil
}

// reserveRemoval reports whether enough nodes remain without host.
func (in *injector) reserveRemoval(host *nodeHost) bool {
	if slices.Contains(in.removedNodes, host) {
		return true
	}
	if in.nodeCount-len(in.removedNodes) <= placement.ReplicaCount {
		return false
	}
	if in.isLastOfZone(host) {
		faultContext := in.faultContext
		in.processes.Go(func() { in.runZoneOperator(faultContext, host) })
	}
	in.removedNodes = append(in.removedNodes, host)
	return true
}

func (in *injector) drainNode() func() {
	host := in.drawNode()
	if !in.reserveRemoval(host) {
		return nil
	}
	in.logger.Info("draining " + host.name)
	in.sendDrain(host.id, false)
	if in.random.drawBool(0.5) {
		return nil
	}
	return func() { in.sendDrain(host.id, true) }
}

// sendDrain asks every monitor once, and ignores the outcome.
func (c *cluster) sendDrain(id placement.NodeID, cancels bool) {
	for _, endpoint := range c.monitors.endpoints {
		c.admin.Send(endpoint, transport.ClassControl, &wire.DrainNode{Node: id, Cancels: cancels}, transport.CompletionFunc(func(*wire.Reply, error) {}))
	}
}
