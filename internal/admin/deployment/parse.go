package deployment

import (
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// ServerSyntax is what ParseServer accepts.
const ServerSyntax = "HOST[:PORT][,zone=NAME][,rack=NAME][,host=NAME][,weight=N][,data=DIRECTORY]"

const maxPort = 1<<16 - 1 - MetricsPortOffset

var (
	// The last label has a letter, so that a mistyped IPv4 address is no host name.
	hostNamePattern = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)
	commentPattern  = regexp.MustCompile(`(^|\s)#.*`)
)

// ParseServers parses each text as a server, or as @FILE with one server per line and # comments.
func ParseServers(texts []string, defaultPort int) ([]Server, error) {
	var servers []Server
	for _, text := range texts {
		var err error
		added := make([]Server, 1)
		if path, isFile := strings.CutPrefix(text, "@"); isFile {
			added, err = readServers(path, defaultPort)
		} else {
			added[0], err = ParseServer(text, defaultPort)
		}
		if err != nil {
			return nil, err
		}
		servers = append(servers, added...)
	}
	return servers, nil
}

func readServers(path string, defaultPort int) (servers []Server, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for index, line := range strings.Split(string(content), "\n") {
		if line = strings.TrimSpace(commentPattern.ReplaceAllString(line, "")); line == "" {
			continue
		}
		server, err := ParseServer(line, defaultPort)
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, index+1, err)
		}
		servers = append(servers, server)
	}
	if len(servers) == 0 {
		return nil, fmt.Errorf("%s lists no server, expected lines of %s that end with LF or CRLF", path, ServerSyntax)
	}
	return servers, nil
}

// ParseServer parses ServerSyntax, and ignores spaces around its separators.
func ParseServer(text string, defaultPort int) (Server, error) {
	fields := strings.Split(text, ",")
	server, err := parseAddress(strings.TrimSpace(fields[0]), defaultPort)
	if err != nil {
		return Server{}, err
	}
	for _, field := range fields[1:] {
		key, value, _ := strings.Cut(field, "=")
		if err := server.setOption(strings.TrimSpace(key), strings.TrimSpace(value)); err != nil {
			return Server{}, fmt.Errorf("server %q: %w", text, err)
		}
	}
	if size := len(server.GetAddress(0) + server.Zone + server.Rack + server.HostLabel); size > placement.MaxNodeTextSize {
		return Server{}, fmt.Errorf("server %q has an address and labels of %d bytes, expected at most %d", text, size, placement.MaxNodeTextSize)
	}
	return server, nil
}

// splitAddress returns the port 0 for one that is not a number.
func splitAddress(text string, defaultPort int) (host string, port int) {
	host, portText, err := net.SplitHostPort(text)
	if err != nil {
		return strings.Trim(text, "[]"), defaultPort
	}
	port, _ = strconv.Atoi(portText)
	return host, port
}

func parseAddress(text string, defaultPort int) (server Server, err error) {
	server.Host, server.Port = splitAddress(text, defaultPort)
	address, err := netip.ParseAddr(server.Host)
	if err != nil && !hostNamePattern.MatchString(server.Host) || server.Port < 1 || server.Port > maxPort {
		return Server{}, fmt.Errorf("address is %q, expected %s with an IP address or a host name, and a port from 1 to %d", text, ServerSyntax, maxPort)
	}
	if address.IsUnspecified() {
		return Server{}, fmt.Errorf("address is %q, expected the one that other machines dial; listen_address in the configuration sets the one to bind", text)
	}
	return server, nil
}

func (s *Server) setOption(key, value string) error {
	switch {
	case key == "zone" && s.Zone == "":
		s.Zone = value
		return config.ValidateLabel(key, value)
	case key == "weight" && s.Weight == 0:
		weight, err := strconv.ParseUint(value, 10, 32)
		if s.Weight = uint32(weight); err != nil || weight == 0 {
			return fmt.Errorf("weight is %q, expected an integer from 1 to %d, such as the disk's size in GiB", value, uint32(math.MaxUint32))
		}
	case key == "rack" && s.Rack == "":
		s.Rack = value
		return config.ValidateLabel(key, value)
	case key == "host" && s.HostLabel == "":
		s.HostLabel = value
		return config.ValidateLabel(key, value)
	case key == "data" && s.DataDirectory == "":
		if s.DataDirectory = value; value == "" || value[0] == '~' || strings.ContainsFunc(value, unicode.IsControl) {
			return fmt.Errorf("data is %q, expected a path without control characters or a leading ~", value)
		}
	default:
		return fmt.Errorf("option is %q, expected rack=NAME, host=NAME, zone=NAME, weight=N or data=DIRECTORY, each at most once", key)
	}
	return nil
}
