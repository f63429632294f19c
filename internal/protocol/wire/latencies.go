package wire

import (
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// GetLatencies needs the node role. The reply is Latencies.
type GetLatencies struct{}

// CodeFields implements codec.Value.
func (*GetLatencies) CodeFields(*codec.Codec) {}

// GetType implements Message.
func (*GetLatencies) GetType() Type { return 160 }

// Latencies has the times that a node's process has taken for the requests on which a transaction waits.
type Latencies struct {
	Appends, Reads latency.Distribution
}

// AddInterval adds the samples that end has and start lacks.
func (l *Latencies) AddInterval(start, end *Latencies) {
	l.Appends.AddSamples(&end.Appends)
	l.Appends.RemoveSamples(&start.Appends)
	l.Reads.AddSamples(&end.Reads)
	l.Reads.RemoveSamples(&start.Reads)
}

// CountSamples returns the number of requests.
func (l *Latencies) CountSamples() uint64 { return l.Appends.CountSamples() + l.Reads.CountSamples() }

// CodeFields implements codec.Value.
func (l *Latencies) CodeFields(c *codec.Codec) {
	codeDistribution(c, &l.Appends)
	codeDistribution(c, &l.Reads)
}

// GetType implements Message.
func (*Latencies) GetType() Type { return 161 }

func codeDistribution(c *codec.Codec, distribution *latency.Distribution) {
	codec.CodeInteger(c, &distribution.Sum)
	for index := range distribution.Counts {
		codec.CodeInteger(c, &distribution.Counts[index])
	}
}

func init() {
	registerMessage[GetLatencies]()
	registerMessage[Latencies]()
}
