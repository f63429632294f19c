package transport_test

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// rawPeer is an independent, blocking implementation of either side of the protocol.
type rawPeer struct {
	testing.TB
	socket  *net.TCPConn
	session *tls.Conn
}

func (f fixture) wrapSocket(socket net.Conn, err error) *rawPeer {
	require.NoError(f, err)
	f.Cleanup(func() { _ = socket.Close() })
	require.NoError(f, socket.SetDeadline(time.Now().Add(testTimeout)))
	return &rawPeer{TB: f, socket: socket.(*net.TCPConn)}
}

func (f fixture) dialTLS(endpoint transport.Endpoint, protocols ...string) *rawPeer {
	peer := f.wrapSocket(net.Dial("tcp", endpoint.Address))
	tlsConfig := f.createTLS(clientPeer)
	tlsConfig.ServerName, tlsConfig.NextProtos = endpoint.ServerName, protocols
	peer.session = tls.Client(peer.socket, tlsConfig)
	return peer
}

// dialRawPeer opens a connection on ClassCommit.
func (f fixture) dialRawPeer(endpoint transport.Endpoint) *rawPeer {
	peer := f.dialTLS(endpoint, wire.ListProtocols()...)
	peer.writeBytes([]byte{byte(transport.ClassCommit)})
	peer.readBytes(1)
	return peer
}

func (f fixture) acceptRawPeer(listener net.Listener) *rawPeer {
	peer := f.wrapSocket(listener.Accept())
	tlsConfig := f.createTLS(nodePeer)
	tlsConfig.NextProtos = wire.ListProtocols()
	peer.session = tls.Server(peer.socket, tlsConfig)
	peer.writeBytes(peer.readBytes(1))
	return peer
}

func (p *rawPeer) writeBytes(data []byte) {
	_, err := p.session.Write(data)
	require.NoError(p, err)
}

func (p *rawPeer) readBytes(size int) []byte {
	data := make([]byte, size)
	_, err := io.ReadFull(p.session, data)
	require.NoError(p, err)
	return data
}

func encodeHeader(payloadSize int, requestID uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(payloadSize)), requestID)
}

func (p *rawPeer) sendFrame(requestID uint64, payload []byte) {
	p.writeBytes(append(encodeHeader(len(payload), requestID), payload...))
}

func (p *rawPeer) sendRequest(requestID uint64, request wire.Message) {
	p.sendFrame(requestID, codec.AppendValue(nil, &wire.Request{Body: request}))
}

func (p *rawPeer) sendSuccess(requestID uint64) {
	p.sendFrame(requestID, codec.AppendValue(nil, &wire.Reply{}))
}

func (p *rawPeer) receiveFrame() (requestID uint64, payload []byte) {
	payloadSize := binary.LittleEndian.Uint32(p.readBytes(4))
	return binary.LittleEndian.Uint64(p.readBytes(8)), p.readBytes(int(payloadSize))
}

func (p *rawPeer) requireReply(expectedID uint64, expectedStatus wire.Status) {
	p.Helper()
	var reply wire.Reply
	requestID, payload := p.receiveFrame()
	require.NoError(p, codec.DecodeValue(payload, &reply))
	if requestID != expectedID || reply.Status != expectedStatus {
		p.Fatalf("reply %d has status %q, expected reply %d with status %q", requestID, reply.Status, expectedID, expectedStatus)
	}
}

// requireClosed discards input until the other side closes the connection.
func (p *rawPeer) requireClosed() {
	p.Helper()
	if _, err := io.Copy(io.Discard, p.socket); err != nil {
		require.ErrorIs(p, err, unix.ECONNRESET)
	}
}

// waitUntilDelivered returns once the other side's kernel has acknowledged every byte.
func (p *rawPeer) waitUntilDelivered() {
	rawSocket, err := p.socket.SyscallConn()
	require.NoError(p, err)
	waitUntil(p, "the send buffer is empty", func() bool {
		var size int
		require.NoError(p, rawSocket.Control(func(descriptor uintptr) { size, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) }))
		require.NoError(p, err)
		return size == 0
	})
}
