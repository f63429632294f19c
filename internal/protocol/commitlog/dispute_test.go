package commitlog

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// listDistributions returns every way in which memberCount members can each hold one of logs.
func listDistributions(memberCount int, logs []wire.LogPage) (distributions [][]wire.LogPage) {
	if memberCount == 0 {
		return [][]wire.LogPage{nil}
	}
	for _, others := range listDistributions(memberCount-1, logs) {
		for _, log := range logs {
			distributions = append(distributions, append(slices.Clone(others), log))
		}
	}
	return distributions
}

// listUnions returns the union of first with each subset of logs that has at least minCount elements.
func listUnions(logs []wire.LogPage, minCount int, first ...wire.LogPage) (unions []*Union) {
	for subset := range uint(1) << len(logs) {
		union := &Union{headers: slices.Clone(first)}
		for index, log := range logs {
			if subset>>index&1 == 1 {
				union.headers = append(union.headers, log)
			}
		}
		if bits.OnesCount(subset) >= minCount {
			union.selectEntries()
			unions = append(unions, union)
		}
	}
	return unions
}

func FuzzListRecordsOfMarker(f *testing.F) {
	record := wire.Record{Position: wire.Position{LSN: 1}, Payload: []byte("commit")}
	record.Checksum = record.ComputeChecksum()
	marker := (&Dispute{candidates: []wire.LogEntry{{Record: record}}, records: disputedRecords{record}}).createMarker()
	require.Equal(f, disputedRecords{record}, listRecords(wire.LogEntry{Record: marker}))
	f.Add(marker.Payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		marker.Payload = payload
		for _, actual := range listRecords(wire.LogEntry{Record: marker}) {
			require.Equal(t, record, actual, "no other record has a valid checksum")
		}
	})
}

func TestMarkerKeepsTheTwoRarestOfThreeLargestRecords(t *testing.T) {
	dispute := Dispute{copyCounts: map[uint64]int{}}
	for _, size := range []uint64{1, 2, 2, 3} {
		record := wire.Record{Position: wire.Position{LSN: 1, Size: size}, Payload: make([]byte, 3<<20)}
		record.Checksum = record.ComputeChecksum()
		dispute.candidates = append(dispute.candidates, wire.LogEntry{Record: record})
	}
	dispute.addRecords(&wire.LogPage{Entries: dispute.candidates})
	var sizes []uint64
	for _, record := range listRecords(wire.LogEntry{Record: dispute.createMarker()}) {
		sizes = append(sizes, record.Size)
	}
	require.Equal(t, []uint64{1, 3}, sizes)
}

// One record has a quorum, and two clones have sent others. The first member loses its disk, and catches up from any sufficient sources.
func TestNoMajorityChoosesRivalOfCommit(t *testing.T) {
	logs := make([]wire.LogPage, 4)
	for index := range 3 {
		record := wire.Record{Position: wire.Position{LSN: 1, Exists: true}, OriginEpoch: 1, Payload: []byte{byte(index)}}
		record.Checksum = record.ComputeChecksum()
		logs[index].Entries = []wire.LogEntry{{Epoch: 1, Record: record}}
	}
	committed := logs[0].Entries
	lacksCommit := func(log wire.LogPage) bool { return countCopies(log.Entries, committed[0]) == 0 }
	for memberCount := placement.ReplicaCount; memberCount <= placement.MaxMemberCount; memberCount++ {
		majority := memberCount/2 + 1
		for _, members := range listDistributions(memberCount, logs) {
			if len(slices.DeleteFunc(slices.Clone(members), lacksCommit)) < majority {
				continue
			}
			keepsQuorum := len(slices.DeleteFunc(slices.Clone(members[1:]), lacksCommit)) >= majority
			for _, copied := range listUnions(members[1:], int(placement.CountCatchUpSources(memberCount)), wire.LogPage{}) {
				copied.WithholdDisputes(0, false, majority)
				members[0] = wire.LogPage{Entries: copied.Entries}
				for _, read := range listUnions(members, majority) {
					if read.ResolveDisputes(majority, 0) == nil {
						require.Equal(t, committed, read.Entries, "members %v", members)
					} else {
						require.False(t, keepsQuorum && len(read.headers) == memberCount, "members %v count as damaged", members)
					}
				}
			}
		}
	}
}
