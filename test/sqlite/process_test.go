package sqlite_test

import (
	"database/sql"
	"errors"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestHostAtItsLimits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	scenarios := []string{"close_descriptors_after_load", "start_after_descriptor_shortage", "start_with_few_descriptors", "open_after_descriptor_shortage", "open_in_each_generation", "open_readers_until_refused"}
	runForEach(t, scenarios, func(t *testing.T, scenario string) {
		runCommand(t, cluster.NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/limits.py"), harness.BuildExtension(t), scenario))
	})
}

func TestForkedChildFreesAddressSpace(t *testing.T) {
	t.Parallel()
	command := startCluster(t).NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/limits.py"), harness.BuildExtension(t), "open_in_parent_and_child_under_larger_limit")
	require.Empty(t, harness.MustRunCommand(t, command))
}

func TestKnownBugForkedChildExceedsAddressLimit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	scriptPath := getSourcePath("test/sqlite/testdata/limits.py")
	cause := harness.MustRunCommand(t, cluster.NewCommand(harness.RequirePython(t), scriptPath, harness.BuildExtension(t), "open_in_parent_and_child_under_address_limit"))
	var violation error
	if cause != "" {
		require.Contains(t, cause, "RLIMIT_AS")
		violation = errors.New(cause)
	}
	knownbug.ExpectFailure(t, "the child of a process that has opened a database needs more address space than its parent", violation)
}

func TestLaterDestructorOpensADatabase(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	sourcePath, libraryPath := getSourcePath("test/sqlite/testdata/destructor.c"), filepath.Join(t.TempDir(), "library.so")
	programPath := compileC(t, sourcePath)
	runCommand(t, harness.NewCommand(t, "cc", "-DLIBRARY", "-shared", "-fPIC", "-o", libraryPath, sourcePath, "-lsqlite3"))
	runCommand(t, cluster.NewCommand(programPath, harness.BuildExtension(t), libraryPath))
	expectStored(cluster, "destructor?lock_timeout=0s", countItems, "2")
}

func TestCHostEndsWithItsLastThread(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, "--monitors", "1")
	programPath := compileC(t, getSourcePath("test/sqlite/testdata/thread_exit.c"))
	runCommand(t, cluster.NewCommand(harness.RequireTool(t, "timeout"), "--signal=KILL", "60", programPath, harness.BuildExtension(t)))
	expectStored(cluster, "thread_exit?lock_timeout=0s", countItems, "1")

	cluster.MustRunPicket("db", "delete", "thread_exit")
	command := cluster.NewHost().NewCommand(harness.RequireTool(t, "timeout"), "--signal=KILL", "60", programPath, harness.BuildExtension(t))
	command.Env = append(command.Env, "PICKET_CONFIG="+cluster.CreateSharedConfig())
	runCommand(t, command)
	expectStored(cluster, "thread_exit?lock_timeout=0s", countItems, "1")
}

func TestCloseReleasesTheLeaseDespiteAnOpenStatement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := openConnection(t, cluster, "orders")
	owner.executeStatements(createItems)
	statement, err := owner.PrepareContext(t.Context(), countItems)
	require.NoError(t, err)
	defer func() { require.NoError(t, statement.Close()) }()
	owner.close()
	remaining, err := picket.GetOwner(t.Context(), "orders?config="+url.QueryEscape(cluster.ClientConfigPath))
	require.NoError(t, err)
	require.Nil(t, remaining)
}

func TestDriverAndExtensionFindTheSameLabelInAURI(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	owner := openConnection(t, cluster, "100%")
	owner.executeStatements(createItems)
	for _, spelling := range [][2]string{{"a b", "a%20b"}, {"a+b", "a+b"}, {"a;b", "a;b"}, {"50%", "50%"}, {"c", "c%00d"}} {
		owner.executeStatements(insertItems("item", 1, 1))
		cluster.MustRunPicket("snapshot", "create", "100%", spelling[0])
		expected := owner.executeStatements(countItems)
		cluster.StartClient(harness.Extension, "100%?snapshot="+spelling[1]).ExpectOutput(countItems, expected)
		openConnection(t, cluster, "file:100%?snapshot="+spelling[1]).expectOutput(countItems, expected)
	}
}

func TestLinkSharesADatabaseAfterARenewal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	openConnection(t, cluster, "orders").executeStatements(createItems)
	cluster.MustRunPicket("cluster", "renew", "--dir", filepath.Dir(cluster.ClientConfigPath), "client")
	linkPath := filepath.Join(t.TempDir(), "link.json")
	require.NoError(t, os.Symlink(cluster.ClientConfigPath, linkPath))
	pool, err := sql.Open("picket", "orders?lock_timeout=0s&config="+url.QueryEscape(linkPath))
	require.NoError(t, err)
	takeConnection(t, pool).expectOutput(countItems, "0")
}

// The old server first writes while it drains, and so takes the database from the new one.
func TestDjangoRecoversFromAHandoverToADrainingServer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	newCommand := prepareDjango(t, cluster, "django, gunicorn")
	runCommand(t, newCommand("django", "migrate"))
	command := newCommand(strings.Fields("gunicorn --preload --workers 1 --threads 1 web:application --bind")...)
	command.Env = append(command.Env, "DATABASE_URI=file:site?vfs=picket&takeover=1")
	address := startWebServer(t, command)
	require.Equal(t, "1", fetchPage(t, http.MethodPost, address, "/users"))
	draining := openConnection(t, cluster, "site?takeover=1")
	draining.executeStatements(createItems)
	draining.close()
	require.Equal(t, "2", fetchPage(t, http.MethodPost, address, "/users"))
}
