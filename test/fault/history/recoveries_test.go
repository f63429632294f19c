package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func TestHandoverNeedsRequest(t *testing.T) {
	h := createValidHistory()
	h.addEvent("diagnose", 113, Event{Kind: Diagnose, Session: 2, Cause: handoverCause})
	_, violations := h.checkEvents()
	require.Equal(t, Handover, violations[0].Rule)

	h["open 3"].RequestsHandover = true
	summary, violations := h.checkEvents()
	require.Equal(t, []int{1, 1, 1}, []int{summary.HandoverCount, summary.TakeoverCount, len(violations)})
	require.Equal(t, Traffic, violations[0].Rule, "a handover is no takeover")
}

func TestSettledOutcomeMustBeFinal(t *testing.T) {
	h := createValidHistory()
	h["commit 12"].Code = sqlclient.CodeIOError
	h.addEvent("diagnose", 7, Event{Kind: Diagnose, Session: 1, Cause: unknownOutcomeCause})
	h.addEvent("settle", 8, Event{Kind: Read, Session: 1, Transaction: 12, Digest: 5})
	summary, violations := h.checkEvents()
	require.Empty(t, violations)
	require.Equal(t, 1, summary.SettlementCount)

	h.setResult("settle", 10, 1)
	_, violations = h.checkEvents()
	require.Len(t, violations, 1)
	require.Equal(t, P3, violations[0].Rule)
}
