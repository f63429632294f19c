package sqlite_test

import (
	"flag"
	"fmt"
	"strconv"
	"testing"

	"github.com/pumice-fleetworks/picket/test/harness"
)

var sweepStrideFlag = flag.Int("sweep-stride", 23, "TestFailureAtEveryCall fails only every Nth call; 1 is complete")

// buildFailingExtension returns an extension in which "PRAGMA picket_fail KIND N M" lets N calls
// pass and fails the next M. The PRAGMA answers whether the previous setting has failed a call.
func buildFailingExtension(t *testing.T) string {
	t.Helper()
	const transactionPath = "internal/client/volume/transaction.go"
	return harness.BuildPatchedExtension(t,
		harness.Patch{Path: "internal/client/volume/spill.go", Function: "FindTemporaryDirectory", Declarations: `
			var failureKind, successesLeft, failuresLeft = "", 1 << 30, 0
			func ArmFailures(pragma string) string {
				hasFailed := successesLeft < 0
				fmt.Sscanf(pragma, "picket_fail %s %d %d", &failureKind, &successesLeft, &failuresLeft)
				return fmt.Sprint(hasFailed)
			}
			func InjectFailure(needsSpace bool) error {
				if successesLeft--; successesLeft >= 0 || failuresLeft == 0 { return nil }
				if failuresLeft--; needsSpace && failureKind == "full" { return unix.ENOSPC }
				return unix.EIO
			}`},
		harness.Patch{Path: transactionPath, Function: "WriteAt", Statement: "if err := InjectFailure(true); err != nil { return 0, err }"},
		harness.Patch{Path: transactionPath, Function: "ReadAt", Statement: "if err := InjectFailure(true); err != nil { return 0, err }"},
		harness.Patch{Path: transactionPath, Function: "Truncate", Statement: "if err := InjectFailure(false); err != nil { return err }"},
		harness.Patch{Path: transactionPath, Function: "Commit", Statement: "if err := InjectFailure(true); err != nil { return err }"},
		harness.Patch{Path: "internal/client/pagestore/buffer.go", Function: "WriteBytes", Declarations: "var InjectFailure func(bool) error",
			Statement: "if err := InjectFailure(true); err != nil { return err }"},
		harness.Patch{Path: "internal/client/engine/database.go", Function: "readPadded", Declarations: "func init() { pagestore.InjectFailure = volume.InjectFailure }",
			Statement: "if err := volume.InjectFailure(false); err != nil { return err }"},
		// Without a lease deadline the glue passes every read to the engine. A database is named after its kind of failure.
		harness.Patch{Path: "internal/client/volume/shared.go", Function: "SetObserver", Statement: `
			if ContainsText(v.name, "-io") {
				defer func() { v.session.GetReadDeadline().SetObserver(func(int64) { observer.SetLeaseDeadline(0) }) }()
			}`},
		harness.Patch{Path: "internal/client/volume/injected.go", Declarations: `package volume; import "strings"; var ContainsText = strings.Contains`},
		harness.Patch{Path: "internal/client/engine/file.go", Function: "runPragma",
			Statement: `if strings.HasPrefix(name, "picket_fail") { return volume.ArmFailures(name), nil }`},
	)
}

// SQLite's error paths must leave exactly the commits that it has reported, in its cache and in the volume.
func TestFailureAtEveryCall(t *testing.T) {
	t.Parallel()
	cluster, extensionPath, sourcePath := startCluster(t), buildFailingExtension(t), getSourcePath("test/sqlite/testdata/sweep.c")
	for version, programPath := range map[string]string{"system": compileC(t, sourcePath), "driver": compileCWithDriverSQLite(t, sourcePath)} {
		for index, settings := range []string{
			"PRAGMA auto_vacuum=FULL",
			"PRAGMA journal_mode=PERSIST; PRAGMA synchronous=OFF",
			"PRAGMA journal_mode=MEMORY",
			"PRAGMA locking_mode=EXCLUSIVE; PRAGMA auto_vacuum=FULL",
			"PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=MEMORY",
			"PRAGMA auto_vacuum=FULL -- with attachments",
			"PRAGMA journal_mode=WAL -- with attachments",
			"PRAGMA auto_vacuum=FULL; PRAGMA journal_mode=WAL; PRAGMA cache_size=25",
			"PRAGMA auto_vacuum=FULL; PRAGMA journal_mode=WAL -- with a reader",
			"PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL",
		} {
			for _, kind := range []string{"full", "io", "file", "memory"} {
				name := fmt.Sprintf("%s-%d-%s", version, index, kind)
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					t.Log(settings, runCommand(t, cluster.NewCommand(programPath, extensionPath, name, settings, kind, strconv.Itoa(*sweepStrideFlag))))
				})
			}
		}
	}
}
