package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A service of release 0.3.0 would refuse the records beside the report.
func TestGapIsReportedOnlyToAServiceThatKnowsIt(t *testing.T) {
	t.Parallel()
	log := buildRecords(wire.Position{}, 1, 3)
	request := &wire.ForwardRecords{Logs: []wire.ForwardedLog{
		{Name: testName, Records: log[:2]},
		{Name: testName, Records: []wire.TimedRecord{{Record: wire.Record{Position: log[2].Position}}}, IsGap: true},
	}}
	for version, hasGap := range map[codec.Version]bool{4: false, 5: true} {
		var received wire.ForwardRecords
		require.NoError(t, codec.DecodeVersion(codec.AppendVersion(nil, request, version), &received, version, false))
		c, _ := newTestCollector(t)
		require.NoError(t, c.addRecords(&tenant, &received, time.Now()))
		laterTime := time.Now().Add(time.Minute)
		require.EqualValues(t, 2, c.recordCount.Load())
		require.Equal(t, hasGap, c.chains.hasChainBeyond(testName, log[1].LSN, laterTime))
		require.Equal(t, archive.GetMark(log[1].Position), c.chains.findChain(testName, archive.GetMark(log[0].Position), laterTime).last)
	}
}

func TestGapReportsReplaceNoChainOfRecords(t *testing.T) {
	t.Parallel()
	var chains chainTable
	log := buildRecords(wire.Position{}, 1, 3*maxChainCount)
	chains.addRecords(testName, log[:1])
	for index := 1; index < len(log); index++ {
		chains.addGap(testName, &log[index])
	}
	require.Len(t, chains.byName[testName], maxChainCount)
	require.Equal(t, archive.GetMark(log[0].Position), chains.findChain(testName, archive.Mark{}, time.Now()).last)
}
