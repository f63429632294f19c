package transport

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A certificate states its Peer in one subject alternative name:
// picket://ROLE?name=NAME, picket://node?id=ID or picket://client?name=NAME&prefix=PREFIX&read_only=1.
const (
	identityScheme    = "picket"
	nodeParameter     = "id"
	prefixParameter   = "prefix"
	nameParameter     = "name"
	readOnlyParameter = "read_only"
)

// prefixSeparators are the characters with which a NamePrefix can end in order to match every continuation.
const prefixSeparators = "/-_.:"

// CanAccess reports whether p may use the database name. A monitor may use none. A NamePrefix ends at
// a separator: "a/" and "a-" match the names that start with them, and "a" matches itself and what "a/" does.
func (p *Peer) CanAccess(name string) bool {
	if p.NamePrefix == "" {
		return p.Role != RoleMonitor
	}
	suffix, hasPrefix := strings.CutPrefix(name, p.NamePrefix)
	return hasPrefix && (suffix == "" || suffix[0] == '/' || p.endsWithSeparator())
}

// CanAccessSome reports whether p may use any name that starts with namePrefix.
func (p *Peer) CanAccessSome(namePrefix string) bool {
	return strings.HasPrefix(p.NamePrefix, namePrefix) || p.CanAccess(namePrefix)
}

// RestrictMapUpdate returns reply, which may be nil, without the limits that apply to no database of p. It does not modify reply.
func (p *Peer) RestrictMapUpdate(reply *wire.MapUpdate) *wire.MapUpdate {
	if reply == nil || p.NamePrefix == "" || len(reply.Update.Limits.Rows) == 0 {
		return reply
	}
	restricted := &wire.MapUpdate{Update: reply.Update}
	restricted.Update.Limits = reply.Update.Limits.SelectRows(p.CanAccessSome)
	restricted.Update.Limits.NamePrefix = p.NamePrefix
	return restricted
}

func (p *Peer) endsWithSeparator() bool {
	return strings.IndexByte(prefixSeparators, p.NamePrefix[len(p.NamePrefix)-1]) >= 0
}

// DescribeAccess returns the names that CanAccess accepts, for a message.
func (p *Peer) DescribeAccess() string {
	switch {
	case p.Role == RoleMonitor:
		return "no database"
	case p.NamePrefix == "":
		return "every database"
	case p.endsWithSeparator():
		return fmt.Sprintf("only names that start with %q", p.NamePrefix)
	}
	return fmt.Sprintf("only %q and names that start with %q", p.NamePrefix, p.NamePrefix+"/")
}

// Validate checks that the fields of p apply to its role.
func (p Peer) Validate() error {
	switch {
	case p.Role != RoleClient && p.Role != RoleAdmin && p.Role != RoleNode && p.Role != RoleMonitor:
		return fmt.Errorf("unknown role %q, expected client, admin, node or monitor", p.Role)
	case (p.Role == RoleNode) != (p.Node != 0):
		return fmt.Errorf("role %s with node id %d: only the node role has an id, starting at 1", p.Role, p.Node)
	case p.Role != RoleClient && p.NamePrefix != "":
		return fmt.Errorf("role %s with name prefix %q: only the client role has a prefix", p.Role, p.NamePrefix)
	case p.Role != RoleClient && p.IsReadOnly:
		return fmt.Errorf("role %s is read-only: only the client role can be", p.Role)
	}
	return nil
}

// GetURI returns the subject alternative name that ParsePeer decodes to p.
func (p Peer) GetURI() *url.URL {
	query := url.Values{}
	if p.Node != 0 {
		query.Set(nodeParameter, fmt.Sprint(p.Node))
	}
	if p.NamePrefix != "" {
		query.Set(prefixParameter, p.NamePrefix)
	}
	if p.Name != "" {
		query.Set(nameParameter, p.Name)
	}
	if p.IsReadOnly {
		query.Set(readOnlyParameter, "1")
	}
	return &url.URL{Scheme: identityScheme, Host: string(p.Role), RawQuery: query.Encode()}
}

// GetServerNames returns the names that p may serve, most specific first.
// Clients and admins have none.
func (p Peer) GetServerNames() []string {
	switch p.Role {
	case RoleNode:
		return []string{GetNodeName(p.Node), AnyNodeName}
	case RoleMonitor:
		return []string{AnyMonitorName}
	default:
		return nil
	}
}

// ParsePeer returns the identity that certificate states. It does not verify certificate.
func ParsePeer(certificate *x509.Certificate) (Peer, error) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != identityScheme {
		return Peer{}, fmt.Errorf("certificate %q has the URIs %v, expected one with scheme %s", certificate.Subject, certificate.URIs, identityScheme)
	}
	return ParseIdentity(certificate.URIs[0].String())
}

// ParseIdentity is the inverse of Peer.GetURI.
func ParseIdentity(identity string) (Peer, error) {
	uri, err := url.Parse(identity)
	if err != nil || uri.Scheme != identityScheme {
		return Peer{}, fmt.Errorf("identity is %q, expected a URI with scheme %s", identity, identityScheme)
	}
	query, err := url.ParseQuery(uri.RawQuery)
	var nodeID uint64
	if err == nil && query.Has(nodeParameter) {
		nodeID, err = strconv.ParseUint(query.Get(nodeParameter), 10, 32)
	}
	peer := Peer{Role: Role(uri.Host), Node: placement.NodeID(nodeID), NamePrefix: query.Get(prefixParameter), Name: query.Get(nameParameter)}
	peer.IsReadOnly = query.Has(readOnlyParameter)
	if err == nil {
		err = peer.Validate()
	}
	if err != nil {
		return Peer{}, fmt.Errorf("certificate URI %s: %w", uri, err)
	}
	return peer, nil
}
