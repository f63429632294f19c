package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// Every node runs, so overload should only raise the latency.
func TestKnownBugLargeCommitsFailOnSlowDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var commits []func() error
		for index := range 20 {
			databases := s.startOperator()
			defer databases.Close()
			database := s.requireOpen(databases, fmt.Sprint("large-", index))
			defer func() { _ = database.Close(s.ctx) }()
			s.requireSuccess("first commit", commitBlock(database, 'a'))
			commits = append(commits, func() error {
				transaction := database.Begin()
				if _, err := transaction.WriteAt(bytes.Repeat([]byte{'b'}, 64*blockSize), 0); err != nil {
					return err
				}
				return transaction.Commit()
			})
		}
		setLatency := func(latency time.Duration) {
			s.visitNodes(func(host *nodeHost) {
				host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(latency) })
			})
		}
		setLatency(120 * time.Millisecond)
		for index, commit := range commits {
			commits[index] = startOperation(commit)
		}
		var violation error
		for _, waitForCommit := range commits {
			violation = errors.Join(violation, waitForCommit())
		}
		setLatency(s.DiskLatency)
		knownbug.ExpectFailure(t, "large commits fail on slow disks", violation)
	})
}
