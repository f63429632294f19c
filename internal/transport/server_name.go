package transport

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strings"
)

// requireServerName makes config accept only the server that Endpoint.ServerName describes.
func requireServerName(config *tls.Config, serverName string) {
	if !strings.HasPrefix(serverName, identityScheme+"://") {
		config.ServerName = serverName
		return
	}
	// A client's certificate has neither a DNS name nor the usage that the default verification requires, so this one replaces it.
	verifyProtocol := config.VerifyConnection
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		certificate := state.PeerCertificates[0]
		_, err := certificate.Verify(x509.VerifyOptions{Roots: config.RootCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
		if err == nil && (len(certificate.URIs) != 1 || certificate.URIs[0].String() != serverName) {
			err = fmt.Errorf("certificate has the URIs %v, expected %s", certificate.URIs, serverName)
		}
		if err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return verifyProtocol(state)
	}
}
