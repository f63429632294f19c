package simulation

import (
	"errors"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// listReplicaFaults returns the faults that, when they overlap, leave a checkpoint on a single disk or remove that disk's node.
func listReplicaFaults() []fault {
	return []fault{
		{"late replica", prolongFault((*injector).delayReplica)},
		{"node isolation", prolongFault(func(in *injector) func() { return in.isolateNode(in.drawNode()) })},
		{"node outage", prolongFault((*injector).crashNode)},
		{"node drain", (*injector).drainNode},
		{"disk wipe", (*injector).wipeDisk},
		{"shard file truncation", (*injector).truncateShardFiles},
	}
}

// prolongFault makes a fault often outlast the monitors' timeouts, which the usual distribution of durations rarely does.
func prolongFault(start func(*injector) func()) func(*injector) func() {
	return func(in *injector) func() {
		in.scheduleEnd("long fault", in.random.drawDuration(faultPhaseTime, 1), start(in))
		return nil
	}
}

// delayReplica makes a node miss checkpoints, and keeps it from copying them.
func (in *injector) delayReplica() func() {
	host, action := in.drawNode(), in.drawAction()
	in.logger.Info("delaying the shards of "+host.name, "action", action)
	return in.network.AddFilter(func(message *simnet.Message) simnet.Action {
		_, isBatch := message.Request.(*wire.WriteShard)
		_, isTransfer := message.Request.(*wire.ReadChanges)
		_, isHintRead := message.Request.(*wire.ReadHint)
		if isBatch && message.Server == host.name || (isTransfer || isHintRead) && message.Client == host.name {
			return action
		}
		return simnet.Deliver
	})
}

// isolateNode cuts a node from the clients and the other nodes, but not from the monitors.
func (c *cluster) isolateNode(host *nodeHost) (reconnect func()) {
	c.logger.Info("isolating " + host.name)
	return c.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if (message.Client == host.name || message.Server == host.name) && !strings.Contains(message.Client+message.Server, "monitor") {
			return simnet.Reset
		}
		return simnet.Deliver
	})
}

func (in *injector) truncateShardFiles() func() {
	host := in.claimBadDisk()
	in.halveShardFiles(host)
	in.watchRepair()
	return host.startProcess
}

// halveShardFiles stops a node, and removes the second half of each of its shard files.
func (c *cluster) halveShardFiles(host *nodeHost) {
	host.stopProcess(func(previous *memdisk.FileSystem) *memdisk.FileSystem {
		stopped := previous.Kill()
		host.diskVersion++
		stopped.SetFaultHook(nil)
		for _, path := range stopped.ListFiles() {
			if isShardFile(path) {
				c.checkSuccess("halve "+path, halveFile(stopped, path))
			}
		}
		return stopped
	})
}

func halveFile(fileSystem *memdisk.FileSystem, path string) error {
	file, err := fileSystem.OpenFile(path, 0)
	if err != nil {
		return err
	}
	size, err := file.GetSize()
	return errors.Join(err, file.Truncate(size/2), file.Close())
}
