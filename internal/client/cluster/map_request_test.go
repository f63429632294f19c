package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMapRequestsBackOffUntilAPause(t *testing.T) {
	var backoff mapRequestBackoff
	listAdmitted := func(start time.Time) (milliseconds []int) {
		for offset := range 1000 {
			if backoff.admitRequest(start.Add(time.Duration(offset) * time.Millisecond)) {
				milliseconds = append(milliseconds, offset)
			}
		}
		return milliseconds
	}
	start, expected := time.Now(), []int{0, 10, 30, 70, 150, 310, 560, 810}
	require.Equal(t, expected, listAdmitted(start))
	require.Equal(t, expected, listAdmitted(start.Add(2*time.Second)))
}
