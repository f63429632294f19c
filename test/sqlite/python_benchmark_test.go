package sqlite_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

func BenchmarkPythonInsertBesideOtherConnections(b *testing.B) {
	pythonPath, extensionPath := harness.RequirePython(b), harness.BuildExtension(b)
	for _, threadCount := range []string{"0", "133", "1500"} {
		b.Run(threadCount, func(b *testing.B) {
			command := harness.NewCommand(b, pythonPath, getSourcePath("test/sqlite/testdata/many_connections.py"), extensionPath, threadCount, strconv.Itoa(b.N))
			nanoseconds, err := strconv.ParseFloat(harness.MustRunCommand(b, command), 64)
			require.NoError(b, err)
			b.ReportMetric(nanoseconds, "ns/op")
		})
	}
}
