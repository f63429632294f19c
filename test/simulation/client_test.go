package simulation

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
)

const (
	// smallMemoryBudget makes transactions of a few blocks spill and use chunks, and the cache evict.
	smallMemoryBudget = 256 << 10
	// operationTimeout is the bound of P4 on one operation, apart from pauses and waiting for a lease.
	operationTimeout = 40 * time.Second
)

// client is one application process.
type client struct {
	*process
	cluster      *cluster
	name         string
	logger       *slog.Logger
	quorumClient *quorum.Client
	manager      *volume.Manager
	// pausedTime is the total duration of the pauses that have ended.
	pausedTime atomic.Int64

	mutex    sync.Mutex
	sessions []*session
}

// startClient calls run, and then waits for the process to be killed.
func (c *cluster) startClient(name string, limits volume.Limits, random generator, run func(*client)) *client {
	options := c.clientOptions
	options.Seed, options.Host, options.Logger = random.Uint64(), name, newLogger(name)
	for _, row := range c.monitors.getMap().Nodes {
		options.Seeds = append(options.Seeds, transport.Endpoint{Address: row.Address, ServerName: transport.AnyNodeName})
	}
	started := &client{cluster: c, name: name, logger: options.Logger}
	isStarted := make(chan struct{})
	c.startProcess(name, c.getClientPeer(name), random, func(p *process) {
		options.Network, options.Clock = p, p.clock.readTime
		quorumClient := quorum.NewClient(options)
		defer quorumClient.Close()
		started.process, started.quorumClient = p, quorumClient
		volumeOptions := volume.Options{Limits: limits, TemporaryDirectory: c.spillDirectory, Logger: options.Logger}
		if c.HasDiskCaches {
			volumeOptions.DiskCache = c.startDiskCache(p.ctx, quorumClient, random)
			defer func() { c.addCount("disk cache hits", volumeOptions.DiskCache.GetStatus().HitCount) }()
		}
		started.manager = volume.NewManager(quorumClient, volumeOptions)
		defer started.manager.Close()
		close(isStarted)
		run(started)
		<-p.ctx.Done()
		started.closeSessions()
	})
	<-isStarted
	return started
}

func (c *client) closeSessions() {
	c.mutex.Lock()
	sessions := c.sessions
	c.mutex.Unlock()
	for _, opened := range sessions {
		_ = opened.volume.Close(c.ctx) // The process is dead, so this only ends goroutines.
	}
}

// runOperation checks that operation takes bounded time, and fails only in the ways that P4 allows, or with one of extraErrors.
func (c *client) runOperation(description string, extraTime time.Duration, operation func() error, extraErrors ...error) error {
	start, pausedTime := time.Now(), c.pausedTime.Load()
	err := operation()
	if elapsed := time.Since(start) - time.Duration(c.pausedTime.Load()-pausedTime); elapsed > operationTimeout+extraTime {
		c.cluster.reportFailure("%s: %s took %v, expected at most %v (P4)", c.name, description, elapsed, operationTimeout+extraTime)
	}
	if err == nil {
		return nil
	}
	c.logger.Info(description, "start", formatTime(start), "error", err)
	isLimitError := errors.Is(err, wire.StatusSizeLimit) && len(c.cluster.monitors.getMap().Limits.Rows) > 0
	isAllowed := isLimitError || c.cluster.HasCommands && isSuspensionError(err) || c.cluster.HasIncidents && isDamageError(err) || slices.ContainsFunc(append(extraErrors, quorum.ErrLocked, quorum.ErrNotFound, quorum.ErrUnavailable, quorum.ErrFailed, quorum.ErrUnknownOutcome, wire.StatusShardAhead),
		func(allowed error) bool { return errors.Is(err, allowed) })
	if errors.Is(err, errWrongContent) || errors.Is(err, history.ErrWrongState) ||
		c.ctx.Err() == nil && (!isAllowed || errors.Is(err, volume.ErrCorrupt)) {
		c.cluster.reportFailure("%s: %s: %v", c.name, description, err)
	}
	return err
}

// session is one successful open. It compares every read with the model, and records the history.
type session struct {
	client *client
	model  *database
	volume *volume.Volume
	record *history.Open
	// state and content are those of the last acknowledged commit. content is immutable.
	state   history.State
	content []byte
	// unsettled is the commit whose outcome the session can still learn, or nil.
	unsettled           *unsettledCommit
	isHandoverRequested atomic.Bool
}

// openSession also reads the state of the database. If that fails it closes the volume again.
func (c *client) openSession(model *database, options quorum.OpenOptions) (*session, error) {
	s := &session{client: c, model: model, record: &history.Open{Client: c.name, Creates: options.Creates, Initial: history.Unread}}
	extraTime := c.cluster.Lease
	if options.LockTimeout != nil {
		extraTime += *options.LockTimeout
	}
	options.NotifyHandoverRequest = func() { s.isHandoverRequested.Store(true) }
	model.addOpen(s.record)
	s.record.Start = c.cluster.takeInstant()
	startTime := time.Now()
	err := c.runOperation("open "+model.name, extraTime, func() (err error) {
		if s.volume, err = c.manager.Open(c.ctx, model.name, options); errors.Is(err, quorum.ErrNotFound) {
			return errors.Join(err, c.cluster.losses.checkState(model.name, history.Absent, startTime))
		}
		return err
	})
	s.record.End, s.record.IsNotFound = c.cluster.takeInstant(), errors.Is(err, quorum.ErrNotFound)
	if c.addAccess(model, s.record.Start, err); err != nil {
		return nil, err
	}
	s.record.Epoch = s.volume.GetStatus().Epoch
	c.cluster.observer.addOpen(model.name, s.record.Epoch)
	c.mutex.Lock()
	c.sessions = append(c.sessions, s)
	c.mutex.Unlock()
	if err := s.runOperation("read the header", s.readState); err != nil {
		return nil, errors.Join(err, s.closeSession())
	}
	c.logger.Info("opened "+model.name, "epoch", s.record.Epoch, "state", s.state, "size", len(s.content))
	c.cluster.checkSuccess(c.name+": open "+model.name, c.cluster.losses.checkState(model.name, s.state, startTime))
	c.cluster.addCount("opens", 1)
	c.cluster.countProof(model.name, s.volume)
	c.cluster.recordPosition(model.name, s.volume, s.content)
	return s, nil
}

func (s *session) runOperation(description string, operation func() error) error {
	return s.client.runOperation(s.model.name+": "+description, 0, operation)
}

func (s *session) readState() (err error) {
	header := make([]byte, headerSize)
	if _, err := s.volume.ReadAt(header, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if s.state, s.content, err = s.model.findState(header); err != nil {
		return err
	}
	s.record.Initial = s.state
	if size := s.volume.GetSize(); size != int64(len(s.content)) {
		return fmt.Errorf("%w: state %d has size %d, expected %d", errWrongContent, s.state, size, len(s.content))
	}
	return nil
}

func (s *session) checkLease() error {
	start := s.client.cluster.takeInstant()
	err := s.runOperation("check the lease", s.volume.CheckLease)
	if err == nil {
		s.record.LastLeaseCheck = start
	}
	return err
}

func (s *session) verifyRange(offset, size int, versions ...[]byte) error {
	return s.runOperation("read", func() error { return compareRange(s.volume, offset, size, versions...) })
}

func (s *session) verifyContent() error {
	return s.verifyRange(0, len(s.content)+1, s.content)
}

func (s *session) closeSession() error {
	status := s.volume.GetStatus()
	s.client.cluster.addCount("hedges", status.HedgeCount)
	s.client.cluster.addCount("checkpoints", status.CheckpointCount)
	s.client.cluster.addCount("chunk bytes", status.ChunkBytes)
	s.client.cluster.addCount("fetched blocks", status.FetchedBlockCount)
	s.client.logger.Info("closing " + s.model.name)
	return s.runOperation("close", func() error { return s.volume.Close(s.client.ctx) })
}

// tryHandover reports whether it has closed the session for a requester.
func (s *session) tryHandover() bool {
	if !s.isHandoverRequested.Swap(false) || !s.volume.HandOver(s.client.ctx, func() {}) {
		return false
	}
	s.client.cluster.addCount("handovers", 1)
	return true
}

// deleteDatabase cannot tell a failure to delete from a failure to free the space, so the session must then be closed.
func (s *session) deleteDatabase() error {
	commit := history.Commit{Start: s.client.cluster.takeInstant(), State: history.Absent}
	s.model.noteAttempt(history.Absent, nil)
	s.client.cluster.losses.addAttempt(s, history.Absent)
	err := s.runOperation("delete", func() error { return s.volume.Delete(s.client.ctx) })
	if err == nil {
		commit.Outcome = history.Acknowledged
		s.client.logger.Info("deleted " + s.model.name)
		s.client.cluster.addCount("deletes", 1)
		s.client.cluster.losses.acknowledgeAttempt(s, history.Absent)
	}
	s.record.Commits = append(s.record.Commits, commit)
	return err
}
