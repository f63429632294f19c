package walwire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/node/wal"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestWrapErrorAddsStatusAndKeepsCause(t *testing.T) {
	for cause, expected := range map[error]wire.Status{
		nil: wire.StatusOK, wal.ErrClosed: wire.StatusInternal, wal.ErrOverloaded: wire.StatusOverloaded,
		wal.ErrFull: wire.StatusDiskFull, wal.ErrCorrupt: wire.StatusCorrupt, wal.ErrEntryTooLarge: wire.StatusInvalid,
	} {
		require.Equal(t, expected, wire.GetStatus(WrapError(cause)), "cause %v", cause)
		require.ErrorIs(t, WrapError(cause), cause)
	}
}
