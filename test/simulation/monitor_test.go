package simulation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/monitor/monitortest"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	monitorCount   = 2
	mapSaveLatency = 2 * time.Millisecond
)

// monitorSet runs the monitors on one map store, which stands for etcd.
type monitorSet struct {
	// omitsPassiveMembers makes each change start as below cluster version 4, or as in a restored map.
	omitsPassiveMembers atomic.Bool
	cluster             *cluster
	initialMap          *placement.Map
	store               monitortest.MemoryStore
	emptyStore          func()
	endpoints           []transport.Endpoint
	// terms holds the leader term that each monitor believes it has, or 0.
	terms    [monitorCount]atomic.Uint64
	lastTerm atomic.Uint64
	// startCount gives each process its own seed.
	startCount atomic.Uint64
	// losesSaveReply makes the next save fail after it has taken effect.
	losesSaveReply atomic.Bool

	// mapsByVersion holds every *placement.Map that was saved.
	mapsByVersion sync.Map

	mutex     sync.Mutex
	random    generator
	processes []*process
}

func startMonitors(c *cluster, initialMap *placement.Map, random generator) *monitorSet {
	set := &monitorSet{cluster: c, initialMap: initialMap, random: random}
	set.emptyStore = set.store.TakeSnapshot()
	for index := range monitorCount {
		set.endpoints = append(set.endpoints, transport.Endpoint{Address: fmt.Sprintf("monitor-%d", index), ServerName: transport.AnyMonitorName})
	}
	set.startProcesses()
	return set
}

// startProcesses starts all monitors, unless they run, and elects a random one.
func (s *monitorSet) startProcesses() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.processes != nil {
		return
	}
	for index, endpoint := range s.endpoints {
		run := func(p *process) {
			running := monitor.New(monitor.Options{
				Store: monitorStore{s, &s.terms[index]}, InitialMap: s.initialMap, Timeouts: s.cluster.Timeouts,
				Seed: s.startCount.Add(1), Network: p, Logger: newLogger(endpoint.Address),
			})
			p.Serve(running)
			running.Run(p.ctx)
		}
		s.processes = append(s.processes, s.cluster.startProcess(endpoint.Address, transport.Peer{Role: transport.RoleMonitor}, s.random, run))
	}
	s.electLeader(s.random.IntN(monitorCount))
	s.deposeOldLeaders()
}

func (s *monitorSet) killProcesses() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, running := range s.processes {
		running.killProcess()
	}
	s.processes = nil
}

// electLeader starts a new term. The previous leader does not learn of it until deposeOldLeaders.
func (s *monitorSet) electLeader(index int) { s.terms[index].Store(s.lastTerm.Add(1)) }

func (s *monitorSet) deposeOldLeaders() {
	for index := range s.terms {
		if term := s.terms[index].Load(); term != s.lastTerm.Load() {
			s.terms[index].CompareAndSwap(term, 0)
		}
	}
}

func (s *monitorSet) getMap() *placement.Map {
	if latest, _ := s.store.LoadMap(s.cluster.ctx); latest != nil {
		return latest
	}
	return s.initialMap
}

func (s *monitorSet) getGroupAt(index placement.GroupIndex, generation uint64) *placement.Group {
	saved, _ := s.mapsByVersion.Load(generation)
	return saved.(*placement.Map).Groups[index]
}

// monitorStore is one monitor's view of the map store.
type monitorStore struct {
	set  *monitorSet
	term *atomic.Uint64
}

func (s monitorStore) GetLeaderTerm() uint64 { return s.term.Load() }

func (s monitorStore) LoadMap(ctx context.Context) (*placement.Map, error) {
	return s.set.store.LoadMap(ctx)
}

func (s monitorStore) LoadDiskRecords(ctx context.Context) (wire.DiskRecords, error) {
	return s.set.store.LoadDiskRecords(ctx)
}

func (s monitorStore) AddDiskRecords(ctx context.Context, records wire.DiskRecords) error {
	if err := clock.Sleep(ctx, mapSaveLatency); err != nil {
		return err
	}
	return s.set.store.AddDiskRecords(ctx, records)
}

func (s monitorStore) SaveMap(ctx context.Context, previous, next *placement.Map) error {
	for _, group := range next.Groups {
		if group.IsNewMemberPassive && s.set.omitsPassiveMembers.Load() {
			group.IsNewMemberPassive = false
		}
	}
	if err := clock.Sleep(ctx, mapSaveLatency); err != nil {
		return err
	}
	if err := s.set.store.SaveMap(ctx, previous, next); err != nil {
		return err
	}
	s.set.mapsByVersion.Store(next.Version, next)
	s.set.cluster.checkOldDisks(next)
	for _, group := range next.CreateUpdate(previous.GetVersion()).Groups {
		s.set.cluster.logger.Info("saved group", "row", fmt.Sprintf("%+v", group))
	}
	if s.set.losesSaveReply.Swap(false) {
		return errors.New("simulated loss of the map store's reply")
	}
	return nil
}
