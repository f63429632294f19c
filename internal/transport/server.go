package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumice-fleetworks/picket/internal/platform/quota"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const acceptRetryDelay = 100 * time.Millisecond

// Server passes the requests of authenticated peers to a Handler.
type Server struct {
	tlsConfig *tls.Config
	handler   Handler
	logger    *slog.Logger
	// logLimiter keeps a misconfigured peer from flooding the log.
	logLimiter *rate.Limiter
	classes    [ClassCount]*classGroup

	revocations  RevocationList
	handshakes   *evictionSet[handshakeSource, net.Conn]
	frameBudget  *frameBudget
	writeBudgets *writeBudgets
	// clientConnections counts the connections of RoleClient by identity.
	clientConnections *quota.Pool[string]
	// probeLimiter spaces the calls of closeDeadConnections.
	probeLimiter rate.Sometimes

	counters                                          trafficCounters
	acceptedCount, rejectedCount, invalidRequestCount atomic.Uint64

	// ctx ends when the server is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// mutex orders the start of Serve and of other tasks with Close.
	mutex sync.Mutex
	tasks sync.WaitGroup
}

// NewServer returns a server that authenticates with tlsConfig. logger may be nil.
func NewServer(tlsConfig *tls.Config, handler Handler, logger *slog.Logger) *Server {
	s := &Server{
		tlsConfig:    restrictTLSConfig(tlsConfig),
		handler:      handler,
		logger:       cmp.Or(logger, slog.New(slog.DiscardHandler)),
		logLimiter:   rate.NewLimiter(1, 10),
		revocations:  noRevocations{},
		handshakes:   newEvictionSet[handshakeSource, net.Conn](getHandshakeLimit()),
		frameBudget:  newFrameBudget(),
		writeBudgets: newWriteBudgets(),

		clientConnections: quota.NewPool[string](getClientConnectionLimit()),
		probeLimiter:      rate.Sometimes{Interval: acknowledgementTimeout},
	}
	s.tlsConfig.GetConfigForClient = s.recordClientHello
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for class := range ClassCount {
		s.classes[class] = newClassGroup(class)
		s.classes[class].finishBatch = func() { handler.FinishBatch(class) }
	}
	// A second poller would find a flush running, and so would wake for every request.
	commits := s.classes[ClassCommit]
	commits.maxHelperCount, commits.maxPollerCount = min(runtime.GOMAXPROCS(0), maxPollersPerClass)-1, 1
	commits.readsTwice = true
	// The remaining processors are for commits, checkpoints and folds.
	reads := s.classes[ClassRead]
	reads.reportLoad, reads.maxPollerCount = reads.balanceLoad, max(runtime.GOMAXPROCS(0)*5/8, 1)
	// Without blocksThread, the Go runtime's poller would wake a thread for each request that arrives during the delay.
	renewals := s.classes[ClassRenewal]
	renewals.batchDelay, renewals.blocksThread, renewals.maxPollerCount = RenewalBatchDelay, true, 1
	return s
}

// Serve accepts TCP connections until Close, which closes listener and makes Serve return nil.
func (s *Server) Serve(listener net.Listener) error {
	s.mutex.Lock()
	if s.ctx.Err() != nil {
		s.mutex.Unlock()
		return listener.Close()
	}
	s.tasks.Add(1)
	s.mutex.Unlock()
	defer s.tasks.Done()
	// A second Close of a listener only reports that it is closed.
	closeListener := sync.OnceFunc(func() { _ = listener.Close() })
	defer closeListener()
	defer context.AfterFunc(s.ctx, closeListener)()

	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			s.admitConnection(connection)
		case s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept connections: %w", err)
		default:
			// The process or the kernel is out of descriptors or memory for now.
			s.logFailure("cannot accept a connection", listener.Addr(), err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// Close closes the listeners and connections. The Handler is not called after
// Close returns, and replies that it still queues are discarded.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.tasks.Wait()
	for _, group := range s.classes {
		group.stopPollers(net.ErrClosed)
	}
}

// GetCounters returns the totals since the server started.
func (s *Server) GetCounters() []wire.Counter {
	return []wire.Counter{
		{Name: "network_received_bytes", Value: s.counters.receivedBytes.Load()},
		{Name: "network_sent_bytes", Value: s.counters.sentBytes.Load()},
		{Name: "network_read_calls", Value: s.counters.readCalls.Load()},
		{Name: "network_write_calls", Value: s.counters.writeCalls.Load()},
		{Name: "accepted_connections", Value: s.acceptedCount.Load()},
		{Name: "rejected_connections", Value: s.rejectedCount.Load()},
		{Name: "malformed_requests", Value: s.invalidRequestCount.Load()},
	}
}

func (s *Server) establishConnection(connection net.Conn) {
	defer limitHandshake(s.ctx, connection)()
	// A peer that closes without sending anything is a port probe.
	if err := s.acceptLink(connection); err != nil && !errors.Is(err, io.EOF) {
		s.rejectedCount.Add(1)
		s.logFailure("rejected a connection", connection.RemoteAddr(), err)
	}
}

func (s *Server) acceptLink(connection net.Conn) (err error) {
	accepted := link{socket: &socket{Conn: connection, counters: &s.counters, maxHandshakeSize: maxClientHandshakeSize}}
	accepted.session = tls.Server(accepted.socket, s.tlsConfig)
	peer, class, err := accepted.acceptClass()
	if err != nil {
		return fmt.Errorf("handshake: %w", err)
	}
	releaseQuota, err := s.acquireConnection(peer)
	if err != nil {
		_, _ = accepted.session.Write([]byte{refusedClass}) // The connection is closed in either case.
		return err
	}
	defer func() {
		if err != nil {
			releaseQuota()
		}
	}()
	if err := s.confirmClass(accepted, peer, class); err != nil {
		return fmt.Errorf("handshake: %w", err)
	}
	group := s.classes[class]
	if err := accepted.socket.detachDescriptor(&group.buffers); err != nil {
		return err
	}
	s.acceptedCount.Add(1)
	established := newServerConnection(s, class, peer, connection.RemoteAddr())
	established.releaseQuota = releaseQuota
	// The revocations precede every reply, so a node has them before its first map.
	established.queueRevocations()
	if err := group.attachStream(&established.stream, accepted); err != nil {
		return err
	}
	// A revocation that has arrived since confirmClass did not find this connection.
	established.applyRevocations()
	return nil
}

// confirmClass ends the handshake with the echo of traffic class, or with a refusal.
func (s *Server) confirmClass(accepted link, peer Peer, class TrafficClass) error {
	answer := []byte{byte(class)}
	refusal := s.revocations.CheckCertificate(accepted.certificate)
	if refusal != nil {
		answer = append([]byte{revokedClass}, s.encodeRevocations(peer, class)...)
	}
	_, err := accepted.session.Write(answer)
	return cmp.Or(refusal, err)
}

// startTask runs task on a goroutine that Close waits for, unless the server is closed.
func (s *Server) startTask(task func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() == nil {
		s.tasks.Go(task)
	}
}

func (s *Server) logFailure(message string, address net.Addr, err error) {
	if s.ctx.Err() == nil && s.logLimiter.Allow() {
		s.logger.Warn(message, "address", address.String(), "error", err)
	}
}
