package sqlite_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

func TestKnownBugFailedCommitKeepsReadLock(t *testing.T) {
	t.Parallel()
	extensionPath := harness.BuildPatchedExtension(t, transientFailurePatches...)
	command := startCluster(t).NewCommand(harness.RequirePython(t), getSourcePath("test/sqlite/testdata/retained_lock.py"), extensionPath)
	command.Env = append(command.Env, "PICKET_LOG=off")
	codes := strings.Fields(runCommand(t, command))
	require.NotEmpty(t, codes)
	require.Subset(t, []string{"0", "5"}, codes)
	var violation error
	if slices.Contains(codes, "5") {
		violation = fmt.Errorf("the result codes of later writes are %v, expected no SQLITE_BUSY", codes)
	}
	knownbug.ExpectFailure(t, "a failed COMMIT beside FTS5 and R*Tree keeps the read lock", violation)
}
