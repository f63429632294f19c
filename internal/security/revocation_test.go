package security_test

import (
	"crypto/x509"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/security"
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
