package sharing_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

const enginePath = "internal/client/engine/"

// replaceAgent makes the workers of host start the program at agentPath.
func replaceAgent(t *testing.T, host *harness.Host, agentPath string) {
	t.Helper()
	linkPath := filepath.Join(host.AgentDirectory, "picket")
	require.NoError(t, os.Remove(linkPath))
	require.NoError(t, os.Symlink(agentPath, linkPath))
}

// buildFailingAgent returns an agent in which "PRAGMA 'picket_fail KIND N'" injects a fault into the call of a file that follows N others.
// The PRAGMA answers whether the previous setting has injected its fault.
func buildFailingAgent(t *testing.T) string {
	t.Helper()
	return harness.BuildPatchedProgram(t, "./cmd/picket",
		harness.Patch{Path: enginePath + "file.go", Function: "runPragma", Statement: `if strings.HasPrefix(name, "picket_fail") { return armFault(name), nil }`},
		harness.Patch{Path: enginePath + "session.go", Function: "ServeCall", Statement: "if injected, isServed := s.injectFault(c); isServed { return injected }"},
		harness.Patch{Path: enginePath + "injected.go", Declarations: `package engine
			import ("errors"; "fmt"; "github.com/pumice-fleetworks/picket/internal/client/engineabi")
			var faultKind, remainingCount = "", -1
			func armFault(pragma string) string {
				isInjected := faultKind == ""
				fmt.Sscanf(pragma, "picket_fail %s %d", &faultKind, &remainingCount)
				return fmt.Sprint(isInjected)
			}
			func (s *Session) injectFault(c Call) (reply Reply, isServed bool) {
				if handlers[c.Operation].serveFile == nil || c.Operation == engineabi.OpRunPragma || faultKind == "" { return reply, false }
				if remainingCount--; remainingCount != -1 { return reply, false }
				f, kind := s.files.getValue(c.Handle), faultKind
				switch faultKind = ""; kind {
				case "drop-queue":
					f.dropQueue()
				case "drop-all":
					f.discardTransaction()
				case "second-writer":
					if other := (&file{remoteFile: remoteFile{worker: s.worker}}); f.database.remoteWriter.CompareAndSwap(nil, other) {
						defer f.database.remoteWriter.Store(nil)
					}
					return s.ServeCall(c), true
				case "refuse":
					defer f.publishState(true)
					return convertError(f, GetErrorCode(c.Operation), errors.New("injected")), true
				}
				return reply, false
			}`},
	)
}

// Whatever happens to one call, a success means that the whole transaction is stored, and an error that none of it is.
func TestFaultAtEveryCallOfTheEngine(t *testing.T) {
	t.Parallel()
	cluster, agentPath := harness.StartCluster(t), buildFailingAgent(t)
	for _, kind := range []string{"drop-queue", "drop-all", "second-writer", "refuse"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			host := cluster.NewHost()
			replaceAgent(t, host, agentPath)
			runScript(t, host, "sweep.py", kind, t.TempDir())
		})
	}
}
