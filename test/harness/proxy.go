package harness

import (
	"bytes"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// proxyQueueLength bounds the reads of proxyReadSize bytes that one connection holds.
const (
	proxyQueueLength = 4096
	proxyReadSize    = 64 << 10
)

// Proxy forwards TCP connections, and can hold or delay the bytes in either direction.
type Proxy struct {
	// Address is where the proxy listens.
	Address string
	// Requests carries the bytes from the client to the server, and Replies those in the other direction.
	Requests, Replies Link
}

// Link is one direction of all connections of a Proxy.
type Link struct {
	mutex sync.Mutex
	// released is nil unless the link holds bytes.
	released      chan struct{}
	delay         time.Duration
	heldByteCount int
}

// Hold stops delivery. The proxy still accepts connections and reads bytes.
func (l *Link) Hold() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.released == nil {
		l.released = make(chan struct{})
	}
}

// Release delivers the held bytes in order, also if their sender has closed the connection.
func (l *Link) Release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.released != nil {
		close(l.released)
		l.released, l.heldByteCount = nil, 0
	}
}

// SetDelay delivers the bytes that arrive from now on after delay.
func (l *Link) SetDelay(delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.delay = delay
}

// GetHeldByteCount returns the number of bytes that have arrived since Hold.
func (l *Link) GetHeldByteCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.heldByteCount
}

type proxySegment struct {
	data         []byte
	released     <-chan struct{}
	deliveryTime time.Time
}

func (l *Link) admitSegment(data []byte) proxySegment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.released != nil {
		l.heldByteCount += len(data)
	}
	return proxySegment{bytes.Clone(data), l.released, time.Now().Add(l.delay)}
}

// forwardBytes returns after it has passed on the end of source's stream.
func (l *Link) forwardBytes(destination *net.TCPConn, source io.Reader) {
	segments := make(chan proxySegment, proxyQueueLength)
	go func() {
		defer close(segments)
		buffer := make([]byte, proxyReadSize)
		for {
			size, err := source.Read(buffer)
			segments <- l.admitSegment(buffer[:size])
			if err != nil {
				return
			}
		}
	}()
	for segment := range segments {
		if segment.released != nil {
			<-segment.released
		}
		time.Sleep(time.Until(segment.deliveryTime))
		_, _ = destination.Write(segment.data) // The opposite direction reports a closed destination.
	}
	_ = destination.CloseWrite()
}

// StartProxy starts a proxy for serverAddress that runs until the test ends.
func StartProxy(t testing.TB, serverAddress string) *Proxy {
	t.Helper()
	listener := listenOnLoopback(t)
	proxy := &Proxy{Address: listener.Addr().String()}
	t.Cleanup(proxy.Requests.Release)
	t.Cleanup(proxy.Replies.Release)
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go proxy.serveConnection(client.(*net.TCPConn), serverAddress)
		}
	}()
	return proxy
}

func (p *Proxy) serveConnection(client *net.TCPConn, serverAddress string) {
	defer func() { _ = client.Close() }()
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer func() { _ = server.Close() }()
	var directions sync.WaitGroup
	directions.Go(func() { p.Requests.forwardBytes(server.(*net.TCPConn), client) })
	directions.Go(func() { p.Replies.forwardBytes(client, server) })
	directions.Wait()
}

func listenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}
