package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/ownership"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

const (
	// The seeds from evictionSeedOffset on have an operator who moves, evicts and suspends. That shortens the
	// sessions, so they are additional: there is one for every seedsPerEvictionSeed others.
	evictionSeedOffset, seedsPerEvictionSeed = 1_500_000_000, 5

	commandProcessPrefix = "command-"
	// unusedAddress is the owner address of no client.
	unusedAddress = "unused"
	// previousProtocolVersion is that of release 0.3.1.
	previousProtocolVersion wire.ProtocolVersion = 5

	fencingCommandsName = "commands that fence an owner"
	refusedAccessesName = "accesses to suspended databases"
	evictedRenewalsName = "renewals of evicted owners"
	abortedCommandsName = "commands that die"
)

func addCommands(createSettings func(generator) settings) func(generator) settings {
	return func(random generator) settings {
		drawn := createSettings(random)
		drawn.HasCommands, drawn.HasOldClients = true, random.drawBool(0.4)
		return drawn
	}
}

func (c *cluster) getClientPeer(name string) transport.Peer {
	if c.HasOldClients && !strings.HasPrefix(name, commandProcessPrefix) {
		return transport.Peer{Role: transport.RoleClient, ProtocolVersion: previousProtocolVersion}
	}
	return transport.Peer{Role: transport.RoleClient}
}

// filterEvictionNotices is a simnet.Filter. It hides from old clients what release 0.3.1 does not receive or understand.
func (c *cluster) filterEvictionNotices(message *simnet.Message) simnet.Action {
	_, isNotice := message.Request.(*wire.WatchLeases)
	if message.Reply != nil {
		if result, isRenewal := message.Reply.Body.(*wire.RenewResult); isRenewal && slices.Contains(result.Statuses, wire.StatusEvicted) {
			c.addCount(evictedRenewalsName, 1)
			isNotice = true
		}
	}
	if isNotice && c.getClientPeer(message.Client).ProtocolVersion == previousProtocolVersion {
		return simnet.Drop
	}
	return simnet.Deliver
}

func isSuspensionError(err error) bool {
	return err != nil && strings.Contains(err.Error(), wire.ErrSuspended.Error())
}

// addAccess records the result of an application's open or read transaction that began at start.
func (c *client) addAccess(model *database, start history.Instant, err error) {
	// An old client's error also lists the refusals of a minority.
	isRefused := errors.Is(err, wire.ErrSuspended) || errors.Is(err, wire.StatusDenied) && isSuspensionError(err)
	if !c.cluster.HasCommands || strings.HasPrefix(c.name, commandProcessPrefix) || err != nil && !isRefused {
		return
	}
	if isRefused {
		c.cluster.addCount(refusedAccessesName, 1)
	}
	model.mutex.Lock()
	defer model.mutex.Unlock()
	model.accesses = append(model.accesses, history.Access{Interval: history.Interval{Start: start, End: c.cluster.takeInstant()}, IsRefused: isRefused})
}

// commandProcess is one run of the operator's program.
type commandProcess struct {
	*client
	*ownership.Controller
}

func (c *cluster) startCommandProcess(random generator) commandProcess {
	started := c.startClient(fmt.Sprint(commandProcessPrefix, c.takeInstant()), volume.ComputeLimits(smallMemoryBudget), random, func(*client) {})
	return commandProcess{started, ownership.New(started.quorumClient, started.manager)}
}

// runCommand records the call of operation in the history of model.
func (p commandProcess) runCommand(model *database, kind history.CommandKind, operation func(context.Context, string) error) error {
	c := p.cluster
	command := history.Command{Interval: history.Interval{Start: c.takeInstant()}, Kind: kind}
	err := p.runOperation(fmt.Sprintf("command of kind %d on %s", kind, model.name), 3*c.Lease, func() error { return operation(p.ctx, model.name) })
	command.End, command.IsSuccessful = c.takeInstant(), err == nil
	p.logger.Info("command", "database", model.name, "result", fmt.Sprintf("%+v", command))
	if err == nil && kind != history.Resume {
		c.addCount(fencingCommandsName, 1)
	}
	model.mutex.Lock()
	defer model.mutex.Unlock()
	model.commands = append(model.commands, command)
	return err
}

func (p commandProcess) moveDatabase(model *database, address string) error {
	move := func(ctx context.Context, name string) error { return p.MoveDatabase(ctx, name, address) }
	if address == unusedAddress {
		return p.runCommand(model, history.Evict, move)
	}
	return p.runOperation("move "+model.name, 3*p.cluster.Lease, func() error { return move(p.ctx, model.name) })
}

// runCommands returns when w.ctx has ended.
func (w *workload) runCommands(random generator) {
	c := w.cluster
	for clock.Sleep(w.ctx, random.drawDuration(4*time.Second, 3)) == nil {
		p, model := c.startFaultyCommandProcess(random), drawElement(random, c.databases...)
		// The history has the outcomes, and runOperation checks the errors.
		switch address := drawElement(random, w.listClients()...).name; random.IntN(8) {
		case 0:
			_ = p.moveDatabase(model, unusedAddress)
		case 1, 2:
			_ = p.moveDatabase(model, address)
		case 3:
			_ = p.runOperation("evict "+address, 3*c.Lease, func() error { return p.EvictAddress(p.ctx, model.name, address) }, quorum.ErrOwnerSpared)
		case 4, 5:
			_ = p.runCommand(model, history.Evict, p.EvictOwner)
		case 6:
			_ = p.runCommand(model, history.Resume, p.ResumeDatabase)
		default:
			_ = p.runCommand(model, history.Suspend, p.SuspendDatabase)
			_ = clock.Sleep(w.ctx, random.drawDuration(6*time.Second, 2))
			p.killProcess()
			p = c.startFaultyCommandProcess(random)
			_ = p.runCommand(model, history.Resume, p.ResumeDatabase)
		}
		p.killProcess()
	}
}

// startFaultyCommandProcess kills or pauses a third of the processes, in the middle of their requests of one type.
func (c *cluster) startFaultyCommandProcess(random generator) commandProcess {
	p := c.startCommandProcess(random)
	if !random.drawBool(0.33) {
		return p
	}
	messageType := drawElement[wire.Message](random, &wire.Handover{}, &wire.Evict{}, &wire.Acquire{}, &wire.Append{}, &wire.Append{}, &wire.Release{}).GetType()
	remainingCount, pause := 1+random.IntN(9), random.drawDuration(2*p.cluster.Lease, 2)*time.Duration(random.IntN(2))
	ctx, startFault := context.WithCancel(p.ctx)
	removeFilter := p.cluster.network.AddFilter(func(message *simnet.Message) simnet.Action {
		if message.Client != p.name || message.Reply != nil || message.Request.GetType() != messageType {
			return simnet.Deliver
		}
		if remainingCount--; remainingCount >= 0 {
			return simnet.Deliver
		}
		if startFault(); pause == 0 {
			return simnet.Drop
		}
		return simnet.Deliver
	})
	p.cluster.processes.Go(func() {
		<-ctx.Done()
		switch removeFilter(); {
		case p.ctx.Err() != nil:
		case pause == 0:
			p.cluster.addCount(abortedCommandsName, 1)
			p.killProcess()
		default:
			p.pausedTime.Add(int64(pause))
			p.Pause()
			time.Sleep(pause)
			p.Resume()
		}
	})
	return p
}

// resumeDatabases follows the faults and runCommands. The sessions that remain must then be free of every eviction and reservation.
func (w *workload) resumeDatabases(random generator) {
	c := w.cluster
	c.requireSuccess("drain the network", clock.Sleep(c.ctx, maxMessageAge+c.Lease))
	p := c.startCommandProcess(random)
	defer p.killProcess()
	for _, model := range c.databases {
		c.requireSuccess("resume "+model.name, c.waitUntil(func() error {
			if err := p.runCommand(model, history.Resume, p.ResumeDatabase); !errors.Is(err, quorum.ErrNotFound) {
				return err
			}
			return nil
		}))
	}
}
