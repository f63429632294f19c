package security

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"sync"

	"github.com/pumice-fleetworks/picket/internal/platform/durable"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// RevocationList implements transport.RevocationList. It only grows, and only by what the authority has signed.
type RevocationList struct {
	authority *x509.Certificate

	mutex sync.Mutex
	// A change replaces revocations and its two encodings, and never modifies them.
	revocations                Revocations
	encodedAll, encodedServers []byte
	subscribers                []func()

	saveMutex sync.Mutex
	path      string
	saved     []byte
}

// NewRevocationList returns the revocations in the content of an authority's certificate file. They need no signature.
func NewRevocationList(authorityPEM []byte) (*RevocationList, error) {
	block, _ := pem.Decode(authorityPEM)
	if block == nil {
		return nil, errors.New("it contains no PEM certificate")
	}
	authority, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, err
	}
	revocations, err := ParseRevocations(authorityPEM)
	if err != nil {
		return nil, err
	}
	l := &RevocationList{authority: authority}
	l.replaceLocked(revocations)
	return l, nil
}

func (l *RevocationList) replaceLocked(revocations Revocations) {
	l.revocations, l.encodedAll, l.encodedServers = revocations, revocations.Encode(), revocations.encodeLines(isServerIdentity)
}

func isServerIdentity(identity string) bool {
	uri, err := url.Parse(identity)
	return err == nil && transport.Role(uri.Host).IsServer()
}

// GetRevocations returns the current revocations, which the caller must not change.
func (l *RevocationList) GetRevocations() Revocations {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.revocations
}

// CheckCertificate implements transport.RevocationList.
func (l *RevocationList) CheckCertificate(certificate *x509.Certificate) error {
	return l.GetRevocations().CheckCertificate(certificate)
}

// Encode implements transport.RevocationList.
func (l *RevocationList) Encode(includesClients bool) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if includesClients {
		return l.encodedAll
	}
	return l.encodedServers
}

// EncodeForPrefix is Encode for the holders that could use a name that starts with namePrefix.
func (l *RevocationList) EncodeForPrefix(namePrefix string) []byte {
	return l.GetRevocations().encodeLines(func(identity string) bool {
		holder, err := transport.ParseIdentity(identity)
		return err != nil || holder.CanAccessSome(namePrefix)
	})
}

// Subscribe implements transport.RevocationList.
func (l *RevocationList) Subscribe(handleChange func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.subscribers = append(l.subscribers, handleChange)
}

// Merge implements transport.RevocationList. After an error the list is unchanged.
func (l *RevocationList) Merge(encoded []byte) error {
	received, err := ParseRevocations(encoded)
	if err != nil {
		return err
	}
	known := l.GetRevocations()
	for holder, entry := range received {
		if !known.isExtendedBy(entry) {
			delete(received, holder)
		} else if err := l.authority.CheckSignature(x509.ECDSAWithSHA256, entry.formatStatement(), entry.signature); err != nil {
			return fmt.Errorf("the cluster's authority has not signed the revocation of %.400q: %w", entry.identity, err)
		}
	}
	if len(received) == 0 {
		return nil
	}
	for _, handleChange := range l.addVerified(received) {
		handleChange()
	}
	return nil
}

func (l *RevocationList) addVerified(verified Revocations) (subscribers []func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	merged := maps.Clone(l.revocations)
	for holder, entry := range verified {
		if merged.isExtendedBy(entry) {
			merged[holder] = entry
		}
	}
	l.replaceLocked(merged)
	return l.subscribers
}

// AttachFile merges the file at path if it exists. Save then writes that file, even after an error.
func (l *RevocationList) AttachFile(path string) (err error) {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	l.path = path
	if l.saved, err = os.ReadFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return l.Merge(l.saved)
}

// Save implements transport.RevocationList. AttachFile must precede it.
func (l *RevocationList) Save() error {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	encoded := l.Encode(true)
	if len(encoded) == 0 || bytes.Equal(encoded, l.saved) {
		return nil
	}
	err := durable.WriteFile(l.path, encoded, publicFileMode)
	if err == nil {
		l.saved = encoded
	}
	return err
}
