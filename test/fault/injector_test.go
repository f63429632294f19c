package fault

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/fault/recorder"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// injector injects one fault at a time, and ends it. The fault model allows one
// bad disk at a time, so a fault that damages one waits for the repair.
type injector struct {
	t        *testing.T
	cluster  *harness.Cluster
	network  *network
	recorder *recorder.Recorder
}

type fault struct {
	name   string
	inject func(*injector)
}

var faults = slices.Concat(nodeFaults, monitorFaults)

var nodeFaults = []fault{
	{"kill one or two nodes", func(i *injector) { i.killServers(i.chooseNodes(1 + rand.IntN(2))) }},
	{"pause one or two nodes", func(i *injector) { i.pauseServers(i.chooseNodes(1 + rand.IntN(2))) }},
	{"pause a majority of every group", func(i *injector) { i.pauseMajority(sleepDuringFault) }},
	{"kill every server", func(i *injector) { i.killServers(listAllServers(i.cluster)) }},
	{"wipe a node and a monitor", func(i *injector) { i.wipeServers(append(i.chooseNodes(1), i.chooseMonitor())) }},
	{"roll back a node's disk", func(i *injector) { i.rollBackDisk(i.chooseNodes(1)[0]) }},
	{"damage a node's files", (*injector).damageNode},
	{"cut off writers from some nodes", func(i *injector) { i.cutOffWriters(chooseSubset(i.network.writerProxies)) }},
	{"cut off writers from all nodes", func(i *injector) { i.cutOffWriters(i.network.writerProxies) }},
	{"cut off a node from everything", func(i *injector) { holdLinks(append(i.network.monitorProxies[0], i.network.nodeProxy)) }},
}

var monitorFaults = []fault{
	{"roll back and damage a monitor's disk", (*injector).damageMonitor},
	{"kill every monitor and a node", func(i *injector) { i.killServers(append(i.cluster.ListMonitors(), i.chooseNodes(1)...)) }},
	{"pause monitors", func(i *injector) { i.pauseServers(chooseElements(i.cluster.ListMonitors(), 1+rand.IntN(2))) }},
	{"cut off nodes from monitors", func(i *injector) { holdLinks(slices.Concat(chooseSubset(i.network.monitorProxies)...)) }},
}

func (i *injector) chooseNodes(count int) []*harness.Server {
	return chooseElements(i.cluster.ListNodes(), count)
}

func (i *injector) chooseMonitor() *harness.Server {
	return chooseElements(i.cluster.ListMonitors(), 1)[0]
}

// sleepDuringFault lets the writers run for a time that may be shorter or longer than the lease and the monitors' timeouts.
func sleepDuringFault() { time.Sleep(*lease/4 + rand.N(getTimeScale()*7/2)) }

func applyToServers(servers []*harness.Server, action func(*harness.Server)) {
	for _, server := range servers {
		action(server)
	}
}

// recordDisruption records a fault that began at start and ends now, if it has affected a majority of a group.
func (i *injector) recordDisruption(start time.Duration, affectedNodeCount int) {
	if 2*affectedNodeCount > min(len(i.cluster.ListNodes()), placement.MaxMemberCount) {
		i.recorder.AddEvent(&history.Event{Kind: history.Disruption, Start: start})
	}
}

func countNodes(servers []*harness.Server) int {
	return len(slices.DeleteFunc(slices.Clone(servers), func(server *harness.Server) bool { return !strings.HasPrefix(server.Name, "node-") }))
}

func (i *injector) cutOffWriters(proxies []*harness.Proxy) {
	defer i.recordDisruption(i.recorder.GetTime(), len(proxies))
	holdLinks(proxies)
}

func (i *injector) killServers(servers []*harness.Server) {
	defer i.recordDisruption(i.recorder.GetTime(), countNodes(servers))
	applyToServers(servers, (*harness.Server).Kill)
	sleepDuringFault()
	i.cluster.Start()
}

func (i *injector) pauseServers(servers []*harness.Server) {
	defer i.recordDisruption(i.recorder.GetTime(), countNodes(servers))
	applyToServers(servers, (*harness.Server).Pause)
	sleepDuringFault()
	applyToServers(servers, (*harness.Server).Resume)
}

// longOutage gives the running commits an unknown outcome.
var longOutage = fault{"pause a majority beyond the timeout of a commit", func(i *injector) {
	defer i.recorder.DelayProcessFaults()()
	time.Sleep(2 * *lease) // The successors of killed writers open their databases.
	i.pauseMajority(func() { time.Sleep(timing.OperationTimeout + rand.N(time.Second)) })
	time.Sleep(time.Second)
}}

func (i *injector) pauseMajority(wait func()) {
	nodes := i.chooseNodes(max(2, len(i.cluster.ListNodes())-2))
	applyToServers(nodes, (*harness.Server).Pause)
	outage := &history.Event{Kind: history.Outage, Start: i.recorder.GetTime()}
	wait()
	i.recorder.AddEvent(outage)
	applyToServers(nodes, (*harness.Server).Resume)
}

// restartAndRepair starts the servers that are not running, and waits until all data has three copies.
func (i *injector) restartAndRepair() {
	i.cluster.Start()
	waitUntilHealthy(i.t, i.cluster)
}

func (i *injector) wipeServers(servers []*harness.Server) {
	applyToServers(servers, (*harness.Server).Kill)
	applyToServers(servers, (*harness.Server).Wipe)
	i.restartAndRepair()
}

// copyDisk returns a function that replaces the data directory of server with its present content.
func copyDisk(t *testing.T, server *harness.Server) (restoreDisk func()) {
	server.Pause()
	runCommand(t, "cp", "--archive", "--sparse=always", server.GetPath(""), server.GetPath(".copy"))
	server.Resume()
	return func() {
		server.Wipe()
		require.NoError(t, os.Rename(server.GetPath(".copy"), server.GetPath("")))
	}
}

func (i *injector) rollBackDisk(node *harness.Server) {
	restoreDisk := copyDisk(i.t, node)
	sleepDuringFault()
	node.Kill()
	restoreDisk()
	i.restartAndRepair()
}

// damageNode ends by replacing the disk, because damage that nothing has read would still exist at the next fault.
func (i *injector) damageNode() {
	nodes := i.chooseNodes(1)
	nodes[0].Kill()
	damageRandomFiles(i.t, nodes[0].GetPath(""))
	i.cluster.Start()
	sleepDuringFault()
	i.wipeServers(nodes)
}

// damageMonitor starts a monitor on an old and sometimes damaged disk. It may exit, so the fault ends by replacing the disk.
func (i *injector) damageMonitor() {
	monitor := i.chooseMonitor()
	restoreDisk := copyDisk(i.t, monitor)
	i.killServers(i.chooseNodes(1)) // The restart changes the cluster map.
	monitor.Kill()
	restoreDisk()
	if rand.IntN(2) == 0 {
		damageRandomFiles(i.t, monitor.GetPath(""))
	}
	command := harness.NewCommand(i.t, harness.BuildPicket(i.t), "monitor", "--config", monitor.GetPath(".json"))
	require.NoError(i.t, command.Start())
	sleepDuringFault()
	_ = command.Process.Kill() // The process may have exited.
	_ = command.Wait()
	monitor.Wipe()
	i.cluster.Start()
}
