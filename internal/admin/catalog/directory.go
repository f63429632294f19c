package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// PlanDirectoryImport returns a transfer for each file below directory whose base name matches the glob
// pattern, except journals, WALs and WAL indexes. A database's name is namePrefix and the relative path.
// A directory that cannot be listed yields one transfer, which fails.
func PlanDirectoryImport(directory, namePrefix, pattern string) ([]Transfer, error) {
	if _, err := filepath.Match(pattern, ""); err != nil {
		return nil, fmt.Errorf("pattern %q: %w", pattern, err)
	}
	var transfers []Transfer
	// The separator makes WalkDir follow a directory argument that is a symbolic link.
	err := filepath.WalkDir(directory+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			transfers = append(transfers, Transfer{Path: path, planErr: err})
		}
		if err != nil || entry.IsDir() {
			return nil
		}
		// The import reports a file that cannot be read.
		info, statErr := os.Stat(path)
		if statErr == nil && info.IsDir() {
			// Following it could import a database under two names.
			transfers = append(transfers, Transfer{Path: path, planErr: errors.New("it is a symbolic link to a directory, which needs an import of its own")})
			return nil
		}
		isSelected, _ := filepath.Match(pattern, entry.Name()) // The pattern is well-formed.
		if _, isAuxiliary := findDatabaseOf(path); isAuxiliary || !isSelected {
			return nil
		}
		relativePath, err := filepath.Rel(directory, path)
		transfer := Transfer{Path: path, Name: namePrefix + relativePath}
		if statErr == nil {
			transfer.Size = info.Size()
		}
		transfers = append(transfers, transfer)
		return err
	})
	if err == nil && len(transfers) == 0 {
		return nil, fmt.Errorf("directory %q has no file that matches %q", directory, pattern)
	}
	return transfers, err
}
