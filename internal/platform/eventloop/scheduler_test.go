package eventloop

import (
	"debug/dwarf"
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// A test binary has no debug information, so this builds an empty program.
func TestSchedulerLayout(t *testing.T) {
	t.Parallel()
	programPath := filepath.Join(t.TempDir(), "empty")
	require.NoError(t, os.WriteFile(programPath+".go", []byte("package main; func main() {}"), 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", programPath, programPath+".go").CombinedOutput()
	require.NoError(t, err, string(output))
	program, err := elf.Open(programPath)
	require.NoError(t, err)
	defer func() { require.NoError(t, program.Close()) }()
	data, err := program.DWARF()
	require.NoError(t, err)
	entry := new(dwarf.Entry)
	for reader := data.Reader(); entry.Tag != dwarf.TagStructType || entry.Val(dwarf.AttrName) != "runtime.schedt"; {
		entry, err = reader.Next()
		require.NoError(t, err)
		require.NotNil(t, entry, "runtime.schedt is missing")
	}
	structure, err := data.Type(entry.Offset)
	require.NoError(t, err)
	fields := structure.(*dwarf.StructType).Field
	index := slices.IndexFunc(fields, func(field *dwarf.StructField) bool { return field.Name == "nmspinning" })
	require.GreaterOrEqual(t, index, 0, "nmspinning is missing")
	require.EqualValues(t, unsafe.Offsetof(runtimeScheduler.spinningCount), fields[index].ByteOffset)
	require.EqualValues(t, unsafe.Sizeof(runtimeScheduler.spinningCount), fields[index].Type.Size())
}
