package catalog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportReportsLinkedDirectoryOutsideThePattern(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "1.db"), nil, 0o600))
	require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(directory, "eu")))
	transfers, err := PlanDirectoryImport(directory, "tenants/", "*.db")
	require.NoError(t, err)
	require.Len(t, transfers, 2)
	require.NoError(t, transfers[0].planErr)
	require.ErrorContains(t, transfers[1].planErr, "symbolic link to a directory")
}
