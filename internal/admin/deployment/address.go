package deployment

import (
	"net"
	"net/netip"
	"strconv"
)

// The ports of a server whose address has none.
const (
	DefaultNodePort    = 7400
	DefaultMonitorPort = 7500
)

// A server's other ports are at these offsets from its main port.
const (
	PeerPortOffset    = 1000
	MetricsPortOffset = 2000
)

// Server is where a node or a monitor runs.
type Server struct {
	Host string
	Port int
	Zone string
	// Weight, Rack and HostLabel are used by nodes only.
	Weight    uint32
	Rack      string
	HostLabel string
	// DataDirectory defaults to the server's name, beside its configuration.
	DataDirectory string
}

// GetAddress returns the address of the port at portOffset.
func (s Server) GetAddress(portOffset int) string {
	return net.JoinHostPort(s.Host, strconv.Itoa(s.Port+portOffset))
}

// getListenAddress returns "" to bind an IP address itself. A host name binds
// every interface, since on its own machine it often resolves to loopback.
func (s Server) getListenAddress(portOffset int) string {
	if _, err := netip.ParseAddr(s.Host); err == nil {
		return ""
	}
	if s.Host != "localhost" {
		s.Host = "0.0.0.0"
	}
	return s.GetAddress(portOffset)
}

func (s Server) getMetricsAddress() string {
	if address, err := netip.ParseAddr(s.Host); err != nil || !address.IsLoopback() {
		s.Host = "127.0.0.1"
	}
	return s.GetAddress(MetricsPortOffset)
}
