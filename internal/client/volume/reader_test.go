package volume

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/blockset"
	"github.com/pumice-fleetworks/picket/internal/client/readahead"
)

// heldSource fetches nothing, and takes until done is closed for that.
type heldSource struct {
	*reader
	done chan struct{}
}

func (s heldSource) PrefetchBlocks(blockset.Set) error {
	<-s.done
	return nil
}

// The next open in the process inherits the cached blocks, and changes them.
func TestReadDuringReopenReturnsNoLaterCommit(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		commitBytes(t, v, generateBytes(1, blockSize), 0)
		v.DropCache()
		// This request suspends the read, as the scheduler could. Close does not see it.
		ownTracker, source := v.reader.readAhead, heldSource{v.reader, make(chan struct{})}
		v.reader.readAhead = v.manager.readAhead.NewTracker(readahead.Options{Source: source, Layout: v.layout, Meter: &v.meter})
		v.reader.readAhead.StartPrefetch(0, blockSize)
		actual, result := make([]byte, blockSize), make(chan error)
		go func() {
			_, err := v.ReadAt(actual, 0)
			result <- err
		}()
		synctest.Wait()
		v.reader.readAhead = ownTracker

		closeVolume(t, v)
		laterContent := generateBytes(2, blockSize)
		commitBytes(t, openTestVolume(t, cluster, v.manager), laterContent, 0)
		close(source.done)
		err := <-result
		require.ErrorIs(t, err, ErrClosed, "the read returned the later commit: %t", bytes.Equal(actual, laterContent))
	})
}
