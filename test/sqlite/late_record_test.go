package sqlite_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// refuseGrants makes the nodes behind proxies refuse new epochs, and with refusesBarriers also records without a payload.
func refuseGrants(proxies []*harness.MessageProxy, refusesBarriers bool) {
	for _, proxy := range proxies {
		proxy.RefuseRequests(func(message wire.Message) error {
			switch request := message.(type) {
			case *wire.Acquire, *wire.Seal:
				return wire.StatusNotReady
			case *wire.Append:
				if refusesBarriers && len(request.Records[0].Record.Payload) == 0 {
					return wire.StatusNotReady
				}
			}
			return nil
		})
	}
}

// deliverRecords releases the held records, and reports for each proxy whether its node has accepted one.
func deliverRecords(t *testing.T, proxies []*harness.MessageProxy) (areAccepted []bool) {
	for _, proxy := range proxies {
		areAccepted = append(areAccepted, slices.ContainsFunc(proxy.Release(t.Context()), func(outcome harness.Outcome) bool { return outcome.Err == nil }))
	}
	return areAccepted
}

// A failed commit's record reaches every node unchanged, under its own epoch. The first three nodes settle, and the last three serve the next open.
func TestLateRecordOfFailedCommit(t *testing.T) {
	t.Parallel()
	// With this lease no record's deadline passes, so only an epoch can refuse it.
	cluster := harness.StartCluster(t, "--monitors", "1", "--nodes", "5", "--lease", "30s")
	runConcurrently(t, interfaces, func(t *testing.T, clientInterface harness.Interface) {
		runConcurrently(t, []string{"before-the-settlement", "after-the-settlement"}, func(t *testing.T, arrival string) {
			const query = "SELECT count(*) FROM item"
			proxies, configPath := cluster.StartMessageProxies()
			executors, _ := startExecutors(t, cluster, clientInterface, configPath, []string{fmt.Sprint(clientInterface, "-", arrival)})
			writer := executors[0]
			writer.expectOutput(t, "1", createItems, "BEGIN", insertItems("item", 1, 10), query)
			lastLSN := writer.readStatus(t).LSN
			isFailedCommit := func(message wire.Message) bool {
				request, isAppend := message.(*wire.Append)
				return isAppend && request.Records[0].Record.LSN > lastLSN && len(request.Records[0].Record.Payload) > 0
			}
			for _, proxy := range proxies {
				proxy.Hold(isFailedCommit)
			}
			refuseGrants(proxies[3:], true)
			writer.expectCode(t, sqlclient.CodeIOError, "COMMIT")
			for _, proxy := range proxies {
				proxy.WaitUntilHeld(t, isFailedCommit)
			}

			expected := "0"
			if arrival == "before-the-settlement" {
				expected = "1"
				require.Equal(t, []bool{true, true, true, true, true}, deliverRecords(t, proxies))
				writer.expectOutput(t, expected, query)
			} else {
				writer.expectOutput(t, expected, query)
				require.Equal(t, []bool{false, false, false, true, true}, deliverRecords(t, proxies))
			}
			writer.expectOutput(t, expected, "PRAGMA picket_drop_cache", "PRAGMA shrink_memory", query)

			for _, proxy := range proxies[3:] {
				proxy.RefuseRequests(nil)
			}
			writer.expectOutput(t, "")
			// A node that has missed the release makes this open wait for the lease.
			refuseGrants(proxies[:2], false)
			writer.expectOutput(t, expected, query)
			writer.expectOutput(t, "ok", insertItems("item", 1, 10), "PRAGMA integrity_check")
		})
	})
}
