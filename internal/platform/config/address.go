package config

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"unicode"

	"github.com/pumice-fleetworks/picket/internal/transport"
)

func validateAddresses(fieldName string, addresses ...string) error {
	for _, address := range addresses {
		host, port, splitErr := net.SplitHostPort(address)
		if _, portErr := strconv.ParseUint(port, 10, 16); splitErr != nil || portErr != nil || host == "" || strings.ContainsFunc(host, unicode.IsSpace) {
			return fmt.Errorf("%s has the value %q, expected HOST:PORT", fieldName, address)
		}
	}
	return nil
}

// listEndpoints pairs each address with serverName.
func listEndpoints(addresses []string, serverName string) []transport.Endpoint {
	endpoints := make([]transport.Endpoint, len(addresses))
	for index, address := range addresses {
		endpoints[index] = transport.Endpoint{Address: address, ServerName: serverName}
	}
	return endpoints
}
