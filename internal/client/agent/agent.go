// Package agent owns databases for all processes of a user that open them with share=host, which are its workers.
// It is the second transport between the glue and the engine, and has no logic of databases. See docs/design/agent.md.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
)

const (
	heartbeatInterval    = engineabi.HeartbeatMilliseconds * time.Millisecond
	claimRemovalInterval = time.Second
	pollInterval         = 10 * time.Millisecond
)

// Options configures an agent.
type Options struct {
	// Directory is the absolute path of the private directory.
	Directory string
	// IdleTimeout, unless it is 0, ends an agent that has had no worker for that long.
	IdleTimeout time.Duration
	// InheritsEndpoint marks the process that StartDetached starts.
	InheritsEndpoint bool
}

type server struct {
	Options
	claims     *claimFiles
	mutex      sync.Mutex
	sessions   map[*session]bool
	isDraining bool
	// activityTime is that of the last start or end of a session.
	activityTime time.Time
}

// Run serves workers until ctx ends, the agent is idle, or its directory is deleted. It then releases all leases. The process must exit afterwards.
func Run(ctx context.Context, options Options) (err error) {
	var own endpoint
	if options.InheritsEndpoint {
		own = inheritEndpoint()
	} else if own, err = createEndpoint(options.Directory); err != nil {
		return err
	}
	defer own.closeFiles()
	if err := own.lock.Truncate(0); err != nil {
		return err
	}
	_, writeErr := fmt.Fprintln(own.lock, os.Getpid())
	listener, err := net.FileListener(own.listener)
	if err := cmp.Or(writeErr, err, own.listener.Close()); err != nil {
		return err
	}
	if !options.InheritsEndpoint {
		if err := os.WriteFile(filepath.Join(options.Directory, supervisedName), nil, 0o600); err != nil {
			return err
		}
	}
	s := &server{Options: options, claims: findClaimFiles(options.Directory), sessions: map[*session]bool{}, activityTime: time.Now()}
	lineageFile, err := os.OpenFile(filepath.Join(options.Directory, lineagesName), os.O_RDWR|os.O_CREATE, 0o600)
	if err := cmp.Or(err, engine.BecomeAgent(s.claims, lineageFile)); err != nil {
		return err
	}
	defer s.claims.removeEndedWorkers()
	go s.acceptWorkers(listener)
	removalTime := time.Now()
	// Without its lock file a second agent could start, which would compete with this one for the leases.
	for ticks := time.Tick(heartbeatInterval); ctx.Err() == nil && !s.isIdle() && isAtPath(own.lock, filepath.Join(s.Directory, lockName)); {
		select {
		case <-ctx.Done():
		case <-ticks:
			if time.Since(removalTime) >= claimRemovalInterval {
				s.claims.removeEndedWorkers()
				removalTime = time.Now()
			}
			if engine.MaintainDatabases(); options.InheritsEndpoint {
				limitLog()
			}
		}
	}
	err = listener.Close()
	s.drainSessions()
	return err
}

func (s *server) isIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.IdleTimeout > 0 && len(s.sessions) == 0 && time.Since(s.activityTime) >= s.IdleTimeout
}

func (s *server) acceptWorkers(listener net.Listener) {
	for {
		switch socket, err := listener.Accept(); {
		case err == nil:
			go s.serveWorker(socket.(*net.UnixConn))
		case errors.Is(err, net.ErrClosed):
			return
		default:
			engine.GetLogger().Warn("cannot accept a worker", "error", err)
			time.Sleep(heartbeatInterval)
		}
	}
}

func (s *server) listSessions() []*session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.sessions))
}

func (s *server) addSession(added *session) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDraining {
		s.sessions[added] = true
	}
	return !s.isDraining
}

func (s *server) removeSession(removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, removed)
	s.activityTime = time.Now()
}

func (s *server) serveWorker(socket *net.UnixConn) {
	defer func() { _ = socket.Close() }()
	current, err := createSession(socket, s.Directory, s.claims)
	if err != nil {
		_, _ = socket.Write([]byte(err.Error())) // The worker may have ended.
		return
	}
	defer current.freeResources()
	if s.addSession(current) { // Otherwise the worker tries the next agent.
		defer s.removeSession(current)
		current.serveRequests()
	}
}
