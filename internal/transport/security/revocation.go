package security

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/transport"
)

// A revocation is a line of text. In the authority's certificate file it follows the PEM block, where other readers ignore it:
//
//	revoked picket://client?name=shop expiring-by 2032-01-05T14:00:00Z signature MEUCIQ...
//
// All certificates have one lifetime, so the line covers every certificate that the name had
// received by then. A list of serial numbers would miss those that a renewal has replaced.
// The signature is the authority's, in base64, of the text before it. Release 0.1.0 wrote none.
const (
	revocationPrefix   = "revoked "
	statementFormat    = revocationPrefix + "%s expiring-by %s"
	signatureSeparator = " signature "
)

// revocation covers the certificates with the holder of identity, a URI, that expire by expiry.
type revocation struct {
	identity  string
	expiry    time.Time
	signature []byte
}

func (r revocation) formatStatement() []byte {
	return fmt.Appendf(nil, statementFormat, r.identity, r.expiry.UTC().Format(time.RFC3339))
}

func parseRevocation(line string) (parsed revocation, err error) {
	statement, signatureText, _ := strings.Cut(line, signatureSeparator)
	var expiryText string
	var timeErr error
	_, scanErr := fmt.Sscanf(statement, statementFormat+"\n", &parsed.identity, &expiryText)
	parsed.expiry, timeErr = time.Parse(time.RFC3339, expiryText)
	// The signature does not cover a fraction of a second.
	parsed.expiry = parsed.expiry.Truncate(time.Second)
	parsed.signature, err = base64.StdEncoding.DecodeString(signatureText)
	if errors.Join(scanErr, timeErr, err) != nil {
		return revocation{}, fmt.Errorf(`a revocation is %.400q, expected "revoked IDENTITY expiring-by TIME signature BASE64" with an RFC 3339 time`, line)
	}
	return parsed, nil
}

// getHolder returns the same text for all identities of one client or admin, whose name may be added again with other permissions.
func getHolder(identity string) string {
	peer, err := transport.ParseIdentity(identity)
	if err != nil || peer.Role.IsServer() {
		return identity
	}
	return cmp.Or(peer.Name, identity)
}

// Revocations maps each result of getHolder to its latest revocation.
type Revocations map[string]revocation

// ParseRevocations returns the revocations among the lines of content. It verifies no signature.
func ParseRevocations(content []byte) (Revocations, error) {
	revocations := Revocations{}
	for line := range strings.Lines(string(content)) {
		if line = strings.TrimSpace(line); !strings.HasPrefix(line, revocationPrefix) {
			continue
		}
		parsed, err := parseRevocation(line)
		if err != nil {
			return nil, err
		}
		if revocations.isExtendedBy(parsed) {
			revocations[getHolder(parsed.identity)] = parsed
		}
	}
	return revocations, nil
}

// isExtendedBy reports whether candidate covers further certificates, or adds a missing signature.
func (r Revocations) isExtendedBy(candidate revocation) bool {
	known := r[getHolder(candidate.identity)]
	return candidate.expiry.After(known.expiry) || candidate.expiry.Equal(known.expiry) && len(known.signature) == 0
}

// encodeLines returns the signed revocations of the identities that includesIdentity accepts, in a fixed order.
func (r Revocations) encodeLines(includesIdentity func(string) bool) (encoded []byte) {
	for _, holder := range slices.Sorted(maps.Keys(r)) {
		if entry := r[holder]; len(entry.signature) > 0 && includesIdentity(entry.identity) {
			encoded = fmt.Appendf(encoded, "%s%s%s\n", entry.formatStatement(), signatureSeparator, base64.StdEncoding.EncodeToString(entry.signature))
		}
	}
	return encoded
}

// Encode returns the signed revocations in the form that RevocationList.Merge accepts.
func (r Revocations) Encode() []byte { return r.encodeLines(func(string) bool { return true }) }

// CheckCertificate returns an error if certificate is revoked.
func (r Revocations) CheckCertificate(certificate *x509.Certificate) error {
	for _, identity := range certificate.URIs {
		if !certificate.NotAfter.After(r[getHolder(identity.String())].expiry) {
			return fmt.Errorf("the certificate of %s that expires at %s is revoked", identity, certificate.NotAfter.Format(time.RFC3339))
		}
	}
	return nil
}

// GetMonitorCommonName returns the common name of the valid certificates of the monitor with
// name, which is "" for those of release 0.1.0. Each revocation changes it, because
// a list of common names is the only check that etcd applies to both directions.
func (r Revocations) GetMonitorCommonName(name string) string {
	commonName := strings.TrimPrefix(name+"."+transport.AnyMonitorName, ".")
	if revoked, isRevoked := r[transport.Peer{Role: transport.RoleMonitor, Name: name}.GetURI().String()]; isRevoked {
		return fmt.Sprintf("%d.%s", revoked.expiry.Unix(), commonName)
	}
	return commonName
}

// GetRevocations returns the authority's revocations, which the caller must not change.
func (a *Authority) GetRevocations() Revocations { return a.revocations }

// RevokeCertificates revokes every certificate that has been issued for the holder of latest, the newest known one,
// or with keepsLatest those before it. The files that Save and SaveCertificate write afterwards contain the revocation.
func (a *Authority) RevokeCertificates(latest *x509.Certificate, keepsLatest bool) error {
	peer, err := transport.ParsePeer(latest)
	if err != nil {
		return err
	}
	added := revocation{identity: peer.GetURI().String(), expiry: a.selectExpiry(peer, latest.NotAfter)}
	if keepsLatest {
		if peer.Role == transport.RoleMonitor {
			return errors.New("a monitor cannot keep its current certificate: each revocation changes the name that the other monitors expect")
		}
		added.expiry = latest.NotAfter.Add(-time.Second)
	}
	if a.revocations.isExtendedBy(added) {
		a.revocations[getHolder(added.identity)] = added
	}
	for holder, entry := range a.revocations {
		if len(entry.signature) > 0 {
			continue
		}
		if entry.signature, err = crypto.SignMessage(a.signer.PrivateKey.(crypto.Signer), rand.Reader, entry.formatStatement(), crypto.SHA256); err != nil {
			return fmt.Errorf("sign the revocation of %s: %w", entry.identity, err)
		}
		a.revocations[holder] = entry
	}
	var content []byte
	for block, rest := pem.Decode(a.pair.Certificate); block != nil; block, rest = pem.Decode(rest) {
		content = append(content, pem.EncodeToMemory(block)...)
	}
	a.pair.Certificate = slices.Concat(content, a.revocations.Encode())
	return nil
}

// selectExpiry returns the expiry of a new certificate for peer. It is after previous, and no revocation covers it.
func (a *Authority) selectExpiry(peer transport.Peer, previous time.Time) time.Time {
	revoked := a.revocations[getHolder(peer.GetURI().String())].expiry
	regular := time.Now().Add(certificateLifetime).Truncate(time.Second)
	return slices.MaxFunc([]time.Time{regular, previous.Add(time.Second), revoked.Add(time.Second)}, time.Time.Compare)
}
