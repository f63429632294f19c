package picket

import (
	"io"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
)

// WriteMetrics writes the counters and latency histograms of all databases of the process to output,
// in the Prometheus text format 0.0.4. It contacts no server. The metrics contain no database names.
func WriteMetrics(output io.Writer) error {
	_, err := io.WriteString(output, engine.FormatMetrics())
	return err
}
