package security_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

func TestRevocationCoversExpiriesUpToTheLatestLine(t *testing.T) {
	revocations, err := security.ParseRevocations([]byte("-----END CERTIFICATE-----\r\n" +
		"revoked picket://client expiring-by 2032-01-05T14:00:00Z\r\n" +
		"revoked picket://client expiring-by 2031-01-05T14:00:00Z"))
	require.NoError(t, err)
	checkCertificate := func(role string, second int) error {
		return revocations.CheckCertificate(&x509.Certificate{
			URIs: []*url.URL{{Scheme: "picket", Host: role}}, NotAfter: time.Date(2032, 1, 5, 14, 0, second, 0, time.UTC),
		})
	}
	require.ErrorContains(t, checkCertificate("client", 0), "is revoked")
	require.NoError(t, checkCertificate("client", 1))
	require.NoError(t, checkCertificate("admin", 0))
}

func TestMalformedRevocationIsAnError(t *testing.T) {
	for _, line := range []string{"revoked picket://client", "revoked picket://client expiring-by 2032", "revoked a b c d"} {
		_, err := security.ParseRevocations([]byte(line))
		require.ErrorContains(t, err, line)
	}
}

// revokePeer returns a constructor of empty lists for a new authority, a certificate of peer, and the encoding of its revocation.
func revokePeer(t *testing.T, peer transport.Peer) (createList func() *security.RevocationList, _ *x509.Certificate, encoded []byte) {
	authority, err := security.CreateAuthority()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), security.AuthorityCertificateName)
	require.NoError(t, authority.SaveCertificate(path))
	authorityPEM, err := os.ReadFile(path)
	require.NoError(t, err)
	pair, err := authority.IssueCertificate(peer)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	require.NoError(t, err)
	require.NoError(t, authority.RevokeCertificates(certificate.Leaf, false))
	return func() *security.RevocationList {
		list, err := security.NewRevocationList(authorityPEM)
		require.NoError(t, err)
		return list
	}, certificate.Leaf, authority.GetRevocations().Encode()
}

func TestListAcceptsOnlyWhatItsAuthorityHasSigned(t *testing.T) {
	peer := transport.Peer{Role: transport.RoleClient, Name: "shop"}
	createList, certificate, encoded := revokePeer(t, peer)
	_, _, foreign := revokePeer(t, peer)
	unsigned, _, _ := bytes.Cut(encoded, []byte(" signature"))
	list := createList()
	for _, forged := range [][]byte{
		foreign, unsigned,
		bytes.Replace(encoded, []byte("shop"), []byte("bank"), 1),
		bytes.Replace(encoded, []byte("expiring-by 2"), []byte("expiring-by 3"), 1),
	} {
		require.ErrorContains(t, list.Merge(forged), "has not signed")
		require.Empty(t, list.GetRevocations())
	}
	changeCount := 0
	list.Subscribe(func() { changeCount++ })
	require.NoError(t, errors.Join(list.Merge(encoded), list.Merge(encoded), list.Merge(nil)))
	require.Equal(t, 1, changeCount)
	require.ErrorContains(t, list.CheckCertificate(certificate), "is revoked")
	require.Equal(t, encoded, list.Encode(true))
	require.Empty(t, list.Encode(false), "a client must not learn the names of other clients")
}

func TestListReplacesDamagedFile(t *testing.T) {
	createList, certificate, encoded := revokePeer(t, transport.Peer{Role: transport.RoleNode, Node: 1})
	path := filepath.Join(t.TempDir(), "revocations")
	require.NoError(t, os.WriteFile(path, encoded[:len(encoded)/2], 0o600))
	list, restarted := createList(), createList()
	require.Error(t, list.AttachFile(path))
	require.NoError(t, errors.Join(list.Merge(encoded), list.Save(), restarted.AttachFile(path)))
	require.ErrorContains(t, restarted.CheckCertificate(certificate), "is revoked")
	require.Equal(t, encoded, restarted.Encode(false))
}
