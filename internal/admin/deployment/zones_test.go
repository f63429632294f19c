package deployment

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZonesMustSurviveTheLossOfOne(t *testing.T) {
	listServers := func(zones string) (servers []Server) {
		for zone := range strings.SplitSeq(zones, ",") {
			servers = append(servers, Server{Host: "host", Zone: zone})
		}
		return servers
	}
	require.NoError(t, checkZones(listServers(",,"), listServers(",,")))
	require.NoError(t, checkZones(listServers("a,b,c"), listServers("a,a,b,b,c")))
	require.ErrorContains(t, checkZones(listServers("a,b,c,"), listServers("a,b,c")), "a zone on every node or on none")
	require.ErrorContains(t, checkZones(listServers("a,b,b"), listServers("a,b,c")), "in 2 zones, expected 3")
	require.ErrorContains(t, checkZones(listServers("a,b,c"), listServers("a,b,a")), `zone "a" has a majority of the 3 monitors`)
}

func TestZoneAndWeightAreParsed(t *testing.T) {
	server, err := ParseServer("host,zone=a,weight=4000", 1)
	require.NoError(t, err)
	require.Equal(t, Server{Host: "host", Port: 1, Zone: "a", Weight: 4000}, server)
	for _, option := range []string{"weight=0", "weight=-1", "weight=1.5", "weight=4294967296", "zone=", "zone=a b", "zone=a,zone=b"} {
		_, err := ParseServer("host,"+option, 1)
		require.Error(t, err, option)
	}
}
