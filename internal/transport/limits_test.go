package transport_test

import (
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// writeOnlyConnection makes a TLS client stop after its ClientHello.
type writeOnlyConnection struct{ net.Conn }

func (writeOnlyConnection) Read([]byte) (int, error) { return 0, io.EOF }

// deadlineFreeListener disables the handshake timeout, so that a client which waits for it fails.
type deadlineFreeListener struct{ net.Listener }

type deadlineFreeConnection struct{ *net.TCPConn }

func (deadlineFreeConnection) SetDeadline(time.Time) error { return nil }

func (l deadlineFreeListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return deadlineFreeConnection{connection.(*net.TCPConn)}, nil
}

func TestUnauthenticatedConnectionsDoNotDelayClients(t *testing.T) {
	const connectionCount = 1500
	for name, sendPrefix := range map[string]func(net.Conn){
		"silent":   func(net.Conn) {},
		"one byte": func(connection net.Conn) { _, _ = connection.Write([]byte{22}) },
		"ClientHello": func(connection net.Conn) {
			_ = tls.Client(writeOnlyConnection{connection}, &tls.Config{
				ServerName: transport.AnyNodeName, NextProtos: wire.ListProtocols(), CurvePreferences: []tls.CurveID{tls.CurveP256},
			}).Handshake()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			listener, endpoint := f.openListener()
			f.serveListener(deadlineFreeListener{listener}, f.createTLS(nodePeer), echoHandler)
			otherHost := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
			slowClient := f.wrapSocket(otherHost.Dial("tcp", endpoint.Address))
			for range connectionCount {
				sendPrefix(f.wrapSocket(net.Dial("tcp", endpoint.Address)).socket)
			}
			require.NoError(t, f.callServer(f.createClient(), endpoint))

			tlsConfig := f.createTLS(clientPeer)
			tlsConfig.ServerName, tlsConfig.NextProtos = endpoint.ServerName, wire.ListProtocols()
			require.NoError(t, tls.Client(slowClient.socket, tlsConfig).Handshake(), "the oldest connection is from another host")
		})
	}
}

func measureLiveHeap() int {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// startIncompleteFrames returns once the server has read the header of a frame on each of connectionCount connections.
func (f fixture) startIncompleteFrames(endpoint transport.Endpoint, connectionCount, payloadSize int) {
	tlsConfig := f.createTLS(clientPeer)
	tlsConfig.ServerName, tlsConfig.NextProtos = endpoint.ServerName, wire.ListProtocols()
	tlsConfig.CurvePreferences = []tls.CurveID{tls.CurveP256}
	for range connectionCount {
		peer := f.wrapSocket(net.Dial("tcp", endpoint.Address))
		peer.session = tls.Client(peer.socket, tlsConfig)
		peer.writeBytes([]byte{byte(transport.ClassCommit)})
		peer.readBytes(1)
		// The server reads the second header before it sends its refusal of the empty frame.
		peer.writeBytes(append(encodeHeader(0, 1), encodeHeader(payloadSize, 2)...))
		peer.requireReply(1, wire.StatusInvalid)
	}
}

func TestIncompleteFramesTakeBoundedMemory(t *testing.T) {
	const maxHeapGrowth = 160 << 20
	for name, testCase := range map[string]struct{ connectionCount, payloadSize int }{
		"large": {200, wire.MaxMessageSize},
		"small": {3000, 64 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, endpoint := f.startServer(echoHandler)
			initialSize := measureLiveHeap()
			f.startIncompleteFrames(endpoint, testCase.connectionCount, testCase.payloadSize)
			growth := measureLiveHeap() - initialSize
			t.Logf("the heap grew by %d MiB", growth>>20)
			require.Less(t, growth, maxHeapGrowth)
			for _, peer := range []transport.Peer{nodePeer, clientPeer} {
				client := f.createClientWithTLS(f.createTLS(peer))
				require.NoError(t, f.callServer(client, endpoint))
				require.NoError(t, receiveValue(t, startCall(client, endpoint, transport.ClassBulk, createChunk(wire.MaxPayloadSize, 1))))
			}
		})
	}
}

func TestLargeFramesAboveTheMemoryLimitWaitAndComplete(t *testing.T) {
	const connectionCount = 24
	f := newFixture(t)
	_, endpoint := f.startServer(echoHandler)
	payload := make([]byte, wire.MaxMessageSize)
	var peers []*rawPeer
	for range connectionCount {
		peer := f.dialRawPeer(endpoint)
		peer.writeBytes(encodeHeader(len(payload), 1))
		peers = append(peers, peer)
	}
	var writers sync.WaitGroup
	defer writers.Wait()
	for _, peer := range peers {
		writers.Go(func() { _, _ = peer.session.Write(payload) }) // A failed write gets no reply.
	}
	for _, peer := range peers {
		peer.requireReply(1, wire.StatusInvalid)
	}
}

func TestUnauthenticatedConnectionsLeaveMostDescriptors(t *testing.T) {
	const descriptorLimit = 512
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	f := newFixture(t)
	listener, endpoint := f.openListener()
	f.serveListener(deadlineFreeListener{listener}, f.createTLS(nodePeer), echoHandler)
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &original))
	oldest := f.wrapSocket(net.Dial("tcp", endpoint.Address))
	for range descriptorLimit / 4 {
		f.wrapSocket(net.Dial("tcp", endpoint.Address))
	}
	_, err := oldest.socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
