package acceptor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestFindGrowthWithoutDeclaration(t *testing.T) {
	request := &wire.GuardedRecord{Record: wire.Record{Position: wire.Position{LSN: 9, Size: 200}, PreviousChecksum: 8, Payload: []byte{byte(wire.RecordDeltas)}}}
	for name, c := range map[string]struct {
		preceding      wire.Position
		declaresGrowth bool
		expected       uint64
	}{
		"smaller predecessor":                {wire.Position{LSN: 8, Checksum: 8, Size: 100}, true, 200},
		"equal predecessor":                  {wire.Position{LSN: 8, Checksum: 8, Size: 200}, false, 0},
		"smaller old position":               {wire.Position{LSN: 3, Checksum: 3, Size: 100}, true, 0},
		"smaller old position, 0.2.1 client": {wire.Position{LSN: 3, Checksum: 3, Size: 100}, false, 200},
		"empty log, 0.2.1 client":            {},
	} {
		require.Equal(t, c.expected, FindGrowth(request, c.preceding, c.declaresGrowth), name)
	}
}
