package sqlite_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// requireNodeModules returns the directory that contains better-sqlite3.
func requireNodeModules(t *testing.T) string {
	t.Helper()
	directory := getSourcePath("examples/node/node_modules")
	if _, err := os.Stat(filepath.Join(directory, "better-sqlite3")); err != nil {
		harness.SkipUnlessCI(t, "the test needs `npm ci` in examples/node: %v", err)
	}
	return directory
}

func TestLanguageExamples(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	extensionPath := harness.BuildExtension(t)
	examples := map[string]func(*testing.T) *exec.Cmd{
		"go": func(t *testing.T) *exec.Cmd { return cluster.NewCommand(harness.BuildProgram(t, "./examples/go")) },
		"c": func(t *testing.T) *exec.Cmd {
			return cluster.NewCommand(compileC(t, getSourcePath("examples/c/visits.c")), extensionPath)
		},
		"python": func(t *testing.T) *exec.Cmd {
			return cluster.NewCommand(harness.RequirePython(t), getSourcePath("examples/python/visits.py"), extensionPath)
		},
		"shell": func(t *testing.T) *exec.Cmd {
			return cluster.NewCommand(harness.RequireTool(t, "sqlite3"), "-bail", ":memory:", ".load "+extensionPath, ".read "+getSourcePath("examples/shell/visits.sql"))
		},
		"node": func(t *testing.T) *exec.Cmd {
			requireNodeModules(t)
			return cluster.NewCommand(harness.RequireTool(t, "node"), getSourcePath("examples/node/visits.js"), extensionPath)
		},
	}
	visitCount := 0
	for language, newCommand := range examples {
		t.Run(language, func(t *testing.T) {
			for range 2 {
				actual := runCommand(t, newCommand(t))
				visitCount++
				if expected := fmt.Sprintln(visitCount); actual != expected {
					t.Fatalf("the example printed %q, expected %q", actual, expected)
				}
			}
		})
	}
	expectStored(cluster, "visits", "SELECT count(*) FROM visit", fmt.Sprint(visitCount))
}

// prepareDjango returns a function that builds the command of a Python module in the environment of examples/django.
func prepareDjango(t *testing.T, cluster *harness.Cluster, requiredModules string) func(arguments ...string) *exec.Cmd {
	pythonPath := harness.RequirePython(t)
	if err := harness.NewCommand(t, pythonPath, "-c", "import "+requiredModules).Run(); err != nil {
		harness.SkipUnlessCI(t, "the test needs the Python modules %s: %v", requiredModules, err)
	}
	return func(arguments ...string) *exec.Cmd {
		command := cluster.NewCommand(pythonPath, append([]string{"-B", "-m"}, arguments...)...)
		command.Env = append(command.Env, "PICKET_EXTENSION="+harness.BuildExtension(t),
			"PYTHONPATH="+getSourcePath("examples/django"), "DJANGO_SETTINGS_MODULE=settings")
		return command
	}
}

func TestDjango(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	newCommand := prepareDjango(t, cluster, "django")
	runDjango := func(arguments ...string) string {
		return runCommand(t, newCommand(append([]string{"django"}, arguments...)...))
	}
	runDjango("migrate")
	runDjango("migrate", "auth", "zero")
	runDjango("migrate")
	runDjango("shell", "-c", `
from django.contrib.auth.models import Group, User
from django.db import transaction
group = Group.objects.create(name="staff")
for index in range(50):
    with transaction.atomic():
        User.objects.create(username=f"user{index}").groups.add(group)
        transaction.set_rollback(index % 5 == 0)
User.objects.filter(username__endswith="1").delete()`)
	require.Contains(t, runDjango("dumpdata", "auth.user"), `"username": "user49"`)
	expectStored(cluster, "site", "SELECT count(*) FROM auth_user_groups", "35")
}

func TestGORM(t *testing.T) {
	t.Parallel()
	// A copy of go.mod lets the build follow the main module's dependency versions.
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(getSourcePath("examples/gorm"))))
	programPath := filepath.Join(directory, "visitors")
	build := harness.NewCommand(t, "go", "build", "-buildvcs=false", "-mod=mod", "-modfile", filepath.Join(directory, "go.mod"), "-o", programPath)
	build.Dir = getSourcePath("examples/gorm")
	runCommand(t, build)

	cluster := startCluster(t)
	runCommand(t, cluster.NewCommand(programPath))
	require.Contains(t, runCommand(t, cluster.NewCommand(programPath)), "2 visitors, the first with 2 pages")
	expectStored(cluster, "visitors", "SELECT count(*) FROM pages", "4")
}
