package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/pagestore"
)

func TestFrameCountStaysAValidReadMark(t *testing.T) {
	const pageSize = 512
	f := &file{database: &Database{}, claims: &engineabi.Claims{}}
	f.state.Snapshot.FrameCount = engineabi.NoReadMark - 2
	h := &walHandle{file: f, database: f.database, state: &f.state, frames: pagestore.NewBuffer(findSpillDirectory)}
	appendFrame := func() error {
		frameIndex := int64(f.state.Snapshot.FrameCount) + int64(len(h.framePages))
		offset := engineabi.WALHeaderSize + frameIndex*(engineabi.WALFrameHeaderSize+pageSize) + engineabi.WALFrameHeaderSize
		return h.storeFrame(make([]byte, pageSize), offset, 1)
	}
	require.NoError(t, appendFrame())
	require.ErrorIs(t, appendFrame(), errFrameLimit)
}
