// Package security is the certificate authority of a cluster.
package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/durable"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// The names of the authority's files in its directory.
const (
	AuthorityCertificateName = "authority.crt"
	AuthorityKeyName         = "authority.key"
)

const (
	authorityLifetime = 30 * 365 * 24 * time.Hour
	// certificateLifetime is the time from the issue of a certificate to its expiry.
	certificateLifetime = 5 * 365 * 24 * time.Hour
)

// Authority signs the certificates of one cluster.
type Authority struct {
	pair        KeyPair
	signer      tls.Certificate
	revocations Revocations
}

// CreateAuthority generates the authority of a new cluster.
func CreateAuthority() (*Authority, error) {
	// With a unique subject, another cluster's certificate is reported as signed
	// by an unknown authority, and not as having a bad signature.
	pair, err := createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Picket cluster " + rand.Text()},
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
	if err != nil {
		return nil, err
	}
	return parseAuthority(pair)
}

// LoadAuthority reads the files that Save wrote to directory.
func LoadAuthority(directory string) (*Authority, error) {
	pair, err := ReadKeyPair(filepath.Join(directory, AuthorityCertificateName), filepath.Join(directory, AuthorityKeyName))
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	authority, err := parseAuthority(pair)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority from %s: %w", directory, err)
	}
	return authority, nil
}

func parseAuthority(pair KeyPair) (*Authority, error) {
	signer, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, err
	}
	if !signer.Leaf.IsCA {
		return nil, fmt.Errorf("certificate %q is not that of an authority", signer.Leaf.Subject)
	}
	revocations, err := ParseRevocations(pair.Certificate)
	if err != nil {
		return nil, err
	}
	return &Authority{pair: pair, signer: signer, revocations: revocations}, nil
}

// Save writes AuthorityCertificateName and AuthorityKeyName to directory.
func (a *Authority) Save(directory string) error {
	return a.pair.Save(filepath.Join(directory, AuthorityCertificateName), filepath.Join(directory, AuthorityKeyName))
}

// SaveCertificate writes the public certificate that every member of the cluster trusts, and the revocations.
func (a *Authority) SaveCertificate(path string) error {
	return durable.WriteFile(path, a.pair.Certificate, publicFileMode)
}

// IssueCertificate generates a key and a certificate that identifies its holder as peer.
func (a *Authority) IssueCertificate(peer transport.Peer) (KeyPair, error) {
	return a.ReplaceCertificate(peer, time.Time{})
}

// ReplaceCertificate is IssueCertificate for a certificate that expires after
// previousExpiry, so that a revocation can distinguish it from its predecessor.
func (a *Authority) ReplaceCertificate(peer transport.Peer, previousExpiry time.Time) (KeyPair, error) {
	if err := peer.Validate(); err != nil {
		return KeyPair{}, fmt.Errorf("issue certificate: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: string(peer.Role)},
		NotAfter:    a.selectExpiry(peer, previousExpiry),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		DNSNames:    peer.GetServerNames(),
	}
	template.URIs = append(template.URIs, peer.GetURI())
	if len(template.DNSNames) > 0 {
		template.Subject.CommonName = template.DNSNames[0]
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	if peer.Role == transport.RoleMonitor {
		template.Subject.CommonName = a.revocations.GetMonitorCommonName(peer.Name)
	}
	return createKeyPair(template, &a.signer)
}

// createKeyPair generates a key and signs its certificate with signer, or with
// the key itself if signer is nil.
func createKeyPair(template *x509.Certificate, signer *tls.Certificate) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key for %q: %w", template.Subject, err)
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	// A start date protects nothing, and a machine with a slow clock would reject a new certificate.
	template.NotBefore = time.Unix(0, 0)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate %q: %w", template.Subject, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key of %q: %w", template.Subject, err)
	}
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
