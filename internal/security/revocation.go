package security

import (
	"crypto/x509"
	"fmt"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/transport"
)

// A revocation is a line after the PEM block of the authority's certificate, where other readers ignore it:
//
//	revoked picket://client?prefix=shop expiring-by 2032-01-05T14:00:00Z
//
// All certificates have one lifetime, so the line covers every certificate that the identity had
// received by then. A list of serial numbers would miss those that a renewal has replaced.
const (
	revocationPrefix = "revoked "
	revocationFormat = revocationPrefix + "%s expiring-by %s\n"
)

// Revocations maps an identity's URI to the latest expiry among its revoked certificates.
type Revocations map[string]time.Time

// ParseRevocations returns the revocations in the content of an authority's certificate file.
func ParseRevocations(authorityPEM []byte) (Revocations, error) {
	revocations := Revocations{}
	for line := range strings.Lines(string(authorityPEM)) {
		if line = strings.TrimSpace(line); !strings.HasPrefix(line, revocationPrefix) {
			continue
		}
		var identity, expiryText string
		_, scanErr := fmt.Sscanf(line, revocationFormat, &identity, &expiryText)
		expiry, err := time.Parse(time.RFC3339, expiryText)
		if scanErr != nil || err != nil {
			return nil, fmt.Errorf(`a revocation is %q, expected "revoked IDENTITY expiring-by TIME" with an RFC 3339 time`, line)
		}
		if expiry.After(revocations[identity]) {
			revocations[identity] = expiry
		}
	}
	return revocations, nil
}

// CheckCertificate returns an error if certificate is revoked.
func (r Revocations) CheckCertificate(certificate *x509.Certificate) error {
	for _, identity := range certificate.URIs {
		if !certificate.NotAfter.After(r[identity.String()]) {
			return fmt.Errorf("the certificate of %s that expires at %s is revoked", identity, certificate.NotAfter.Format(time.RFC3339))
		}
	}
	return nil
}

// RevokeCertificates revokes every certificate that has been issued for the identity of latest,
// the newest known one. It takes effect in the files that Save and SaveCertificate write afterwards.
func (a *Authority) RevokeCertificates(latest *x509.Certificate) error {
	peer, err := transport.ParsePeer(latest)
	if err != nil {
		return err
	}
	// etcd's peer port and the clients would continue to accept a server's certificate.
	if peer.Role != transport.RoleClient && peer.Role != transport.RoleAdmin {
		return fmt.Errorf("the certificate has the role %s, expected client or admin", peer.Role)
	}
	expiry := a.selectExpiry(peer)
	if latest.NotAfter.After(expiry) { // The clock has gone back.
		expiry = latest.NotAfter
	}
	identity := peer.GetURI().String()
	a.revocations[identity] = expiry
	content := strings.TrimSpace(string(a.pair.Certificate)) + "\n"
	a.pair.Certificate = fmt.Appendf([]byte(content), revocationFormat, identity, expiry.UTC().Format(time.RFC3339))
	return nil
}

// selectExpiry returns the expiry of a new certificate for peer, which no revocation covers.
func (a *Authority) selectExpiry(peer transport.Peer) time.Time {
	expiry := time.Now().Add(certificateLifetime).Truncate(time.Second)
	if revoked := a.revocations[peer.GetURI().String()]; !expiry.After(revoked) {
		return revoked.Add(time.Second)
	}
	return expiry
}
