package deployment

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func parseFile(t *testing.T, content string) ([]Server, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "nodes.txt")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return ParseServers([]string{"@" + path}, DefaultNodePort)
}

func TestParseServersIgnoresSpacesAndComments(t *testing.T) {
	servers, err := parseFile(t, "# nodes\r\n\r\n10.0.0.1 , rack = a ,data=/mnt/disk#1 # old\r\nstore-2.example:7401,rack=eu/b\t# new\n[::1]:7402\n::1")
	require.NoError(t, err)
	require.Equal(t, []Server{
		{Host: "10.0.0.1", Port: DefaultNodePort, Rack: "a", DataDirectory: "/mnt/disk#1"},
		{Host: "store-2.example", Port: 7401, Rack: "eu/b"},
		{Host: "::1", Port: 7402},
		{Host: "::1", Port: DefaultNodePort},
	}, servers)
}

func TestParseServersNamesTheCauseOfAnError(t *testing.T) {
	for content, expected := range map[string]string{
		"# nodes\ra\rb":   "lists no server",
		"a\n\nb;rack=x":   `nodes.txt, line 3: address is "b;rack=x"`,
		"\ufeffa":         `address is "\ufeffa"`,
		`"a"`:             `address is "\"a\""`,
		"10.0.0.300":      `address is "10.0.0.300"`,
		"10.0.0.1:7400:1": `address is "10.0.0.1:7400:1"`,
		"a:65000":         "a port from 1 to 63535",
		"0.0.0.0":         "that other machines dial",
		"a,rack=x data=y": `rack is "x data=y"`,
		"a,rack=":         `rack is ""`,
		"a,rack=x,rack=y": "each at most once",
		"a,data=~/node":   `data is "~/node"`,
	} {
		_, err := parseFile(t, content)
		require.ErrorContains(t, err, expected, "content %q", content)
	}
}
