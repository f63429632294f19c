package sharing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestPendingCommitReachesNoLateAttachment(t *testing.T) {
	t.Parallel()
	runInJournalModes(t, func(t *testing.T, cluster *harness.Cluster, host *harness.Host) {
		proxies := startProxies(cluster, host)
		uris := []string{"file:" + t.TempDir() + "/copy?vfs=unix", "file:copy?vfs=picket&share=host"}
		var copiers []*harness.Client
		for _, uri := range uris {
			copier := host.StartClient(harness.Extension, "orders?share=host&group_commit=1")
			copier.MustExecute(waitForLocks, "ATTACH '"+uri+"' AS other", "PRAGMA other.journal_mode=WAL", "CREATE TABLE other.copy(id)", "DETACH other", selectItems)
			copiers = append(copiers, copier)
		}
		for index, copier := range copiers {
			writer := host.StartClient(harness.Extension, "orders?share=host&group_commit=1")
			writer.MustExecute(selectItems)
			keeper := host.StartClient(harness.Extension, "copy?share=host") // An open would need a record.
			keeper.MustExecute("SELECT * FROM copy")
			isOrdersRecord := func(message wire.Message) bool {
				return hasRecords(message) && message.(*wire.Append).Records[0].Name == "orders"
			}
			for _, proxy := range proxies {
				proxy.Hold(isOrdersRecord)
			}
			waitForCommit := startStatements(writer, insertItem(2+index))
			proxies[0].WaitUntilHeld(t, isOrdersRecord)
			copier.MustExecute("BEGIN IMMEDIATE", "ATTACH '"+uris[index]+"' AS other")
			waitForCopy := startStatements(copier, "INSERT INTO other.copy SELECT id FROM item", "COMMIT")
			// A copy that did not wait would be stored before this process has started.
			observer := host.StartClient(harness.Extension, "copy?share=host")
			observer.MustExecute("ATTACH '" + uris[0] + "' AS local")
			observer.ExpectOutput("SELECT count(*) FROM "+[]string{"local", "main"}[index]+".copy", "0")
			for _, proxy := range proxies {
				proxy.Release(t.Context())
			}
			for _, waitForResult := range []func() (string, error){waitForCommit, waitForCopy} {
				_, err := waitForResult()
				require.NoError(t, err)
			}
		}
	})
}
