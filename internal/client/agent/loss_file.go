package agent

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
)

const lossFilePrefix = "losses."

// lossFile has a line for each result of engine.Worker.ListLosses, which must outlast the agent. It is valid while it has a lock.
// The worker shares that lock through its descriptor, and keeps it until its exit unless the file is empty.
type lossFile struct {
	*os.File
	mutex      sync.Mutex
	writtenIDs map[string]bool
}

func createLossFile(directory string) (*lossFile, error) {
	file, err := os.CreateTemp(directory, lossFilePrefix)
	if err != nil {
		return nil, err
	}
	created := &lossFile{File: file, writtenIDs: map[string]bool{}}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH); err != nil {
		return nil, errors.Join(err, created.closeFile())
	}
	return created, nil
}

func (f *lossFile) addLosses(ids []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, id := range ids {
		if f.writtenIDs[id] {
			continue
		}
		f.writtenIDs[id] = true
		if _, err := fmt.Fprintln(f, id); err != nil {
			engine.GetLogger().Warn("cannot record a lost database for the next agent", "error", err)
		}
	}
}

func (f *lossFile) closeFile() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.writtenIDs) > 0 {
		return f.Close()
	}
	return errors.Join(os.RemoveAll(f.Name()), f.Close())
}

// readLosses returns the content of the valid files in directory. It deletes the others, but an empty one only with removesEmpty: its session may be starting.
func readLosses(directory string, removesEmpty bool) (content []byte) {
	entries, _ := os.ReadDir(directory) // Without the directory the agent exits.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), lossFilePrefix) {
			continue
		}
		file, err := os.Open(filepath.Join(directory, entry.Name()))
		if err != nil {
			continue // Its session has ended meanwhile.
		}
		if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
			lines, _ := io.ReadAll(file) // A part is better than none.
			content = append(content, lines...)
		} else if info, err := file.Stat(); removesEmpty || err == nil && info.Size() > 0 {
			_ = os.Remove(file.Name()) // The next call tries again.
		}
		_ = file.Close() // It is read-only.
	}
	return content
}

// HasEarlierLoss implements engine.WorkerPeer.
func (s *session) HasEarlierLoss(id string) bool {
	return bytes.Contains(readLosses(filepath.Dir(s.losses.Name()), false), []byte(id))
}
