package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
)

// The TLS alerts that a handshake distinguishes (RFC 8446, section 6).
const (
	alertBadCertificate         tls.AlertError = 42
	alertUnsupportedCertificate tls.AlertError = 43
	alertCertificateRevoked     tls.AlertError = 44
	alertCertificateExpired     tls.AlertError = 45
	alertCertificateUnknown     tls.AlertError = 46
	alertUnknownAuthority       tls.AlertError = 48
	alertCertificateRequired    tls.AlertError = 116
	alertNoApplicationProtocol  tls.AlertError = 120
)

// hasAlert reports whether err wraps one of alerts, received from the peer. Outside
// QUIC, crypto/tls returns an unexported type that only prints like tls.AlertError.
func hasAlert(err error, alerts ...tls.AlertError) bool {
	received, isNetwork := errors.AsType[*net.OpError](err)
	return isNetwork && slices.ContainsFunc(alerts, func(alert tls.AlertError) bool { return alert.Error() == received.Err.Error() })
}

func hasCertificateAlert(err error) bool {
	return hasAlert(err, alertBadCertificate, alertUnsupportedCertificate, alertCertificateRevoked,
		alertCertificateExpired, alertCertificateUnknown, alertUnknownAuthority, alertCertificateRequired)
}
