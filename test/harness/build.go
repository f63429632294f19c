package harness

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

// GetRootDirectory returns the root of the source tree.
func GetRootDirectory() string {
	_, path, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(path), "..", "..")
}

// BuildPicket returns the path of the picket command. It has the race detector if the test binary has.
func BuildPicket(t testing.TB) string {
	t.Helper()
	return BuildProgram(t, "./cmd/picket")
}

// BuildExtension returns the path of libpicket.so.
func BuildExtension(t testing.TB) string {
	t.Helper()
	return buildOnce(t, "libpicket.so", "-buildmode=c-shared", "./cmd/libpicket")
}

// BuildProgram returns the path of the executable of a main package, such as
// "./cmd/picket". It has the race detector if the test binary has.
func BuildProgram(t testing.TB, packagePath string) string {
	t.Helper()
	if IsRaceEnabled() {
		return buildOnce(t, filepath.Join("race", filepath.Base(packagePath)), "-race", packagePath)
	}
	return BuildProgramWithoutRace(t, packagePath)
}

// BuildProgramWithoutRace is BuildProgram for a test that moves gigabytes or measures memory.
func BuildProgramWithoutRace(t testing.TB, packagePath string) string {
	t.Helper()
	return buildOnce(t, filepath.Base(packagePath), packagePath)
}

// IsRaceEnabled reports whether the test binary has the race detector.
func IsRaceEnabled() bool {
	info, hasInfo := debug.ReadBuildInfo()
	return hasInfo && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// builds maps an output path to the memoized function that builds it.
var builds sync.Map

// buildOnce builds bin/test/name once per test binary. The test binaries of one
// run share the file: go build leaves a current output untouched. On a machine
// without Go, $PICKET_TEST_PROGRAMS is the absolute path of a directory of built programs.
func buildOnce(t testing.TB, name string, arguments ...string) string {
	t.Helper()
	if directory := os.Getenv("PICKET_TEST_PROGRAMS"); directory != "" {
		return filepath.Join(directory, name)
	}
	outputPath := filepath.Join(GetRootDirectory(), "bin", "test", name)
	if filepath.Ext(name) == ".so" { // The extension would start a picket beside it as its agent, which may be stale or lack the race detector.
		outputPath = filepath.Join(filepath.Dir(outputPath), "lib", name)
	}
	build, _ := builds.LoadOrStore(outputPath, sync.OnceValue(func() error {
		if err := os.MkdirAll(filepath.Dir(outputPath), 0o755); err != nil {
			return err
		}
		lock := flock.New(outputPath + ".lock")
		if err := lock.Lock(); err != nil {
			return err
		}
		defer func() { _ = lock.Close() }()
		return runGoBuild(outputPath, arguments...)
	}))
	require.NoError(t, build.(func() error)())
	return outputPath
}

func runGoBuild(outputPath string, arguments ...string) error {
	command := exec.Command("go", append([]string{"build", "-buildvcs=false", "-o", outputPath}, arguments...)...)
	command.Dir = GetRootDirectory()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return nil
}

// Patch inserts a statement at the start of a function, in a build that leaves the source tree unchanged.
type Patch struct {
	// Path is absolute, or relative to the root of the source tree.
	Path     string
	Function string
	// Statement is Go source, such as "return true".
	Statement string
	// Declarations is Go source that is appended to the file. Without a Function, it is the whole of a new file.
	Declarations string
}

// BuildPatchedProgram returns the path of the executable of a main package with patches applied.
func BuildPatchedProgram(t testing.TB, packagePath string, patches ...Patch) string {
	t.Helper()
	outputPath := filepath.Join(t.TempDir(), filepath.Base(packagePath))
	require.NoError(t, runGoBuild(outputPath, "-overlay", WriteOverlay(t, patches...), packagePath))
	return outputPath
}

// BuildPatchedExtension returns the path of libpicket.so with patches applied.
func BuildPatchedExtension(t testing.TB, patches ...Patch) string {
	t.Helper()
	outputPath := filepath.Join(t.TempDir(), "libpicket.so")
	require.NoError(t, runGoBuild(outputPath, "-overlay", WriteOverlay(t, patches...), "-buildmode=c-shared", "./cmd/libpicket"))
	return outputPath
}

// WriteOverlay returns the path of a file for the -overlay flag of the go command.
// It fails the test unless each patch matches exactly one function.
func WriteOverlay(t testing.TB, patches ...Patch) string {
	t.Helper()
	directory := t.TempDir()
	replacements := map[string]string{}
	for index, patch := range patches {
		originalPath := patch.Path
		if !filepath.IsAbs(originalPath) {
			originalPath = filepath.Join(GetRootDirectory(), originalPath)
		}
		inputPath, isPatched := replacements[originalPath]
		if !isPatched {
			inputPath = originalPath
		}
		source, err := patch.applyToFile(inputPath)
		require.NoError(t, err)
		replacements[originalPath] = filepath.Join(directory, fmt.Sprintf("patch-%d.go", index))
		require.NoError(t, os.WriteFile(replacements[originalPath], source, 0o644))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o644))
	return overlayPath
}

func (p Patch) applyToFile(path string) ([]byte, error) {
	if p.Function == "" {
		return []byte(p.Declarations), nil
	}
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return p.insertStatement(source)
}

func (p Patch) insertStatement(source []byte) ([]byte, error) {
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, p.Path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	var bodyOffsets []int
	for _, declaration := range file.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Name.Name == p.Function {
			bodyOffsets = append(bodyOffsets, fileSet.Position(function.Body.Lbrace).Offset+1)
		}
	}
	if len(bodyOffsets) != 1 {
		return nil, fmt.Errorf("patch does not apply: %s has %d functions named %s, expected 1", p.Path, len(bodyOffsets), p.Function)
	}
	return slices.Concat(source[:bodyOffsets[0]], []byte(p.Statement+";"), source[bodyOffsets[0]:], []byte(p.Declarations)), nil
}
