package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	connectTimeout = 3 * time.Second
	// redialDelay is the time for which requests fail at once after a failed dial.
	redialDelay = 100 * time.Millisecond
)

// ClientOptions configures a Client.
type ClientOptions struct {
	// AddressOverrides maps an Endpoint's address to the one to dial instead.
	AddressOverrides map[string]string
	// Revocations, if set, lists the servers to refuse. The client exchanges it with the others.
	Revocations RevocationList
	// GetRenewalDelay, if set, returns how long a new certificate can take to reach the client after its installation.
	GetRenewalDelay func() time.Duration
}

// Client is the Network over TCP. It opens a connection per endpoint and traffic class on first use; see getConnection.
// A panic on one of its goroutines, a Completion's included, closes the connection concerned.
type Client struct {
	tlsConfig   *tls.Config
	options     ClientOptions
	callTimeout time.Duration
	classes     [ClassCount]*classGroup
	counters    trafficCounters
	wakeQueue   wakeQueue
	resumeQueue resumeQueue
	replyReader replyReader

	expectsLockedThreads bool
	handleRevocation     func(error)

	// ctx ends when the client is closed.
	ctx    context.Context
	cancel context.CancelFunc
	dials  sync.WaitGroup

	mutex       sync.RWMutex
	connections map[connectionKey]*clientConnection
	// shortageTime is when the process last lacked the descriptors for a dial.
	shortageTime time.Time
}

type connectionKey struct {
	Endpoint
	class TrafficClass
}

// newConnectionKey omits the registration, because callers with different map versions share a connection.
func newConnectionKey(endpoint Endpoint, class TrafficClass) connectionKey {
	return connectionKey{Endpoint{Address: endpoint.Address, ServerName: endpoint.ServerName}, class}
}

// NewClient returns a client that authenticates with tlsConfig. It contacts nobody yet.
func NewClient(tlsConfig *tls.Config, options ClientOptions) *Client {
	if options.Revocations == nil {
		options.Revocations = noRevocations{}
	}
	c := &Client{
		tlsConfig:   restrictTLSConfig(tlsConfig),
		options:     options,
		callTimeout: CallTimeout,
		connections: map[connectionKey]*clientConnection{},
	}
	c.replyReader.isEnabled = runtime.GOMAXPROCS(0) > 1
	c.ctx, c.cancel = context.WithCancel(context.Background())
	for class := range ClassCount {
		c.classes[class] = newClassGroup(class)
		c.classes[class].recoversPanics = true
	}
	c.classes[ClassBulk].buffers.freeList = make(chan *[]byte, freeBulkBufferCount)
	commits := c.classes[ClassCommit]
	commits.startBatch, commits.finishBatch = c.resumeQueue.startBatch, c.resumeQueue.finishBatch
	// The first processor that a blocking poller may keep is for ClassRead.
	commits.blocksThread = commits.blocksThread && commits.maxPollerCount > 1
	options.Revocations.Subscribe(c.applyRevocations)
	return c
}

// Send implements Network. It fails with wire.StatusOverloaded while too much
// is queued for the server, and with os.ErrDeadlineExceeded after CallTimeout.
func (c *Client) Send(endpoint Endpoint, class TrafficClass, request wire.Message, completion Completion) {
	if queued := c.queueRequest(endpoint, class, request, completion); queued != nil {
		queued.flushFrames()
	}
}

// queueRequest returns the stream to flush, or nil if it has completed the request with an error.
func (c *Client) queueRequest(endpoint Endpoint, class TrafficClass, request wire.Message, completion Completion) *stream {
	key := newConnectionKey(endpoint, class)
	connection, err := c.getConnection(key)
	if err == nil {
		err = connection.startCall(endpoint, request, completion)
	}
	if err != nil {
		completion.Complete(nil, c.describeError(key, err))
		return nil
	}
	return &connection.stream
}

// Close fails the pending calls with net.ErrClosed. A Completion must not call it.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	clear(c.connections)
	c.mutex.Unlock()
	c.dials.Wait()
	for _, group := range c.classes {
		group.stopPollers(net.ErrClosed)
	}
}

func (c *Client) findConnection(key connectionKey) *clientConnection {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.connections[key]
}

// getConnection returns the connection of key, or a substitute while the process has no free descriptors.
func (c *Client) getConnection(key connectionKey) (*clientConnection, error) {
	connection := c.findConnection(key)
	if connection != nil {
		return connection, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	if connection = c.connections[key]; connection != nil {
		return connection, nil
	}
	if connection = c.findSubstituteLocked(key.Endpoint); connection != nil {
		return connection, nil
	}
	connection = newClientConnection(c, key)
	c.connections[key] = connection
	c.dials.Go(func() { c.establishConnection(connection) })
	return connection, nil
}

// removeConnection makes the next request to the endpoint dial again.
func (c *Client) removeConnection(connection *clientConnection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connections[connection.key] == connection {
		delete(c.connections, connection.key)
	}
}

func (c *Client) establishConnection(connection *clientConnection) {
	established, err := c.dialUnrevoked(connection.key)
	if err == nil {
		err = c.classes[connection.key.class].attachStream(&connection.stream, established)
	}
	if err == nil {
		connection.applyRevocations()
		return
	}
	if c.ctx.Err() != nil {
		err = net.ErrClosed
	}
	connection.failCalls(err)
	select {
	case <-time.After(redialDelay):
	case <-c.ctx.Done():
	}
	connection.closeStream(err)
}

func (c *Client) dialLink(key connectionKey) (link, error) {
	dialer := net.Dialer{Timeout: connectTimeout}
	connection, err := dialer.DialContext(c.ctx, "tcp", c.getDialAddress(key.Address))
	if err != nil {
		return link{}, err
	}
	defer limitHandshake(c.ctx, connection)()
	tlsConfig := c.tlsConfig.Clone()
	requireServerName(tlsConfig, key.ServerName)
	certificate, err := c.loadCertificate()
	if err != nil {
		return link{}, err
	}
	tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
	result := link{socket: &socket{Conn: connection, counters: &c.counters}, ownCertificate: certificate.Leaf}
	result.session = tls.Client(result.socket, tlsConfig)
	if err := result.requestClass(key.class, c.options.Revocations); err != nil {
		if errors.Is(err, errRevoked) {
			err = errors.Join(revokedError{certificate.Leaf}, c.receiveRefusal(result))
		}
		return link{}, fmt.Errorf("handshake: %w", err)
	}
	return result, result.socket.detachDescriptor(&c.classes[key.class].buffers)
}

func (c *Client) getDialAddress(address string) string {
	if override, isOverridden := c.options.AddressOverrides[address]; isOverridden {
		return override
	}
	return address
}

func (c *Client) describeError(key connectionKey, err error) error {
	return fmt.Errorf("request to %s: %w", c.getDialAddress(key.Address), err)
}
