// Package forwarder sends the committed records of a process to the backup services; see docs/design/backup.md.
//
// A commit only copies its record into the Queue of its database. A dispatcher moves the queued records to one destination in each
// group of services, and each destination has one request in flight. Any record may be dropped: the service finds the gap, and closes it with a block pass.
package forwarder

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/cluster"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/fanout"
)

const (
	// maxQueuedSize bounds the bytes in all queues, and again those in all destinations.
	maxQueuedSize = 32 << 20
	// listNodeCount is the number of nodes that are asked for the services. A new process drops its records if all of them fail.
	listNodeCount = 3
	// refreshTimeout bounds the delay of the records by a request for services that are already known.
	refreshTimeout = 250 * time.Millisecond
)

// Forwarder holds what the queues of one process share. Without a backup service it has no goroutine and sends nothing.
type Forwarder struct {
	client      *cluster.Client
	hasServices atomic.Bool
	queuedSize  atomic.Int64
	// flushResumeTime, on the client's clock, ends the period after a timeout in which Queue.AwaitFlush does not wait.
	flushResumeTime atomic.Int64
	flushRequests   chan struct{}
	// unmeasuredLogs maps a *destination to the []wire.ForwardedLog that await a measurement of its clock.
	unmeasuredLogs sync.Map

	mutex sync.Mutex
	// readyQueues are those that have records.
	readyQueues   []*Queue
	isDispatching bool

	// Only the dispatcher uses the remaining fields.
	destinations []*destination
	// retired has the removed destinations that still have batches or a request in flight.
	retired []*destination
	// listTime is when a node has last listed a service, and requestTime when the nodes were last asked.
	listTime, requestTime time.Time
}

// New returns the forwarder of client.
func New(client *cluster.Client) *Forwarder {
	return &Forwarder{client: client, flushRequests: make(chan struct{}, 1)}
}

func (f *Forwarder) isEnabled() bool { return f.client.BackupNode.Load() != 0 || f.hasServices.Load() }

func (f *Forwarder) startTask(task func()) {
	f.client.StartBackground(func() {
		defer panics.Recover(func(err error) { f.client.Logger.Error("cannot forward records to the backup", "error", err) })
		task()
	})
}

func (f *Forwarder) addReadyQueue(queue *Queue) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.readyQueues = append(f.readyQueues, queue); !f.isDispatching {
		f.isDispatching = true
		f.startTask(f.runDispatcher)
	}
}

// takeReadyQueues ends the dispatcher if neither a queue nor a destination has records.
func (f *Forwarder) takeReadyQueues() (queues []*Queue, isDispatching bool) {
	hasWork := len(f.retired) > 0 || slices.ContainsFunc(f.destinations, (*destination).hasWork)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	queues, f.readyQueues = f.readyQueues, nil
	f.isDispatching = len(queues) > 0 || hasWork
	return queues, f.isDispatching
}

// runDispatcher returns after an interval without records.
func (f *Forwarder) runDispatcher() {
	for {
		select {
		case <-time.After(wire.ForwardInterval):
		case <-f.flushRequests:
		case <-f.client.GetContext().Done():
			return
		}
		queues, isDispatching := f.takeReadyQueues()
		if !isDispatching {
			return
		}
		if time.Since(f.listTime) >= wire.AnnouncementInterval && (len(queues) > 0 || time.Since(f.requestTime) >= retryDelay) {
			f.updateDestinations()
		}
		f.retired = slices.DeleteFunc(f.retired, f.redirectBatches)
		for _, queue := range queues {
			dispatchBatches(f.destinations, queue.name, queue.takeBatches())
		}
		f.dropExcessBatches()
		for _, d := range f.destinations {
			d.startSending()
		}
	}
}

// updateDestinations keeps the known services if a node fails, and for a while if the nodes have none, as after their restart.
// A service that is not listed with an identity gets no request. Its records go to a listed member of its group, or wait up to retryTimeout for one.
func (f *Forwarder) updateDestinations() {
	previousListTime := f.listTime
	services, err := f.fetchServices()
	if f.requestTime = time.Now(); len(services) > 0 {
		f.listTime = time.Now()
	} else if f.client.BackupNode.Store(0); err != nil || time.Since(f.listTime) < wire.AnnouncementLifetime {
		return
	}
	known, previous := f.destinations, slices.Clone(f.destinations)
	f.destinations = nil
	for _, service := range services {
		if index := slices.IndexFunc(previous, func(d *destination) bool { return d.tryUpdateAddress(service) }); index >= 0 {
			f.destinations = append(f.destinations, previous[index])
			previous = slices.Delete(previous, index, index+1)
		} else if peer, err := transport.ParseIdentity(service.Identity); err == nil {
			f.destinations = append(f.destinations, &destination{forwarder: f, service: service, peer: peer, address: service.Address, creationTime: f.listTime})
		}
	}
	listed := f.destinations
	for _, unlisted := range previous {
		earlier := known
		if unlisted.suspensionTime.IsZero() {
			// Nodes list a stopped service for AnnouncementLifetime, so a group that has appeared in that time also counts as new.
			earlier = slices.DeleteFunc(slices.Clone(known), func(d *destination) bool {
				return d.creationTime.After(unlisted.creationTime) && previousListTime.Sub(d.creationTime) < wire.AnnouncementLifetime
			})
		}
		if unlisted.suspendSending(); hasGroup(listed, unlisted.service.Group) || time.Since(unlisted.suspensionTime) >= retryTimeout {
			f.retired = append(f.retired, unlisted)
			continue
		}
		if f.destinations = append(f.destinations, unlisted); len(services) > 0 {
			unlisted.excludeFromFlush()
			copyToNewGroups(unlisted, listed, earlier)
		}
	}
	slices.SortStableFunc(f.destinations, compareGroups)
	f.hasServices.Store(len(f.destinations) > 0)
}

// copyToNewGroups gives the batches of suspended to the listed services that may be its successors, because a reboot changes the group of a local directory.
// suspended keeps them, since the new group can also be another backup.
func copyToNewGroups(suspended *destination, listed, known []*destination) {
	successors := slices.DeleteFunc(slices.Clone(listed), func(d *destination) bool {
		return d.service.Identity != suspended.service.Identity || d.service.NamePrefix != suspended.service.NamePrefix || hasGroup(known, d.service.Group)
	})
	if len(successors) == 0 {
		return
	}
	slices.SortStableFunc(successors, compareGroups)
	for _, copied := range suspended.copyBatches() {
		dispatchBatches(successors, copied.Name, []batch{copied})
	}
}

func compareGroups(a, b *destination) int { return cmp.Compare(a.service.Group, b.service.Group) }

func hasGroup(destinations []*destination, group string) bool {
	return slices.ContainsFunc(destinations, func(d *destination) bool { return d.service.Group == group })
}

// redirectBatches gives those of a removed destination to the other members of its group, and reports whether no more can follow.
func (f *Forwarder) redirectBatches(removed *destination) bool {
	members := slices.DeleteFunc(slices.Clone(f.destinations), func(d *destination) bool { return d.service.Group != removed.service.Group })
	for _, redirected := range removed.removeBatches() {
		dispatchBatches(members, redirected.Name, []batch{redirected})
	}
	return !removed.hasWork()
}

// fetchServices returns the first list that is not empty, from BackupNode or from the next nodes that are up.
func (f *Forwarder) fetchServices() (services []wire.BackupService, _ error) {
	firstNode, view := placement.NodeID(f.client.BackupNode.Load()), f.client.GetView()
	if firstNode == 0 {
		return nil, nil
	}
	nodes := []placement.NodeID{firstNode}
	for offset := 0; offset < len(view.Nodes) && len(nodes) < listNodeCount; offset++ {
		if node := &view.Nodes[(int(firstNode)+offset)%len(view.Nodes)]; node.IsUp && node.ID != firstNode {
			nodes = append(nodes, node.ID)
		}
	}
	timeout := transport.CallTimeout
	if len(f.destinations) > 0 {
		timeout = refreshTimeout
	}
	ctx, cancel := context.WithTimeout(f.client.GetContext(), timeout)
	defer cancel()
	replies := f.client.SendToNodes(view, nodes, &wire.ListBackupServices{})
	replies.Check = func(response *fanout.Response) error {
		list, err := wire.GetBody[*wire.BackupServiceList](&response.Reply)
		if err == nil {
			services = list.Services
		}
		return err
	}
	if replies.AwaitCondition(ctx, func() bool { return len(services) > 0 }) {
		return services, nil
	}
	return nil, replies.AwaitSuccesses(ctx, len(nodes))
}

// dispatchBatches gives the batches of one database to the member of each group that has the highest rank, and releases them.
func dispatchBatches(destinations []*destination, name string, batches []batch) {
	var chosen *destination
	var chosenRank uint64
	for index, d := range destinations {
		if rank := wire.RankBackupMember(name, d.service.Member); d.acceptsName(name) && (chosen == nil || rank > chosenRank) {
			chosen, chosenRank = d, rank
		}
		if chosen != nil && (index+1 == len(destinations) || destinations[index+1].service.Group != d.service.Group) {
			chosen.addBatches(batches)
			chosen = nil
		}
	}
	releaseBatches(batches)
}

// dropExcessBatches gives suspended destinations only the memory that the others do not use.
func (f *Forwarder) dropExcessBatches() {
	var listed, suspended []*destination
	for _, d := range f.destinations {
		if d.suspensionTime.IsZero() {
			listed = append(listed, d)
		} else {
			suspended = append(suspended, d)
		}
	}
	trimDestinations(suspended, maxQueuedSize-trimDestinations(listed, maxQueuedSize))
}

// trimDestinations empties the fullest destinations, so that a slow service causes no gap in the logs of the others. It returns at most maxSize.
func trimDestinations(destinations []*destination, maxSize int) (totalSize int) {
	for {
		totalSize = 0
		for _, d := range destinations {
			totalSize += d.getSize()
		}
		if totalSize <= maxSize {
			// Retained batches get only the remaining memory.
			for _, d := range destinations {
				totalSize += d.trimRetained(maxSize - totalSize)
			}
			return totalSize
		}
		slices.MaxFunc(destinations, func(a, b *destination) int { return cmp.Compare(a.getSize(), b.getSize()) }).dropBatches()
	}
}
