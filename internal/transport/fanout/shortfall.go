package fanout

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// ShortfallError reports too few successes. It wraps the error of each failure, so errors.Is means "any node".
// A rejection or a full disk decides what the caller does, so it is wrapped only if such nodes alone prevent success.
type ShortfallError struct {
	SuccessCount  int
	RequiredCount int
	// SpareCount is the number of nodes that may fail without a shortfall.
	SpareCount int
	Failures   []Response
}

// IsRejection reports whether err says that a server accepts neither this request nor its repetition.
func IsRejection(err error) bool {
	return errors.Is(err, transport.ErrUntrusted) || errors.Is(err, wire.StatusDenied) || errors.Is(err, wire.StatusInvalid)
}

func countFailures(failures []Response, matches func(error) bool) (count int) {
	for _, failure := range failures {
		if matches(failure.Err) {
			count++
		}
	}
	return count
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
	for _, matches := range []func(error) bool{IsRejection, wire.IsDiskFullError} {
		if countFailures(e.Failures, matches) <= e.SpareCount {
			causes = slices.DeleteFunc(causes, matches)
		}
	}
	return causes
}
