package sharing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
)

func TestNewReaderKeepsItsSnapshotBesideTheUploadOfASoleWriter(t *testing.T) {
	t.Parallel()
	const countZeros = "SELECT sum(content = zeroblob(100000)) FROM large"
	cluster := harness.StartCluster(t)
	host := cluster.NewHost()
	proxies := startProxies(cluster, host)
	writer, reader := host.StartClient(harness.Extension, "orders?share=host"), host.StartClient(harness.Extension, "orders?share=host")
	writer.MustExecute("PRAGMA journal_mode=WAL",
		"CREATE TABLE large AS WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series LIMIT 50) SELECT zeroblob(100000) AS content FROM series")
	isChunk := func(message wire.Message) bool {
		_, matches := message.(*wire.WriteChunk)
		return matches
	}
	for _, proxy := range proxies {
		proxy.Hold(isChunk)
	}
	waitForCommit := startStatements(writer, "UPDATE large SET content = randomblob(100000)")
	waitForHeldRequest(t, proxies)
	reader.MustExecute("BEGIN", "SELECT count(*) FROM sqlite_schema")
	for _, proxy := range proxies {
		proxy.Release(t.Context())
	}
	_, err := waitForCommit()
	require.NoError(t, err)
	reader.ExpectOutput(countZeros, "50")
	reader.MustExecute("ROLLBACK")
	reader.ExpectOutput(countZeros, "0")
}
