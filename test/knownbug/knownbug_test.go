package knownbug

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailureFailsOnlyWithoutViolation(t *testing.T) {
	for _, violation := range []error{nil, errors.New("0 rows, expected 1")} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "a commit is lost", violation)
		require.Equal(t, violation == nil, recorder.hasFailed, "violation %v", violation)
	}
}
