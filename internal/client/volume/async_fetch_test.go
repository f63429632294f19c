package volume

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/shardclient"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// heldReadSession lets the test deliver the reply of StartRead.
type heldReadSession struct {
	*modelSession
	reply       *wire.BlockRange
	pending     *shardclient.AsyncRead
	finishCount int
}

func (s *heldReadSession) StartRead(read shardclient.BlockRead, pending *shardclient.AsyncRead, _ *transport.SendBatch) bool {
	return s.ReadBlocks(context.Background(), read, func(reply *wire.BlockRange) error {
		s.reply, s.pending = reply, pending
		return nil
	}) == nil
}

func (s *heldReadSession) FinishFetch() { s.finishCount++ }

func TestAsyncFetchCachesOnlyCurrentAndIntactBlocks(t *testing.T) {
	const offset = 5 * blockSize
	for event, expectsCached := range map[string]bool{"none": true, "held mutex": true, "commit": false, "corruption": false} {
		t.Run(event, func(t *testing.T) {
			runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
				content := generateBytes(1, 8*blockSize)
				commitBytes(t, v, content, 0)
				closeVolume(t, v)
				v = takeOverVolume(t, cluster)
				synctest.Wait()
				held := &heldReadSession{modelSession: v.session.(*modelSession)}
				v.session = held
				require.True(t, v.StartFetch(new(AsyncFetch), offset, blockSize, held, nil))
				switch event {
				case "held mutex":
					v.state.mutex.Lock()
				case "commit":
					commitBytes(t, v, generateBytes(2, blockSize), offset)
					v.state.cache.Remove(v.state.getKey(offset / blockSize))
				case "corruption":
					held.reply.Data[9]++
				}
				if held.pending.Receive(held.reply); event == "held mutex" {
					clear(held.reply.Data)
					v.state.mutex.Unlock()
				}
				synctest.Wait()
				require.Equal(t, 1, held.finishCount)
				require.Zero(t, v.state.memtable.snapshotCount)
				actual := make([]byte, blockSize)
				if require.Equal(t, expectsCached, v.GetReadAhead().PeekAt(actual, offset)); expectsCached {
					require.Equal(t, content[offset:][:blockSize], actual)
				}
			})
		})
	}
}
