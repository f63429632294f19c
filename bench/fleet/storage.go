package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	restartPollInterval = 500 * time.Millisecond
	// statusPollInterval is long, because each status starts an audit, which loads every node.
	statusPollInterval = 4 * time.Second
)

// storageMachine runs the servers of one host, and their faults. Machine 0 also observes the cluster.
type storageMachine struct {
	*machine
	servers []*server
	nodes   map[int]*server
	// operations end with their event.
	operations sync.WaitGroup
}

func (s *storageMachine) setUp(ctx context.Context) {
	s.nodes = map[int]*server{}
	for serverRole, indexes := range s.hosts[s.index].indexes {
		for _, index := range indexes {
			name := deployment.GetServerName(serverRole, index)
			added := &server{name: name, path: s.flags.build.getPath("picket"), arguments: []string{string(serverRole), "--config", s.cluster.directory.GetConfigPath(name)}}
			if s.servers = append(s.servers, added); serverRole == transport.RoleNode {
				s.nodes[index] = added
				s.limitNodeMemory(ctx, s.cluster.getNodePath(index, ".json"))
			}
			s.startServer(ctx, added)
		}
	}
}

func (s *storageMachine) limitNodeMemory(ctx context.Context, configPath string) {
	limits := s.flags.nodeMemory
	if s.reportProblem("set the write buffer", limits.setWriteBuffer(configPath)); limits.pageCachePercent > 0 {
		s.background.Go(func() { s.reportProblem("limit the page cache", limits.limitPageCache(ctx, configPath)) })
	}
}

func (s *storageMachine) startServer(ctx context.Context, target *server) {
	if ctx.Err() == nil {
		s.reportProblem("start "+target.name, target.startProcess(ctx))
	}
}

func (s *storageMachine) startPhase(ctx context.Context, index int) {
	s.restartCrashedServers(ctx)
	if s.index == 0 && s.plan.Phases[index].Event.NodeFault != "" {
		s.background.Go(func() { s.reportProblem("list the groups of the faulty nodes", s.recordFaultyGroups(ctx, index)) })
	}
}

func (s *storageMachine) restartCrashedServers(ctx context.Context) {
	for _, own := range s.servers {
		if err := own.checkProcess(); err != nil && ctx.Err() == nil {
			s.reportProblem("run "+own.name, err)
			s.startServer(ctx, own)
		}
	}
}

// visitFaultyNodes calls visit for those of this machine, with their positions among all faulty nodes.
func (s *storageMachine) visitFaultyNodes(e *event, visit func(position int, node *server)) {
	for position, nodeIndex := range s.plan.listFaultyNodes(e) {
		if node := s.nodes[nodeIndex]; node != nil {
			visit(position, node)
		}
	}
}

func (s *storageMachine) startEvent(ctx context.Context, index int) {
	current := &s.plan.Phases[index]
	startOperation := func(operation func(eventContext context.Context) (isDone bool)) {
		s.operations.Go(func() {
			eventContext, cancel := context.WithDeadline(ctx, s.plan.getTime(current.getEventEnd()))
			defer cancel()
			if operation(eventContext) {
				s.recordOperationEnd(index)
			}
		})
	}
	s.visitFaultyNodes(&current.Event, func(position int, node *server) {
		switch current.Event.NodeFault {
		case faultPause:
			node.sendSignal(syscall.SIGSTOP)
		case faultKill, faultLose:
			node.stopProcess(syscall.SIGKILL)
		case faultRestart:
			startOperation(func(eventContext context.Context) bool {
				isDue := s.waitForRestartTurn(eventContext, s.plan.listFaultyNodes(&current.Event)[:position])
				if isDue {
					node.stopProcess(syscall.SIGTERM)
					s.startServer(ctx, node)
				}
				return isDue
			})
		}
	})
	if s.index == 0 && current.Event.NodeFault == faultLose {
		startOperation(func(eventContext context.Context) bool {
			// An audit that begins at once could still count the lost copies.
			return clock.Sleep(eventContext, time.Second) == nil && waitUntil(eventContext, statusPollInterval, func() bool { return s.hasAllCopies(eventContext) })
		})
	}
}

func (s *storageMachine) endEvent(ctx context.Context, index int) {
	s.operations.Wait()
	e := &s.plan.Phases[index].Event
	s.visitFaultyNodes(e, func(_ int, node *server) {
		switch e.NodeFault {
		case faultPause:
			node.sendSignal(syscall.SIGCONT)
		case faultKill:
			s.startServer(ctx, node)
		}
	})
}

func (*storageMachine) endPhase(int) {}

func (s *storageMachine) finishRun(ctx context.Context) {
	s.restartCrashedServers(ctx)
	s.saveProgress("serving the verification", func(*machineRecord) {})
	_ = clock.Sleep(ctx, s.lingerDuration) // A signal ends the servers earlier.
	for _, own := range s.servers {
		own.stopProcess(syscall.SIGKILL)
	}
}

func (s *storageMachine) recordFaultyGroups(ctx context.Context, phaseIndex int) error {
	client, err := bench.ConnectClient(s.cluster.getClientConfigPath())
	if err != nil {
		return err
	}
	defer client.Close()
	clusterMap, err := client.FetchMap(ctx)
	if err != nil {
		return err
	}
	var groups []int64
	nodes := s.plan.listFaultyNodes(&s.plan.Phases[phaseIndex].Event)
	for _, group := range clusterMap.Groups {
		if slices.ContainsFunc(nodes, func(nodeIndex int) bool {
			_, isMember := group.FindMember(clusterMap.Nodes[nodeIndex].ID)
			return isMember
		}) {
			groups = append(groups, int64(group.Index))
		}
	}
	s.updateRecord(func(record *machineRecord) { record.Phases[phaseIndex].FaultyGroups = groups })
	return nil
}

// waitForRestartTurn waits until the last of earlierNodes has restarted and `picket status` succeeds, as docs/operations.md prescribes.
func (s *storageMachine) waitForRestartTurn(ctx context.Context, earlierNodes []int) bool {
	client, err := bench.ConnectClient(s.cluster.getClientConfigPath())
	if s.reportProblem("connect for a rolling restart", err); err != nil {
		return false
	}
	defer client.Close()
	var initialMap *placement.Map
	hasPredecessorRestarted := func() bool {
		if len(earlierNodes) == 0 {
			return clock.Sleep(ctx, time.Second) == nil // The other machines first read the old boot IDs.
		}
		clusterMap, err := client.FetchMap(ctx)
		initialMap = cmp.Or(initialMap, clusterMap)
		predecessor := earlierNodes[len(earlierNodes)-1]
		return err == nil && clusterMap.Nodes[predecessor].BootID != initialMap.Nodes[predecessor].BootID
	}
	return waitUntil(ctx, restartPollInterval, hasPredecessorRestarted) && waitUntil(ctx, statusPollInterval, func() bool { return s.runPicket(ctx, "status") == nil })
}

func (s *storageMachine) hasAllCopies(ctx context.Context) bool {
	cluster := s.flags.build.fetchStatus(ctx, s.cluster)
	s.printProgress(fmt.Sprintf("%d shards and %d logs have fewer than three copies, %d groups are unverified, and %d shard copies remain",
		cluster.UnderReplicatedShardCount, cluster.UnderReplicatedLogCount, cluster.Groups.Unverified, cluster.StaleShardCount))
	return hasThreeCopies(cluster)
}
