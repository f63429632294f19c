package sqlite_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestDifferentialStatementKinds(t *testing.T) {
	t.Parallel()
	counts := strings.Fields(runCommand(t, harness.NewCommand(t, compileC(t, getSourcePath("test/sqlite/testdata/statement_kinds.c")))))
	require.NotEmpty(t, counts)
	require.NotContains(t, counts, "0", "a kind has had no valid statement")
}
