package commitlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestScatteredRecordsShareRequests(t *testing.T) {
	var missing []wire.Position
	var available []wire.LogEntry
	for lsn := uint64(1); lsn <= 2*maxPayloadCount+4; lsn++ {
		available = append(available, wire.LogEntry{Record: wire.Record{Position: wire.Position{LSN: lsn}}})
		if lsn%2 == 0 {
			missing = append(missing, wire.Position{LSN: lsn})
		}
	}
	requests := planRequests(missing, available)
	require.Len(t, requests, 2)
	require.Len(t, requests[0].LSNs, maxPayloadCount)
	const firstLSN, lastLSN = 2*maxPayloadCount + 2, 2*maxPayloadCount + 4
	require.Equal(t, wire.ReadLog{FirstLSN: firstLSN, LastLSN: lastLSN, LSNs: []uint64{firstLSN, lastLSN}}, requests[1])
}
