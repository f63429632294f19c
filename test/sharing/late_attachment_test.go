package sharing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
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
			waitForHeldRequest(t, proxies)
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

func TestLateLocalAttachmentWaitsForAValueThatTheProgramHasRead(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	host, attach := cluster.NewHost(), "ATTACH 'file:"+t.TempDir()+"/copy?vfs=unix' AS other"
	proxies := startProxies(cluster, host)
	writer, copier := host.StartClient(harness.Extension, "orders?share=host&group_commit=1"), host.StartClient(harness.Extension, "orders?share=host&group_commit=1")
	observer := host.StartClient(harness.Extension, "observer?share=host")
	observer.MustExecute(attach, "PRAGMA other.journal_mode=WAL", "CREATE TABLE other.copy(id)")
	writer.MustExecute("PRAGMA journal_mode=WAL", "CREATE TABLE item(id)")
	copier.MustExecute(waitForLocks, selectItems)
	for _, proxy := range proxies {
		proxy.Hold(hasRecords)
	}
	waitForCommit := startStatements(writer, insertItem(1))
	waitForHeldRequest(t, proxies)
	waitForCopy := startStatements(copier, attach, "INSERT INTO other.copy VALUES ("+copier.MustExecute("BEGIN IMMEDIATE", selectItems)+")", "COMMIT")
	// The held commit fails after its timeout, so a copy that waited for it would never be stored.
	_, err := waitForCommit()
	require.Error(t, err)
	_, err = waitForCopy()
	require.Equal(t, sqlclient.CodeIOError, sqlclient.GetCode(err), err)
	observer.ExpectOutput("SELECT count(*) FROM other.copy", "0")
}
