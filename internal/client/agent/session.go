package agent

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/client/blockcache"
	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

// session serves the connections of one worker that have the same configuration.
//
// It ends in one way, whether the worker has ended, has stopped or has sent an invalid call, or the agent exits: its status becomes SessionRevoked,
// and each file is aborted as soon as its running call has ended. A worker that still runs reopens its files in a new session.
type session struct {
	socket    *net.UnixConn
	processID int32 // For the log. It is 0 for a process of another PID namespace.
	// startTime is engineabi.SessionReply.BootTime.
	startTime time.Duration
	ctx       context.Context
	cancel    context.CancelCauseFunc
	worker    *engine.Worker
	cache     *blockcache.Cache
	// credentialPaths names the files that the worker presents.
	credentialPaths config.Credentials

	memory        *sessionMemory
	notifications *os.File
	// channels is replaced when it grows. Only dispatchRequests does that.
	channels atomic.Pointer[[]*channel]
	// servers counts the goroutines of the channels.
	servers sync.WaitGroup
	// released is closed when no file and no reference to a database remains.
	released chan struct{}

	// statusMutex guards status, the agent's own copy, which is SessionClosed before memory is unmapped.
	statusMutex sync.Mutex
	status      uint32
}

func createSession(socket *net.UnixConn, directory string, claims *claimFiles) (_ *session, err error) {
	configPath, processID, holder, err := receiveSessionRequest(socket, directory, claims)
	if err != nil {
		return nil, err
	}
	settings, err := config.LoadClient(configPath)
	if err != nil {
		return nil, err
	}
	credentials, err := receiveCredentials(socket, settings.Credentials)
	if err != nil {
		return nil, err
	}
	s := &session{socket: socket, startTime: clock.ReadBootTime(), processID: processID, released: make(chan struct{}), status: engineabi.SessionActive, credentialPaths: settings.Credentials}
	s.channels.Store(new([]*channel))
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	if s.worker, err = engine.NewWorker(s.ctx, s, holder, settings, configPath, credentials); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.worker.Close()
		}
	}()
	if s.cache, err = s.worker.GetCache(); err != nil {
		return nil, err
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create an eventfd: %w", err)
	}
	s.notifications = os.NewFile(uintptr(descriptor), "eventfd")
	if s.memory, err = createSessionMemory(); err != nil {
		return nil, errors.Join(err, s.notifications.Close())
	}
	for operation := range engineabi.OperationCount {
		s.memory.State.ErrorCodes[operation] = int32(engine.GetErrorCode(operation))
	}
	s.memory.State.PresentsRenewals = !credentials.HasAgentFiles
	s.memory.State.Status.Store(s.status)
	return s, nil
}

func (s *session) freeResources() {
	s.worker.Close()
	s.lowerStatus(engineabi.SessionClosed)
	if err := errors.Join(s.notifications.Close(), s.memory.closeRegions()); err != nil {
		engine.GetLogger().Warn("cannot free a session", "error", err)
	}
}

func (s *session) lowerStatus(status uint32) {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	if status >= s.status {
		return
	}
	if s.status = status; status == engineabi.SessionDraining {
		s.memory.State.Status.CompareAndSwap(engineabi.SessionActive, status) // The worker can revoke the session too.
	} else {
		s.memory.State.Status.Store(status)
	}
}

// IsEnding implements engine.WorkerPeer. It ends the session if the worker has changed its status or closed its socket.
func (s *session) IsEnding() bool {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	if s.status != engineabi.SessionClosed && (s.memory.State.Status.Load() != s.status || isDisconnected(s.socket)) {
		s.cancel(nil)
	}
	return s.ctx.Err() != nil
}

// serveRequests returns when the session has ended and the worker has closed its socket.
func (s *session) serveRequests() {
	disconnected := make(chan struct{})
	go func() {
		s.receiveRenewals()
		s.cancel(nil)
		close(disconnected)
	}()
	cacheFile, indexOffset := s.cache.GetFile()
	info, err := cacheFile.Stat()
	if err == nil {
		err = sendPacket(s.socket, engineabi.SessionReply{CacheSize: info.Size(), CacheIndexOffset: indexOffset, BootTime: int64(s.startTime)}, s.memory.regions[0].File, s.notifications, cacheFile)
	}
	if err != nil {
		s.cancel(err)
	}
	var dispatcher, watcher sync.WaitGroup
	watcher.Go(s.watchCredentials)
	defer watcher.Wait()
	dispatcher.Go(func() { s.cancel(s.awaitRequests()) })
	s.cancel(s.watchWorker())
	if cause := context.Cause(s.ctx); !errors.Is(cause, context.Canceled) {
		engine.GetLogger().Warn("revoked the session of a worker", "process_id", s.processID, "cause", cause)
	}

	s.lowerStatus(engineabi.SessionRevoked)
	_, _ = s.notifications.SetReadDeadline(time.Now()), s.socket.SetWriteDeadline(time.Now()) // Both are open.
	dispatcher.Wait()
	for _, c := range *s.channels.Load() {
		c.stopServers()
	}
	s.servers.Wait()
	s.lowerStatus(engineabi.SessionClosed)
	s.worker.ReleaseDatabases()
	_ = s.socket.CloseWrite() // A worker's exit waits for this, unless the worker has ended.
	close(s.released)
	<-disconnected
}

// watchCredentials ends the session when its certificate is revoked or replaced. The worker then presents the one that it has now.
func (s *session) watchCredentials() {
	for clock.Sleep(s.ctx, engine.CredentialCheckInterval) == nil {
		if err := s.worker.CheckCredentials(); err != nil {
			s.drainSession(engine.CredentialCheckInterval, err)
		}
	}
}

// watchWorker returns nil at the end of the session, or the reason to end it. It counts ticks, so a pause of the agent itself revokes nobody.
func (s *session) watchWorker() error {
	state, ticks := s.memory.State, time.Tick(heartbeatInterval)
	var heartbeatCount uint32
	var silence time.Duration
	for !s.IsEnding() {
		select {
		case <-s.ctx.Done():
			return nil
		case <-ticks:
		}
		state.AgentHeartbeatCount.Add(1)
		if state.NewestRequest.Load() != 0 { // The worker omits the notification if it has overwritten this word.
			_, _ = s.notifications.Write(binary.NativeEndian.AppendUint64(nil, 1))
		}
		s.worker.ReleaseIdleDatabases()
		hasFiles, err := s.worker.CheckFiles()
		if err != nil {
			return err
		}
		if count := state.WorkerHeartbeatCount.Load(); count != heartbeatCount || !hasFiles {
			heartbeatCount, silence = count, 0
		} else if silence += heartbeatInterval; silence > max(s.worker.GetLeaseDuration(), 3*heartbeatInterval) {
			return fmt.Errorf("it has sent no heartbeat for %v", silence)
		}
	}
	return nil
}
