package fanout

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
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

func TestShortfallWrapsOnlyDecisiveCauses(t *testing.T) {
	for _, cause := range []error{transport.ErrUntrusted, wire.StatusDenied, wire.StatusInvalid, wire.StatusDiskFull} {
		for count := range 4 {
			err := &ShortfallError{RequiredCount: 3, SpareCount: 2, Failures: []Response{{Node: 5, Err: io.EOF}}}
			for index := range count {
				err.Failures = append(err.Failures, Response{Node: placement.NodeID(index + 1), Err: cause})
			}
			require.Equal(t, count == 3, errors.Is(err, cause), "%d of 5 nodes have failed with %q", count, cause)
			require.ErrorIs(t, err, io.EOF)
		}
	}
}

// The first three responses end the hope of a majority, but only the fourth shows that a retry is useless.
func TestAwaitSuccessesWaitsForDecisiveRejection(t *testing.T) {
	collector := NewCollector(5)
	for index, err := range []error{io.EOF, wire.StatusDenied, wire.StatusDenied, wire.StatusDenied} {
		collector.AddRequest(placement.NodeID(index+1)).Complete(nil, err)
	}
	collector.AddRequest(5)
	require.ErrorIs(t, collector.AwaitSuccesses(t.Context(), 3), wire.StatusDenied)
}
