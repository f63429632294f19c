package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	databasesPerStream = 133
	// checkpointRecordCount records fill a memtable.
	checkpointRecordCount = 4096
	maxPendingFrameCount  = 32
)

// recordStream is the commit stream of one application server. Its logs are in one group.
type recordStream struct {
	*nodeLoad
	network transport.Network
	// lastRecords has an element for each database.
	lastRecords []wire.GuardedRecord
	frame       wire.Append
}

// openStreams acquires the leases, and renews them until the load ends.
func (l *nodeLoad) openStreams() (streams []*recordStream, err error) {
	payload := createRandomBytes(l.recordSize)
	for index, network := range l.networks[:l.streamCount] {
		stream, renewal := &recordStream{nodeLoad: l, network: network}, &wire.Renew{}
		groupIndex := placement.GroupIndex(index % len(l.clusterMap.Groups))
		for len(stream.lastRecords) < databasesPerStream {
			claim := l.getClaim(fmt.Sprintf("log-%012x", rand.Uint64()>>16), groupIndex)
			if l.clusterMap.Layout.GetLockGroup(claim.Name) != groupIndex {
				continue
			}
			request := &wire.Acquire{Route: claim.Route, Epoch: claim.Epoch, Owner: wire.Owner{Token: claim.Token}}
			reply, err := transport.Call(l.ctx, network, l.endpoint, transport.ClassControl, request)
			if err != nil {
				return nil, err
			}
			l.deadline = wire.NodeTime{BootID: reply.Clock.BootID, Time: math.MaxInt64}
			// The random first LSN spreads the checkpoints.
			record := wire.Record{Position: wire.Position{LSN: rand.Uint64N(checkpointRecordCount), Exists: true}, OriginEpoch: claim.Epoch, Payload: payload}
			stream.lastRecords = append(stream.lastRecords, wire.GuardedRecord{Guard: wire.Guard{Claim: claim, Deadline: l.deadline}, Record: record})
			renewal.Claims = append(renewal.Claims, claim)
		}
		l.tasks.Go(func() {
			for clock.Sleep(l.ctx, l.clusterMap.LeaseDuration/4) == nil {
				// A refused renewal makes a later frame fail.
				l.sendRequest(network, transport.ClassRenewal, renewal, func(wire.Message) error { return nil }, l.reportFailure)
			}
		})
		streams = append(streams, stream)
	}
	return streams, nil
}

func (s *recordStream) sendFrame(finish func(error)) {
	s.frame.Records = s.frame.Records[:0]
	for _, index := range rand.Perm(databasesPerStream)[:s.frameLength] {
		last := &s.lastRecords[index]
		record := &last.Record
		if record.LSN%checkpointRecordCount == 0 {
			request := &wire.SetCheckpoint{Guard: last.Guard, Checkpoint: wire.Checkpoint{Position: record.Position}}
			s.sendRequest(s.network, transport.ClassCommit, request, checkEmptyBody, s.reportFailure)
		}
		record.LSN, record.PreviousChecksum = record.LSN+1, record.Checksum
		record.Checksum = record.ComputeChecksum()
		s.frame.Records = append(s.frame.Records, *last)
	}
	s.sendRequest(s.network, transport.ClassCommit, &s.frame, checkAppendResult, finish)
}

func checkAppendResult(body wire.Message) error {
	if result, isResult := body.(*wire.AppendResult); isResult && len(result.Refusals) > 0 {
		return errors.Join(result.Refusals[0].Status, errors.New(result.Refusals[0].Detail))
	}
	return checkEmptyBody(body)
}
