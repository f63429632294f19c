package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const credentialFields = `"authority_file": "a.crt", "certificate_file": "b.crt", "key_file": "b.key"`

func TestLoadNodeResolvesPathsAgainstItsDirectory(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	expected := Node{
		Credentials: Credentials{AuthorityFile: "../a.crt", CertificateFile: "b.crt", KeyFile: "/keys/b.key"},
		ID:          3, Address: "host:1", DataDirectory: "data", Monitors: []string{"host:2"},
	}
	if err := Save("etc/node.json", expected); err != nil {
		t.Fatal(err)
	}
	expected.AuthorityFile, expected.CertificateFile = filepath.Join(directory, "a.crt"), filepath.Join(directory, "etc/b.crt")
	expected.DataDirectory, expected.ListenAddress = filepath.Join(directory, "etc/data"), expected.Address
	if actual, err := LoadNode("etc/node.json"); err != nil || !reflect.DeepEqual(*actual, expected) {
		t.Errorf("LoadNode = %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestLoadClientNamesTheCauseOfAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.json")
	t.Setenv(EnvironmentVariable, path)
	for content, expected := range map[string]string{
		``:                                  "empty or truncated",
		"{\n\"nodes\": [],\n}":              "line 3: invalid character '}'",
		"{\n\"memory_budget_mib\": \"64\"}": "line 2: memory_budget_mib is a JSON string, expected type int",
		`{"nodes": [" h:1"]}`:               `" h:1", expected HOST:PORT`,
		`{"nodes": ["h:70000"]}`:            `"h:70000", expected HOST:PORT`,
		`{"nodez": []}`:                     `unknown field "nodez"`,
		`{} {}`:                             "unexpected data after",
		`{}`:                                "nodes and monitors are both empty",
		`{"nodes": ["h:1"]}`:                "authority_file",
		`{"nodes": ["host"], ` + credentialFields + `}`:                         `"host", expected HOST:PORT`,
		`{"nodes": ["h:1"], "cache_size_mib": 9}`:                               "cache_directory is empty",
		`{"nodes": ["h:1"], "cache_directory": "c"}`:                            "cache_size_mib is 0",
		`{"nodes": ["h:1"], "memory_budget_mib": -1, ` + credentialFields + `}`: "memory_budget_mib is -1",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadClient(""); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), path) {
			t.Errorf("LoadClient of %q returned error %v, expected the path and %q", content, err, expected)
		}
	}
	t.Setenv(EnvironmentVariable, "")
	if _, err := LoadClient(""); err == nil || !strings.Contains(err.Error(), EnvironmentVariable) {
		t.Errorf("LoadClient without a path returned error %v, expected one that names %s", err, EnvironmentVariable)
	}
}

func TestLoadTLSNamesTheInvalidFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "authority.crt")
	if err := os.WriteFile(path, []byte("not PEM"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := (Credentials{AuthorityFile: path}).LoadTLS(); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("LoadTLS returned error %v, expected one that names %s", err, path)
	}
}
