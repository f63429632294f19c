package node

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func classifyRequest(request wire.Message) wire.Operation {
	switch request.(type) {
	case *wire.Append:
		return wire.OperationAppend
	case *wire.ReadBlocks:
		return wire.OperationReadBlocks
	case *wire.WriteChunk:
		return wire.OperationWriteChunk
	case *wire.WriteShard:
		return wire.OperationWriteShard
	case *wire.Acquire:
		return wire.OperationAcquire
	}
	return wire.OperationOther
}

// answerReportRequest returns a report with the parts that heartbeats omit.
func (n *Node) answerReportRequest(peer *transport.Peer, request *wire.GetNodeReport) *wire.NodeReport {
	report, query := n.GetReport(request.IncludesGroups), &request.Activity
	report.Version = n.options.Version
	if query.IncludesLatencies {
		for operation := range n.requestLatencies {
			report.Activity.Latencies = append(report.Activity.Latencies, n.requestLatencies[operation].GetDistribution())
		}
		commitLog, _ := n.locks.GetLogs()
		report.Activity.Latencies = append(report.Activity.Latencies, commitLog.GetFlushLatencies())
	}
	if query.IncludesObservations {
		report.Activity.Observations = n.clientReports.SummarizeObservations()
	}
	if query.RankCount > 0 {
		report.Activity.Databases = n.clientReports.ListDatabases(peer, query)
	}
	return &report
}

func (n *Node) addBackupService(peer *transport.Peer, isRevoked func() bool, request *wire.AnnounceBackup, uptime time.Duration) (*wire.Revocations, error) {
	revocations := &wire.Revocations{}
	if encode := n.options.EncodeRevocations; encode != nil {
		revocations.Encoded = encode(peer.NamePrefix)
	}
	return revocations, n.backupServices.AddService(peer, isRevoked, request.Service, uptime)
}
