package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

// A server tells a client that its certificate is revoked: in the handshake, or before it closes an open connection.
// That concerns the process only if it has no other certificate by then. After a renewal it just connects again.

const renewalPollInterval = 20 * time.Millisecond

// revokedError is errRevoked for the certificate that a connection has presented.
type revokedError struct{ certificate *x509.Certificate }

func (revokedError) Error() string { return errRevoked.Error() }
func (revokedError) Unwrap() error { return errRevoked }

// HandleRevocation makes the client call handle whenever a server refuses its current certificate as revoked.
// It must precede the first request. handle must not block.
func (c *Client) HandleRevocation(handle func(error)) { c.handleRevocation = handle }

// loadCertificate returns the certificate for the next handshake.
func (c *Client) loadCertificate() (*tls.Certificate, error) {
	if load := c.tlsConfig.GetClientCertificate; load != nil {
		return load(&tls.CertificateRequestInfo{})
	}
	if len(c.tlsConfig.Certificates) > 0 {
		return &c.tlsConfig.Certificates[0], nil
	}
	return &tls.Certificate{}, nil
}

// confirmRevocation reports whether revoked is still the current certificate after ClientOptions.GetRenewalDelay, and if so calls the handler.
func (c *Client) confirmRevocation(revoked *x509.Certificate) (isCurrent bool) {
	deadline := time.Now()
	if c.options.GetRenewalDelay != nil {
		deadline = deadline.Add(c.options.GetRenewalDelay())
	}
	for {
		if current, err := c.loadCertificate(); err == nil && !current.Leaf.Equal(revoked) {
			return false
		}
		if !time.Now().Before(deadline) || clock.Sleep(c.ctx, renewalPollInterval) != nil {
			break
		}
	}
	if c.handleRevocation != nil {
		c.handleRevocation(errRevoked)
	}
	return true
}

// dialUnrevoked repeats a dial whose revoked certificate has been replaced meanwhile.
func (c *Client) dialUnrevoked(key connectionKey) (_ link, err error) {
	defer panics.Capture(&err)
	established, err := c.dialLink(key)
	if refusal, isRevoked := errors.AsType[revokedError](err); isRevoked && !c.confirmRevocation(refusal.certificate) {
		return c.dialUnrevoked(key)
	}
	return established, err
}

// handleRevocationNotice follows a server's announcement with wire.StatusDenied.
func (c *clientConnection) handleRevocationNotice() {
	client := c.client
	client.mutex.RLock()
	defer client.mutex.RUnlock()
	if client.ctx.Err() == nil {
		client.dials.Go(func() {
			defer panics.Recover(c.closeStream)
			client.confirmRevocation(c.ownCertificate)
		})
	}
}
