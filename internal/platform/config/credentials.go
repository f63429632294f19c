package config

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

// Credentials names the PEM files with which a process authenticates itself and its peers.
type Credentials struct {
	AuthorityFile   string `json:"authority_file"`
	CertificateFile string `json:"certificate_file"`
	KeyFile         string `json:"key_file"`
	// Supplied, unless it is nil, replaces the content of the files.
	Supplied *SuppliedCredentials `json:"-"`
}

// SuppliedCredentials are credentials that another process has read.
type SuppliedCredentials struct {
	AuthorityPEM []byte
	// GetCertificate is called for each handshake. Its result has a Leaf.
	GetCertificate func() *tls.Certificate
	// GetRenewalDelay is that of transport.ClientOptions.
	GetRenewalDelay func() time.Duration
}

func (c Credentials) readAuthority() ([]byte, error) {
	if c.Supplied != nil {
		return c.Supplied.AuthorityPEM, nil
	}
	return os.ReadFile(c.AuthorityFile)
}

// GetPaths implements PathHolder.
func (c *Credentials) GetPaths() []*string {
	return []*string{&c.AuthorityFile, &c.CertificateFile, &c.KeyFile}
}

// Validate implements Validator.
func (c *Credentials) Validate() error {
	if c.AuthorityFile == "" || c.CertificateFile == "" || c.KeyFile == "" {
		return fmt.Errorf("authority_file %q, certificate_file %q and key_file %q must all be set", c.AuthorityFile, c.CertificateFile, c.KeyFile)
	}
	return nil
}

// Issue writes the three files of c, with a new certificate for peer.
func (c Credentials) Issue(authority *security.Authority, peer transport.Peer) error {
	var previousExpiry time.Time
	if previous, err := c.LoadCertificate(); err == nil {
		previousExpiry = previous.NotAfter
	}
	pair, err := authority.ReplaceCertificate(peer, previousExpiry)
	if err != nil {
		return err
	}
	if err := authority.SaveCertificate(c.AuthorityFile); err != nil {
		return err
	}
	return pair.Save(c.CertificateFile, c.KeyFile)
}

// LoadCertificate returns the certificate, after checking that it matches the key.
func (c Credentials) LoadCertificate() (*x509.Certificate, error) {
	certificate, err := (&certificateLoader{credentials: c}).loadCertificate()
	if err != nil {
		return nil, err
	}
	return certificate.Leaf, nil
}

// LoadPeer returns the identity that the certificate states.
func (c Credentials) LoadPeer() (transport.Peer, error) {
	certificate, err := c.LoadCertificate()
	if err != nil {
		return transport.Peer{}, err
	}
	return transport.ParsePeer(certificate)
}

// LoadClusterID returns a hash of the first certificate in the authority file,
// so that neither line endings nor further authorities change it.
func (c Credentials) LoadClusterID() (string, error) {
	authorityPEM, err := c.readAuthority()
	if err != nil {
		return "", fmt.Errorf("load authority_file: %w", err)
	}
	block, _ := pem.Decode(authorityPEM)
	if block == nil {
		return "", fmt.Errorf("authority_file %s contains no PEM certificate", c.AuthorityFile)
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(pem.EncodeToMemory(block))), nil
}

// LoadTLS returns a mutual TLS 1.3 configuration for both clients and servers.
// Every handshake reads the certificate and key again, so that a renewal needs
// no restart. The authority is read once. Package transport enforces the result of LoadRevocations.
func (c Credentials) LoadTLS() (*tls.Config, error) {
	authorityPEM, err := c.readAuthority()
	if err != nil {
		return nil, fmt.Errorf("load authority_file: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("authority_file %s contains no PEM certificate", c.AuthorityFile)
	}
	loader := &certificateLoader{credentials: c}
	if _, err := loader.loadCertificate(); err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		RootCAs:              authorities,
		ClientCAs:            authorities,
		ClientAuth:           tls.RequireAndVerifyClientCert,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return loader.loadCertificate() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return loader.loadCertificate() },
	}, nil
}

// LoadRevocations returns a list that starts with the revocations in the authority file.
func (c Credentials) LoadRevocations() (*security.RevocationList, error) {
	authorityPEM, err := c.readAuthority()
	if err != nil {
		return nil, fmt.Errorf("load authority_file: %w", err)
	}
	revocations, err := security.NewRevocationList(authorityPEM)
	if err != nil {
		return nil, fmt.Errorf("authority_file %s: %w", c.AuthorityFile, err)
	}
	return revocations, nil
}

// LoadServerRevocations is LoadRevocations for a server, which keeps the list in dataDirectory.
func (c Credentials) LoadServerRevocations(dataDirectory string, logger *slog.Logger) (*security.RevocationList, error) {
	revocations, err := c.LoadRevocations()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dataDirectory, "revocations")
	if err := revocations.AttachFile(path); err != nil {
		logger.Warn("ignoring the saved revocations; the other servers send them again", "path", path, "error", err)
	}
	return revocations, nil
}

// certificateLoader caches the last valid content of a certificate file and a key file.
type certificateLoader struct {
	credentials Credentials
	mutex       sync.Mutex
	pair        security.KeyPair
	certificate *tls.Certificate
}

// loadCertificate returns the cached certificate while the files are invalid,
// as they are when a renewal has replaced only one of them.
func (l *certificateLoader) loadCertificate() (*tls.Certificate, error) {
	if supplied := l.credentials.Supplied; supplied != nil {
		return supplied.GetCertificate(), nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.reloadLocked(); err != nil && l.certificate == nil {
		return nil, fmt.Errorf("load certificate_file %s with key_file %s: %w", l.credentials.CertificateFile, l.credentials.KeyFile, err)
	}
	return l.certificate, nil
}

func (l *certificateLoader) reloadLocked() error {
	pair, err := security.ReadKeyPair(l.credentials.CertificateFile, l.credentials.KeyFile)
	if err != nil {
		return err
	}
	if l.certificate != nil && bytes.Equal(pair.Certificate, l.pair.Certificate) {
		return nil
	}
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return err
	}
	l.pair, l.certificate = pair, &certificate
	return nil
}
