package security

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestLoadedAuthoritySignsForTheSameCluster(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "directory")
	original, err := CreateAuthority()
	require.NoError(t, err)
	require.NoError(t, original.Save(directory))
	loaded, err := LoadAuthority(directory)
	require.NoError(t, err)
	pair, err := loaded.IssueCertificate(transport.Peer{Role: transport.RoleAdmin})
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	require.NoError(t, err)
	require.NoError(t, certificate.Leaf.CheckSignatureFrom(original.signer.Leaf))

	require.NoError(t, pair.Save(filepath.Join(directory, AuthorityCertificateName), filepath.Join(directory, AuthorityKeyName)))
	if _, err := LoadAuthority(directory); err == nil || !strings.Contains(err.Error(), "not that of an authority") {
		t.Errorf("LoadAuthority of an admin certificate returned error %v, expected a rejection", err)
	}
}

func TestKeyIsPrivateEvenIfItReplacesPublicFile(t *testing.T) {
	directory := t.TempDir()
	keyPath := filepath.Join(directory, "key")
	require.NoError(t, os.WriteFile(keyPath, nil, 0o644))
	require.NoError(t, KeyPair{}.Save(filepath.Join(directory, "certificate"), keyPath))
	info, err := os.Stat(keyPath)
	require.NoError(t, err)
	if actual := info.Mode().Perm(); actual != 0o600 {
		t.Errorf("key has mode %o, expected 600", actual)
	}
}

func TestIssueCertificateRejectsInconsistentPeer(t *testing.T) {
	authority, err := CreateAuthority()
	require.NoError(t, err)
	for _, peer := range []transport.Peer{
		{},
		{Role: "root"},
		{Role: transport.RoleNode},
		{Role: transport.RoleClient, Node: 1},
		{Role: transport.RoleAdmin, NamePrefix: "tenant"},
	} {
		if _, err := authority.IssueCertificate(peer); err == nil {
			t.Errorf("IssueCertificate(%+v) succeeded, expected an error", peer)
		}
	}
}
