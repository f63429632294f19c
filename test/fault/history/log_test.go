package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func TestNoFailedCommitMayCompleteAfterARead(t *testing.T) {
	for _, usesAgent := range []bool{false, true} {
		for _, code := range []int{CodeKilled, sqlclient.CodeIOError} {
			h := createValidHistory()
			h["commit 12"].UsesAgent, h["commit 12"].Code = usesAgent, code
			h.addEvent("early read", 7, Event{Kind: Read, Session: 1, Transaction: 10, Digest: 1})
			_, violations := h.checkEvents()
			require.NotEmpty(t, violations, "with the agent %t and code %d", usesAgent, code)
		}
	}
}
