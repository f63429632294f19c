package engine

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

// A worker has exactly the access of its own certificate:
//
//  1. It presents its own key and certificate. The agent never takes them from its own view of a path.
//  2. Workers share a manager only if one authority has signed the same identity, which includes the permissions, for all of them.
//  3. The manager uses the newest of those certificates. Only the servers know revocations, so the agent asks them about every other one.

const (
	// CredentialCheckInterval is that of the calls of CheckCredentials.
	CredentialCheckInterval = time.Second
	credentialCheckTimeout  = 5 * time.Second
	// renewalDelay bounds the time in which a running worker notices and presents its new files.
	renewalDelay = 5 * engineabi.HeartbeatMilliseconds * time.Millisecond
)

var errIdentityReplaced = errors.New("its certificate file now has another identity or other permissions")

// WorkerCredentials is the content of the files that a worker has opened.
type WorkerCredentials struct {
	AuthorityPEM []byte
	Pair         security.KeyPair
	// HasAgentFiles means that the paths of the pair name the same files for the agent, which so sees the worker's renewals. Any other worker presents them.
	HasAgentFiles bool
}

type keyringID struct{ settings, authority, identity string }

// keyring has the credentials of the workers that share a manager. It lasts as long as the agent.
type keyring struct {
	id          keyringID
	authorities *x509.CertPool
	// settings has the credentials of the keyring.
	settings config.Client
	manager  *volume.Manager

	// mutex also guards the holders' fields.
	mutex   sync.Mutex
	newest  *tls.Certificate
	holders map[*keyHolder]bool
	// checks is keyed by the encoding of a certificate.
	checks map[string]*certificateCheck
}

// keyHolder is one worker's part of a keyring.
type keyHolder struct {
	keyring       *keyring
	paths         config.Credentials
	hasAgentFiles bool
	certificate   *tls.Certificate
	// loadedPEM is the last valid content of the certificate file that the agent has seen.
	loadedPEM  []byte
	isReplaced bool
}

// certificateCheck is the servers' last answer about a certificate.
type certificateCheck struct {
	mutex   sync.Mutex
	endTime time.Time
	err     error
}

// getIdentity returns the encoding of certificate unless one of authorities has signed it, so that a forged one shares nothing.
func getIdentity(certificate *tls.Certificate, authorities *x509.CertPool) string {
	_, verifyErr := certificate.Leaf.Verify(x509.VerifyOptions{Roots: authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if peer, err := transport.ParsePeer(certificate.Leaf); err == nil && verifyErr == nil {
		return peer.GetURI().String()
	}
	return string(certificate.Leaf.Raw)
}

// createKeyring returns a keyring without a manager.
func createKeyring(settings config.Client, authorityPEM []byte, certificate *tls.Certificate) (*keyring, error) {
	k := &keyring{authorities: x509.NewCertPool(), settings: settings, newest: certificate, holders: map[*keyHolder]bool{}, checks: map[string]*certificateCheck{}}
	k.settings.Supplied = &config.SuppliedCredentials{AuthorityPEM: authorityPEM, GetCertificate: k.loadNewest, GetRenewalDelay: k.getRenewalDelay}
	k.authorities.AppendCertsFromPEM(authorityPEM) // createManager reports a file without a certificate.
	// The lines between the blocks are revocations.
	for block, rest := pem.Decode(authorityPEM); block != nil; block, rest = pem.Decode(rest) {
		k.id.authority += string(pem.EncodeToMemory(block))
	}
	settings.Credentials, settings.Share = config.Credentials{}, "" // A URI can set share too.
	encoded, err := json.Marshal(settings)
	k.id.settings, k.id.identity = string(encoded), getIdentity(certificate, k.authorities)
	return k, err
}

// findKeyring returns the agent's keyring with the ID of candidate, which becomes that if there is none.
func (r *registry) findKeyring(candidate *keyring, configPath string) (_ *keyring, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.keyrings[candidate.id] == nil {
		if candidate.manager, err = r.createManager(&candidate.settings, configPath); err != nil {
			return nil, err
		}
		r.keyrings[candidate.id] = candidate
	}
	return r.keyrings[candidate.id], nil
}

// joinKeyring returns a holder, on which the caller calls leaveKeyring.
func joinKeyring(settings *config.Client, configPath string, credentials WorkerCredentials) (*keyHolder, error) {
	certificate, err := tls.X509KeyPair(credentials.Pair.Certificate, credentials.Pair.Key) // It fails for the key of another certificate.
	if err != nil {
		return nil, fmt.Errorf("load certificate_file %s with key_file %s: %w", settings.CertificateFile, settings.KeyFile, err)
	}
	candidate, err := createKeyring(*settings, credentials.AuthorityPEM, &certificate)
	if err != nil {
		return nil, err
	}
	k, err := processRegistry.findKeyring(candidate, configPath)
	if err != nil {
		return nil, err
	}
	h := &keyHolder{keyring: k, paths: settings.Credentials, hasAgentFiles: credentials.HasAgentFiles, certificate: &certificate, loadedPEM: credentials.Pair.Certificate}
	k.mutex.Lock()
	k.holders[h] = true
	isNewest := k.offerCertificateLocked(&certificate)
	k.mutex.Unlock()
	if k != candidate { // The manager's leases outlast a revocation. An outage leaves its own certificate valid.
		if err := k.checkCertificate(&certificate, time.Now()); errors.Is(err, transport.ErrUntrusted) || err != nil && !isNewest {
			h.leaveKeyring()
			return nil, fmt.Errorf("check certificate_file %s: %w", settings.CertificateFile, err)
		}
	}
	return h, nil
}

func (h *keyHolder) leaveKeyring() {
	h.keyring.mutex.Lock()
	defer h.keyring.mutex.Unlock()
	delete(h.keyring.holders, h)
}

// offerCertificateLocked reports whether certificate, which has the keyring's identity, is the newest.
func (k *keyring) offerCertificateLocked(certificate *tls.Certificate) (isNewest bool) {
	if certificate.Leaf.NotAfter.After(k.newest.Leaf.NotAfter) {
		k.newest = certificate
	}
	return certificate.Leaf.Equal(k.newest.Leaf)
}

// loadNewest follows the renewals of all workers' files.
func (k *keyring) loadNewest() *tls.Certificate {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for h := range k.holders {
		h.reloadLocked()
	}
	return k.newest
}

// getRenewalDelay returns 0 if loadNewest reads the files of all workers.
func (k *keyring) getRenewalDelay() time.Duration {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for h := range k.holders {
		if !h.hasAgentFiles {
			return renewalDelay
		}
	}
	return 0
}

func (h *keyHolder) reloadLocked() {
	pair, err := security.ReadKeyPair(h.paths.CertificateFile, h.paths.KeyFile)
	if err == nil && !bytes.Equal(pair.Certificate, h.loadedPEM) && h.offerPairLocked(pair, h.hasAgentFiles) {
		h.loadedPEM = pair.Certificate
	}
}

// RenewCredentials takes the pair that a running worker has presented after a change of its files.
func (h *keyHolder) RenewCredentials(pair security.KeyPair) {
	h.keyring.mutex.Lock()
	defer h.keyring.mutex.Unlock()
	h.offerPairLocked(pair, true)
}

// offerPairLocked ignores an invalid pair, as when a renewal has replaced only one of the files.
func (h *keyHolder) offerPairLocked(pair security.KeyPair, isWorkersPair bool) (isValid bool) {
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return false
	}
	k := h.keyring
	hasSameIdentity := getIdentity(&certificate, k.authorities) == k.id.identity
	if hasSameIdentity {
		k.offerCertificateLocked(&certificate)
	}
	if isWorkersPair {
		h.certificate, h.isReplaced = &certificate, !hasSameIdentity
	}
	return true
}

// CheckCredentials returns an error once the worker must present its credentials again, in a new session. It can wait for the servers.
func (h *keyHolder) CheckCredentials() error {
	k := h.keyring
	k.mutex.Lock()
	h.reloadLocked()
	certificate, isReplaced := h.certificate, h.isReplaced
	isManagers := certificate.Leaf.Equal(k.newest.Leaf) // The servers then refuse the manager itself, until the files are renewed.
	k.mutex.Unlock()
	if isReplaced {
		return errIdentityReplaced
	}
	if !isManagers {
		if err := k.checkCertificate(certificate, time.Now().Add(-CredentialCheckInterval/2)); errors.Is(err, transport.ErrUntrusted) {
			return err
		}
	}
	return nil
}

// checkCertificate returns nil if a server has accepted certificate, in a check that has ended after startTime.
func (k *keyring) checkCertificate(certificate *tls.Certificate, startTime time.Time) error {
	k.mutex.Lock()
	check := k.checks[string(certificate.Leaf.Raw)]
	if check == nil {
		check = &certificateCheck{}
		k.checks[string(certificate.Leaf.Raw)] = check
	}
	k.mutex.Unlock()
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if check.endTime.Before(startTime) { // Callers share a check in progress.
		check.err = k.presentCertificate(certificate)
		check.endTime = time.Now()
	}
	return check.err
}

func (k *keyring) presentCertificate(certificate *tls.Certificate) error {
	settings := k.settings
	settings.Supplied = &config.SuppliedCredentials{AuthorityPEM: k.settings.Supplied.AuthorityPEM, GetCertificate: func() *tls.Certificate { return certificate }}
	client, err := quorum.Connect(&settings, nil)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), credentialCheckTimeout)
	defer cancel()
	_, err = client.FetchMap(ctx)
	return err
}
