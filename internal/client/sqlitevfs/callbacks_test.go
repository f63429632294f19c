package sqlitevfs

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestFullDiskAndExhaustedQuotaGiveSQLiteFull(t *testing.T) {
	const ioErrorCode, fullCode = 10, 13
	for cause, expected := range map[error]int{wire.StatusDiskFull: fullCode, syscall.ENOSPC: fullCode, syscall.EDQUOT: fullCode, syscall.EIO: ioErrorCode} {
		require.Equal(t, expected, int(getResultCode(fmt.Errorf("write: %w", cause), ioErrorCode)), "cause %v", cause)
	}
}
