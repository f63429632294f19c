package fanout

import (
	"fmt"
	"strings"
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
	nodesByCause := map[string][]string{}
	for _, failure := range e.Failures {
		cause := fmt.Sprint(failure.Err)
		if nodesByCause[cause] == nil {
			causes = append(causes, cause)
		}
		nodesByCause[cause] = append(nodesByCause[cause], fmt.Sprint(failure.Node))
	}
	var message strings.Builder
	fmt.Fprintf(&message, "%d of %d required nodes succeeded in time", e.SuccessCount, e.RequiredCount)
	for _, cause := range causes {
		nodes, noun := nodesByCause[cause], "node"
		if len(nodes) > 1 {
			noun = "nodes"
		}
		fmt.Fprintf(&message, "; %s %s: %s", noun, strings.Join(nodes, ", "), cause)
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
