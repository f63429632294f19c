package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
)

type importFlags struct {
	*databaseFlags
	options catalog.ImportOptions
	pattern string
}

type importResult struct {
	catalog.Transfer
	// Status is "imported", "skipped" or "failed".
	Status string `json:"status"`
	Error  string `json:"error,omitempty"`
}

func newImportCommand(parent *databaseFlags) *cobra.Command {
	flags := &importFlags{databaseFlags: parent}
	command := &cobra.Command{
		Use:   "import (FILE [NAME] | DIRECTORY [PREFIX])",
		Short: "Copy SQLite files into the cluster",
		Long: `Copy the last committed state of each file in one atomic commit, and verify it.
Commits in a -wal file are included and a hot journal is rolled back. The source is
never modified. $TMPDIR needs room for a copy of such a file, and for one of a file
that replaces a database with content.

NAME defaults to the file's base name, which is also appended to a NAME that ends with /.
A file below DIRECTORY is named PREFIX followed by its relative path. A file that fails
does not stop the others, and sets exit status 1.`,
		Example: `  picket db import orders.db orders
  picket db import /srv/tenants tenants/ --pattern '*.db' --skip-existing`,
		Args: requireArguments(1, 2),
		RunE: parent.bindCatalog(flags.runImport),
	}
	command.Flags().BoolVar(&flags.options.Overwrites, "overwrite", false, "replace a database that has content")
	command.Flags().BoolVar(&flags.options.SkipsImported, "skip-existing", false, "skip a database that equals its file, to resume an import")
	command.Flags().BoolVar(&flags.options.SkipsIntegrityCheck, "skip-check", false, "do not run PRAGMA quick_check on the source")
	command.Flags().StringVar(&flags.pattern, "pattern", "*", "import only the files of DIRECTORY whose base names match this `glob`")
	command.Flags().IntVar(&flags.options.Parallelism, "parallel", 16, "number of files in flight")
	command.MarkFlagsMutuallyExclusive("overwrite", "skip-existing")
	return parent.addTakeoverFlag(command)
}

func (f *importFlags) planImport(arguments []string) ([]catalog.Transfer, error) {
	if f.options.Parallelism < 1 {
		return nil, fmt.Errorf("--parallel is %d, expected 1 or more", f.options.Parallelism)
	}
	path, name := arguments[0], strings.Join(arguments[1:], "")
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		if last, _ := utf8.DecodeLastRuneInString(name); unicode.In(last, unicode.Letter, unicode.Digit) {
			return nil, fmt.Errorf("PREFIX is %q, expected one that ends with a separator, such as %q", name, name+"/")
		}
		return catalog.PlanDirectoryImport(path, name, f.pattern)
	}
	if len(arguments) == 1 || strings.HasSuffix(name, "/") {
		name += filepath.Base(path)
	}
	return []catalog.Transfer{{Path: path, Name: name, Size: info.Size()}}, nil
}

func (f *importFlags) runImport(command *cobra.Command, databases *catalog.Catalog, arguments []string) error {
	transfers, err := f.planImport(arguments)
	if err != nil {
		return err
	}
	startTime := time.Now()
	progress, stopProgress := startProgress("Importing")
	errs, err := databases.ImportFiles(command.Context(), transfers, f.options, progress)
	stopProgress()
	if err != nil {
		return err
	}
	if command.Context().Err() != nil {
		return errors.New("interrupted; each database is imported completely or not at all, and --skip-existing resumes")
	}

	results := make([]importResult, len(transfers))
	var importedSize int64
	var skippedCount, failedCount int
	for index, transfer := range transfers {
		results[index] = importResult{Transfer: transfer, Status: "imported"}
		switch err := errs[index]; {
		case err == nil:
			importedSize += transfer.Size
			if transfer.Warning != "" {
				command.PrintErrf("picket: import %q: warning: %s\n", transfer.Path, escapeText(transfer.Warning))
			}
		case errors.Is(err, catalog.ErrAlreadyImported):
			results[index].Status = "skipped"
			skippedCount++
		default:
			results[index].Status, results[index].Error = "failed", explainError(err).Error()
			failedCount++
			command.PrintErrf("picket: import %q: %s\n", transfer.Path, results[index].Error)
		}
	}
	switch throughput := formatThroughput(importedSize, time.Since(startTime)); {
	case f.isJSON:
		err = printJSON(command.OutOrStdout(), results)
	case len(transfers) > 1 || skippedCount > 0:
		command.Printf("Imported %d, skipped %d, failed %d: %s\n", len(transfers)-skippedCount-failedCount, skippedCount, failedCount, throughput)
	case failedCount == 0:
		command.Printf("Imported %q as %q: %s\n", transfers[0].Path, transfers[0].Name, throughput)
	}
	if err == nil && failedCount > 0 {
		return exitCode(1)
	}
	return err
}
