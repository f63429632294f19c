package agent

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// createClaimFile returns the locked file of a worker. Its first name is arbitrary, because /proc shows that name.
func createClaimFile(t *testing.T, path string) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() }) // The test may have closed it.
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	return file
}

func listStates(t *testing.T, store *claimFiles, key engine.ServerKey) (states []engine.ClaimState) {
	t.Helper()
	require.NoError(t, store.UpdateClaims(key, func(claims []*engine.Claim) {
		for _, claim := range claims {
			states = append(states, claim.State)
		}
	}))
	return states
}

func TestNextAgentFindsTheClaimsOfRunningWorkers(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"directory", "link", "descriptor"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			directory, key := filepath.Join(t.TempDir(), "agent"), engine.ServerKey{1}
			path := filepath.Join(directory, claimFilePrefix+"worker")
			require.NoError(t, os.Mkdir(directory, 0o700))
			firstPath := directory + "-hidden"
			if source == "descriptor" {
				firstPath = path
			}
			worker := createClaimFile(t, firstPath)
			holder, err := findClaimFiles(directory).addFile(getDescriptorPath(worker))
			require.NoError(t, err)
			require.NoError(t, holder.UpdateClaim(key, func(claim *engine.Claim) { claim.State = 3 }))
			switch source {
			case "directory":
				require.NoError(t, os.Rename(holder.getLinkPath(), path))
			case "descriptor":
				require.NoError(t, os.Remove(holder.getLinkPath()))
				require.NoError(t, os.Remove(path))
			}
			next := findClaimFiles(directory)
			require.Equal(t, []engine.ClaimState{3}, listStates(t, next, key))
			require.Empty(t, listStates(t, next, engine.ServerKey{2}))
			require.NoError(t, unix.Flock(int(worker.Fd()), unix.LOCK_UN))
			require.Empty(t, listStates(t, next, key))
			next.removeEndedWorkers()
			require.NoFileExists(t, path)
			require.NoFileExists(t, holder.getLinkPath())
		})
	}
}

func TestAgentIgnoresWorkersWithAnotherMountAtItsPath(t *testing.T) {
	t.Parallel()
	const script = `mount -t tmpfs tmpfs "$0" && umask 077 && exec 3>"$0/claims-worker" && flock 3 && echo && read -r _`
	directory := t.TempDir()
	worker := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-c", script, directory)
	input, inputErr := worker.StdinPipe()
	output, outputErr := worker.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, worker.Start()))
	defer func() { _, _ = input.Close(), worker.Wait() }() // Its read fails.
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Skipf("the test needs the permission to mount a tmpfs: %v", err)
	}
	require.Empty(t, findClaimFiles(directory).files)
}

// The file's name outside the directory stands for a worker that /proc hides.
func TestKnownBugDeletionLosesTheClaimsOfAHiddenWorker(t *testing.T) {
	t.Parallel()
	directory, key := filepath.Join(t.TempDir(), "agent"), engine.ServerKey{1}
	holder, err := findClaimFiles(directory).addFile(getDescriptorPath(createClaimFile(t, directory+"-hidden")))
	require.NoError(t, err)
	require.NoError(t, holder.UpdateClaim(key, func(claim *engine.Claim) { claim.State = 3 }))
	require.NoError(t, os.Remove(holder.getLinkPath()))
	var violation error
	if len(listStates(t, findClaimFiles(directory), key)) == 0 {
		violation = errors.New("the next agent has found no claim, expected 1")
	}
	knownbug.ExpectFailure(t, "a deletion of the agent's files loses the claims of an idle worker that /proc hides", violation)
}

// A worker with a read-only mount has a memory file. Its name without the directory stands for a worker that /proc hides.
func TestKnownBugRestartLosesTheMemoryFileOfAHiddenWorker(t *testing.T) {
	t.Parallel()
	restartAgent := func(isHidden bool) []engine.ClaimState {
		directory, key := t.TempDir(), engine.ServerKey{1}
		name := claimFilePrefix + "worker"
		if !isHidden {
			name = filepath.Join(directory, name)
		}
		descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
		require.NoError(t, err)
		worker := os.NewFile(uintptr(descriptor), name)
		defer func() { require.NoError(t, worker.Close()) }()
		require.NoError(t, errors.Join(worker.Chmod(0o600), unix.Flock(descriptor, unix.LOCK_EX)))
		holder, err := findClaimFiles(directory).addFile(getDescriptorPath(worker))
		require.NoError(t, err)
		require.NoError(t, holder.UpdateClaim(key, func(claim *engine.Claim) { claim.State = 3 }))
		return listStates(t, findClaimFiles(directory), key)
	}
	require.Equal(t, []engine.ClaimState{3}, restartAgent(false))
	var violation error
	if len(restartAgent(true)) == 0 {
		violation = errors.New("the next agent has found no claim, expected 1")
	}
	knownbug.ExpectFailure(t, "a restart of the agent loses the claims in the memory file of an idle worker that /proc hides", violation)
}

func TestFileThatOtherUsersCanOpenHasNoClaims(t *testing.T) {
	t.Parallel()
	directory, key := filepath.Join(t.TempDir(), "agent"), engine.ServerKey{1}
	file := createClaimFile(t, directory+"."+claimFilePrefix+"1")
	_, err := file.Write(encodeClaimRecord(claimRecord{key, engine.Claim{State: 3}}))
	require.NoError(t, err)
	require.Len(t, listStates(t, findClaimFiles(directory), key), 1)
	require.NoError(t, file.Chmod(0o644))
	require.Empty(t, listStates(t, findClaimFiles(directory), key))
	require.NoError(t, file.Chmod(0o600))
	if file.Chown(os.Geteuid()+1, -1) == nil { // Only root can.
		require.Empty(t, listStates(t, findClaimFiles(directory), key))
	}
}

func FuzzClaimFileKeepsAnUpdate(f *testing.F) {
	f.Add([]byte{1, 2, 3}, uint64(2))
	f.Add(encodeClaimRecord(claimRecord{Key: engine.ServerKey{1}}), uint64(4))
	f.Fuzz(func(t *testing.T, content []byte, state uint64) {
		store, key := &claimFiles{directory: filepath.Join(t.TempDir(), "agent"), files: map[fileID]*claimFile{}}, engine.ServerKey{1}
		worker := createClaimFile(t, store.directory)
		_, err := worker.Write(content)
		require.NoError(t, err)
		holder, err := store.addFile(getDescriptorPath(worker))
		require.NoError(t, err)
		setState := func(claim *engine.Claim) { claim.State = engine.ClaimState(state) }
		if holder.UpdateClaim(key, setState) != nil { // The failure removes a partial record.
			require.NoError(t, holder.UpdateClaim(key, setState))
		}
		require.Equal(t, []engine.ClaimState{engine.ClaimState(state)}, listStates(t, store, key))
	})
}
