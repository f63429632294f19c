package fanout

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestShortfallErrorGroupsEqualCauses(t *testing.T) {
	createDenial := func() error { return fmt.Errorf("%w: prefix", wire.StatusDenied) }
	err := &ShortfallError{SuccessCount: 1, RequiredCount: 3, Failures: []Response{
		{Node: 4, Err: createDenial()}, {Node: 2, Err: io.EOF}, {Node: 1, Err: createDenial()},
	}}
	require.EqualError(t, err, fmt.Sprintf("1 of 3 required nodes succeeded; node-3, node-0: %v; node-1: EOF", createDenial()))
	require.ErrorIs(t, err, wire.StatusDenied)
	require.ErrorIs(t, err, io.EOF)
}
