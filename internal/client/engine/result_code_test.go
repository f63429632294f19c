package engine

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func TestFullDiskAndExhaustedQuotaGiveSQLiteFull(t *testing.T) {
	const ioErrorCode, fullCode = 10, 13
	for cause, expected := range map[error]int{wire.StatusDiskFull: fullCode, syscall.ENOSPC: fullCode, syscall.EDQUOT: fullCode, syscall.EIO: ioErrorCode} {
		require.Equal(t, expected, getResultCode(fmt.Errorf("write: %w", cause), ioErrorCode), "cause %v", cause)
	}
}

func TestOpenGivesCantOpenOnlyForTheDocumentedCauses(t *testing.T) {
	const ioErrorCode, cantOpenCode, corruptDataCode = 10, 14, 10 | 32<<8
	_, invalidNameErr := Acquire(t.Context(), OpenRequest{})
	for expected, causes := range map[int][]error{
		ioErrorCode:     {&commitlog.GapError{}, codec.ErrMalformed, quorum.ErrNoCopy, volume.ErrClosed, syscall.ENOMEM, context.DeadlineExceeded},
		corruptDataCode: {volume.ErrCorrupt},
		cantOpenCode: {
			invalidNameErr, errInheritedVFS, quorum.ErrNotFound, wire.StatusDenied, wire.StatusInvalid,
			transport.ErrUntrusted, transport.ErrIncompatible, placement.ErrUnknownClusterVersion,
		},
	} {
		for _, cause := range causes {
			require.Equal(t, expected, GetOpenResultCode(fmt.Errorf("open: %w", cause)), "cause %v", cause)
		}
	}
}
