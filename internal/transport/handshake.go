package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const handshakeTimeout = 5 * time.Second

// ErrUntrusted reports that either side of a connection rejected the other's
// certificate. A retry with the same credentials fails in the same way.
var ErrUntrusted = errors.New("certificate is not trusted (from another cluster, expired, revoked, or issued for another name)")

// link is an authenticated connection.
//
// After the TLS handshake the client sends its TrafficClass as one byte, and the server
// echoes it. TLS 1.3 verifies the client's certificate after the client's last
// message, so the echo is what confirms that the server has accepted it.
type link struct {
	socket  *socket
	session *tls.Conn
	// certificate is the other side's.
	certificate *x509.Certificate
	// ownCertificate is the one that a client has presented.
	ownCertificate *x509.Certificate
	// version is the newest one that both sides support.
	version wire.ProtocolVersion
}

// restrictTLSConfig returns a copy of config with the settings that the protocol requires.
func restrictTLSConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.MinVersion = tls.VersionTLS13
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.NextProtos = wire.ListProtocols()
	config.SessionTicketsDisabled = true
	config.DynamicRecordSizingDisabled = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := wire.ParseProtocol(state.NegotiatedProtocol)
		return err
	}
	return config
}

// limitHandshake makes I/O on connection fail after handshakeTimeout or when
// ctx ends. The caller must call the result, which closes connection.
func limitHandshake(ctx context.Context, connection net.Conn) (closeConnection func()) {
	// Both calls fail only on a closed connection, which the handshake then reports.
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	stopWatching := context.AfterFunc(ctx, func() { _ = connection.Close() })
	return func() {
		stopWatching()
		_ = connection.Close()
	}
}

// negotiateSession performs either side of the TLS handshake.
func (l *link) negotiateSession() (err error) {
	if err := l.session.Handshake(); err != nil {
		return err
	}
	state := l.session.ConnectionState()
	l.certificate = state.PeerCertificates[0]
	l.version, err = wire.ParseProtocol(state.NegotiatedProtocol)
	return err
}

// requestClass performs the client's side of the handshake.
func (l *link) requestClass(class TrafficClass, revocations RevocationList) error {
	if err := l.negotiateSession(); err != nil {
		return markUntrusted(markIncompatible(err))
	}
	// This is not ErrUntrusted: the other servers work, and so will this one with its new key.
	if err := revocations.CheckCertificate(l.certificate); err != nil {
		return err
	}
	// If the write fails because the server has rejected the certificate, the read returns its alert.
	_, writeErr := l.session.Write([]byte{byte(class)})
	echoedClass, err := l.readClass()
	if echoedClass == revokedClass {
		return errRevoked
	}
	if echoedClass == refusedClass {
		return errTooManyConnections
	}
	if err == nil && echoedClass != class {
		err = fmt.Errorf("server confirmed traffic class %d, expected %d", echoedClass, class)
	}
	return errors.Join(markUntrusted(err), writeErr)
}

// acceptClass performs the server's side of the handshake, up to the echo.
func (l *link) acceptClass() (Peer, TrafficClass, error) {
	if err := l.negotiateSession(); err != nil {
		return Peer{}, 0, markUntrusted(err)
	}
	peer, err := ParsePeer(l.certificate)
	if err != nil {
		return Peer{}, 0, err
	}
	peer.ProtocolVersion = l.version
	class, err := l.readClass()
	if class >= ClassCount {
		err = fmt.Errorf("peer sent traffic class %d, expected less than %d", class, ClassCount)
	}
	return peer, class, err
}

func (l *link) readClass() (TrafficClass, error) {
	var value [1]byte
	if _, err := io.ReadFull(l.session, value[:]); err != nil {
		return 0, fmt.Errorf("read class: %w", err)
	}
	return TrafficClass(value[0]), nil
}

// markUntrusted wraps ErrUntrusted around an error that rejects a certificate.
func markUntrusted(err error) error {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	if isUntrusted || hasCertificateAlert(err) {
		return fmt.Errorf("%w: %w", ErrUntrusted, err)
	}
	return err
}
