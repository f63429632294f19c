package backup

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const createTable = "CREATE TABLE item(id INTEGER PRIMARY KEY, value BLOB)"

func TestMain(m *testing.M) {
	// The race detector would delay the exit of each command by a second.
	if err := os.Setenv("GORACE", "atexit_sleep_ms=0"); err != nil {
		panic(err)
	}
	m.Run()
}

// result has the fields of the JSON output of all backup commands.
type result struct {
	Name, Label, Status string
	Time                time.Time
	Deleted             bool
	CopiedSize          int `json:"copied_bytes"`
}

func insertRows(rowCount int) string {
	return fmt.Sprintf(`WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < %d)
		INSERT INTO item(value) SELECT randomblob(1000) FROM series`, rowCount)
}

// site is a cluster with the URL of a backup.
type site struct {
	*harness.Cluster
	t              *testing.T
	directory, url string
	// flags are passed to every backup command.
	flags []string
	// variables are added to the environment of each service.
	variables []string
}

func startSite(t *testing.T, clusterFlags ...string) *site {
	directory := t.TempDir()
	cluster := harness.StartCluster(t, append([]string{"--nodes", "3", "--monitors", "1", "--groups", "8", "--lease", "3s"}, clusterFlags...)...)
	return &site{Cluster: cluster, t: t, directory: directory, url: "file://" + directory}
}

func (s *site) connectCatalog() *catalog.Catalog {
	configuration, err := config.LoadClient(s.AdminConfigPath)
	require.NoError(s.t, err)
	databases, err := catalog.Connect(configuration)
	require.NoError(s.t, err)
	s.t.Cleanup(databases.Close)
	return databases
}

func (s *site) listArguments(subcommand string, arguments ...string) []string {
	return append(append([]string{"backup", subcommand, s.url}, s.flags...), arguments...)
}

func (s *site) runBackup(subcommand string, arguments ...string) (results []result) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal(s.MustRunPicket(s.listArguments(subcommand, append(arguments, "--json")...)...), &results))
	return results
}

// expectStatuses compares the results as "NAME[@LABEL] STATUS".
func (s *site) expectStatuses(results []result, expected ...string) {
	s.t.Helper()
	var actual []string
	for _, listed := range results {
		if listed.Label != "" {
			listed.Name += "@" + listed.Label
		}
		actual = append(actual, listed.Name+" "+listed.Status)
	}
	require.Equal(s.t, expected, actual)
}

func (s *site) expectError(expected, subcommand string, arguments ...string) {
	s.t.Helper()
	_, err := s.RunPicket(s.listArguments(subcommand, arguments...)...)
	require.ErrorContains(s.t, err, expected)
}

func (s *site) executeAndClose(name string, statements ...string) {
	s.t.Helper()
	client := s.StartClient(harness.Driver, name)
	defer client.MustClose()
	client.MustExecute(statements...)
}

func hashFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return fmt.Sprintf("%x", sha256.Sum256(content))
}

func (s *site) hashDatabase(name string, flags ...string) string {
	path := filepath.Join(s.t.TempDir(), "exported.db")
	s.MustRunPicket(append([]string{"db", "export", name, path}, flags...)...)
	return hashFile(s.t, path)
}

// restoreFile restores the database "orders", with no cluster configuration.
func (s *site) restoreFile(flags ...string) (path string) {
	s.t.Helper()
	path = filepath.Join(s.t.TempDir(), "restored.db")
	s.runBackup("restore", append(flags, "orders", "--output", path, "--config", os.DevNull)...)
	return path
}

func (s *site) listObjects() (paths []string) {
	require.NoError(s.t, filepath.WalkDir(s.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func formatTimeFlag(limit time.Time) string { return "--at=" + limit.Format(time.RFC3339Nano) }
