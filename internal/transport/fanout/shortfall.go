package fanout

import (
	"fmt"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// ShortfallError reports too few successes. It wraps the error of each failure.
type ShortfallError struct {
	SuccessCount  int
	RequiredCount int
	Failures      []Response
}

// Error states each cause once, with the nodes that have reported it.
func (e *ShortfallError) Error() string {
	var causes []string
	nodesByCause := map[string][]placement.NodeID{}
	for _, failure := range e.Failures {
		cause := fmt.Sprint(failure.Err)
		if nodesByCause[cause] == nil {
			causes = append(causes, cause)
		}
		nodesByCause[cause] = append(nodesByCause[cause], failure.Node)
	}
	var message strings.Builder
	fmt.Fprintf(&message, "%d of %d required nodes succeeded", e.SuccessCount, e.RequiredCount)
	for _, cause := range causes {
		fmt.Fprintf(&message, "; %s: %s", placement.JoinNodeNames(nodesByCause[cause]), cause)
	}
	if len(causes) == 0 {
		message.WriteString(" in time")
	}
	return message.String()
}

func (e *ShortfallError) Unwrap() []error {
	causes := make([]error, len(e.Failures))
	for index, failure := range e.Failures {
		causes[index] = failure.Err
	}
	return causes
}
