package deployment

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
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
	// Rack is used by nodes only.
	Rack string
	// DataDirectory defaults to the server's name, beside its configuration.
	DataDirectory string
}

// ParseServer parses HOST[:PORT][,rack=NAME][,data=DIRECTORY].
func ParseServer(text string, defaultPort int) (Server, error) {
	fields := strings.Split(text, ",")
	server := Server{Host: strings.Trim(fields[0], "[]"), Port: defaultPort}
	if host, port, err := net.SplitHostPort(fields[0]); err == nil {
		server.Host = host
		server.Port, _ = strconv.Atoi(port)
	}
	if maxPort := 1<<16 - 1 - MetricsPortOffset; server.Host == "" || server.Port < 1 || server.Port > maxPort {
		return Server{}, fmt.Errorf("address is %q, expected HOST or HOST:PORT with a port from 1 to %d", fields[0], maxPort)
	}
	for _, field := range fields[1:] {
		switch key, value, _ := strings.Cut(field, "="); key {
		case "rack":
			server.Rack = value
		case "data":
			server.DataDirectory = value
		default:
			return Server{}, fmt.Errorf("server %q has the option %q, expected rack=NAME or data=DIRECTORY", text, field)
		}
	}
	return server, nil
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

// checkAddresses rejects two servers that would bind the same port of one host.
func checkAddresses(nodes, monitors []Server) error {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.GetAddress(0), node.GetAddress(MetricsPortOffset))
	}
	for _, monitor := range monitors {
		addresses = append(addresses, monitor.GetAddress(0), monitor.GetAddress(PeerPortOffset), monitor.GetAddress(MetricsPortOffset))
	}
	isUsed := map[string]bool{}
	for _, address := range addresses {
		if isUsed[address] {
			return fmt.Errorf("two servers would use %s; a server uses its port, port+%d for metrics, and a monitor port+%d",
				address, MetricsPortOffset, PeerPortOffset)
		}
		isUsed[address] = true
	}
	return nil
}
