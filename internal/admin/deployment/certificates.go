package deployment

import (
	"fmt"
	"os"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

// RenewCertificates replaces the key and certificate of each name, or of all if
// names is empty, with ones for the same identity. It returns the names.
func (d Directory) RenewCertificates(names []string) ([]string, error) {
	unlock, err := d.lockAuthority()
	if err != nil {
		return nil, err
	}
	defer unlock()
	authority, err := d.loadAuthority()
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		if names, err = d.listCertificates(); err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		credentials := d.resolveCredentials(name)
		peer, err := credentials.LoadPeer()
		if err == nil {
			err = credentials.Issue(authority, peer)
		}
		if err != nil {
			return nil, fmt.Errorf("renew %s: %w", name, err)
		}
	}
	return names, nil
}

// listCertificates returns the names that have a key.
func (d Directory) listCertificates() (names []string, err error) {
	entries, err := os.ReadDir(d.GetPath(certificateDirectory))
	for _, entry := range entries {
		if name, isKey := strings.CutSuffix(entry.Name(), ".key"); isKey {
			names = append(names, name)
		}
	}
	return names, err
}

// RevokeCertificates revokes every certificate that has been issued for the identity of name, or with keepsCurrent
// those before its current one. It replaces the revoked certificates in d. It returns their names, and all revocations.
func (d Directory) RevokeCertificates(name string, keepsCurrent bool) ([]string, security.Revocations, error) {
	unlock, err := d.lockAuthority()
	if err != nil {
		return nil, nil, err
	}
	defer unlock()
	authority, err := d.loadAuthority()
	if err != nil {
		return nil, nil, err
	}
	credentials := d.resolveCredentials(name)
	certificate, err := credentials.LoadCertificate()
	if err == nil {
		err = authority.RevokeCertificates(certificate, keepsCurrent)
	}
	if err == nil {
		err = authority.Save(d.GetPath(authorityDirectory))
	}
	if err == nil {
		err = authority.SaveCertificate(credentials.AuthorityFile)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("revoke %s: %w", name, err)
	}
	names, err := d.replaceRevokedCertificates(authority)
	return names, authority.GetRevocations(), err
}

// replaceRevokedCertificates also separates the names that have shared an identity since release 0.1.0.
// A renewal must not do that: the earlier certificates would escape a later revocation.
func (d Directory) replaceRevokedCertificates(authority *security.Authority) (replacedNames []string, err error) {
	names, err := d.listCertificates()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		credentials := d.resolveCredentials(name)
		certificate, err := credentials.LoadCertificate()
		if err != nil {
			return nil, err
		}
		if authority.GetRevocations().CheckCertificate(certificate) == nil {
			continue
		}
		peer, err := transport.ParsePeer(certificate)
		if err == nil {
			err = credentials.Issue(authority, assignName(peer, name))
		}
		if err != nil {
			return nil, fmt.Errorf("renew %s: %w", name, err)
		}
		replacedNames = append(replacedNames, name)
	}
	return replacedNames, nil
}

// assignName makes the identity peer unique. That of a node already is.
func assignName(peer transport.Peer, name string) transport.Peer {
	if peer.Role != transport.RoleNode {
		peer.Name = name
	}
	return peer
}
