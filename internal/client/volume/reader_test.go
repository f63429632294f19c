package volume

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
)

// The next open in the process inherits the cached blocks, and changes them.
func TestReadDuringReopenReturnsNoLaterCommit(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		commitBytes(t, v, generateBytes(1, blockSize), 0)
		v.DropCache()
		// This request suspends the read, as the scheduler could. Close does not see it.
		request, readAhead := &readAheadRequest{blocks: blockset.Set{Range: blockset.Range{First: 0, End: 1}}, done: make(chan struct{})}, &v.reader.readAhead
		readAhead.requests = []*readAheadRequest{request}
		actual, result := make([]byte, blockSize), make(chan error)
		go func() {
			_, err := v.ReadAt(actual, 0)
			result <- err
		}()
		synctest.Wait()
		readAhead.requests = nil

		closeVolume(t, v)
		laterContent := generateBytes(2, blockSize)
		commitBytes(t, openTestVolume(t, cluster, v.manager), laterContent, 0)
		close(request.done)
		err := <-result
		require.ErrorIs(t, err, ErrClosed, "the read returned the later commit: %t", bytes.Equal(actual, laterContent))
	})
}
