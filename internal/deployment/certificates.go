package deployment

import (
	"fmt"
	"os"
	"strings"
)

// RenewCertificates replaces the key and certificate of each name, or of all if
// names is empty, with ones for the same identity. It returns the names.
func (d Directory) RenewCertificates(names []string) ([]string, error) {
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

// RevokeCertificates revokes every certificate that has been issued for the identity of name.
// It renews all names with that identity, and returns them.
func (d Directory) RevokeCertificates(name string) ([]string, error) {
	authority, err := d.loadAuthority()
	if err != nil {
		return nil, err
	}
	certificate, err := d.resolveCredentials(name).LoadCertificate()
	if err == nil {
		err = authority.RevokeCertificates(certificate)
	}
	if err != nil {
		return nil, fmt.Errorf("revoke %s: %w", name, err)
	}
	names, err := d.listCertificates()
	if err != nil {
		return nil, err
	}
	var revokedNames []string
	for _, other := range names {
		peer, err := d.resolveCredentials(other).LoadPeer()
		if err != nil {
			return nil, err
		}
		if peer.GetURI().String() == certificate.URIs[0].String() {
			revokedNames = append(revokedNames, other)
		}
	}
	if err := authority.Save(d.GetPath(authorityDirectory)); err != nil {
		return nil, err
	}
	return d.RenewCertificates(revokedNames)
}
