package fault

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// A row takes 4 KB, and its content follows from its ID.
const (
	rowsPerMegabyte   = 250
	contentExpression = "printf('row-%07d-%.*c', id, 3980, char(65 + id % 26))"
)

// dataset is a database with the rows 1 to rowCount.
type dataset struct {
	t        *testing.T
	cluster  *harness.Cluster
	name     string
	rowCount int
}

// createDataset creates and closes a database, so that its rows are in stripes.
func createDataset(t *testing.T, cluster *harness.Cluster, name string, rowCount int) *dataset {
	t.Helper()
	d := &dataset{t: t, cluster: cluster, name: name}
	writer := d.startClient()
	defer writer.Kill()
	writer.MustExecute("CREATE TABLE item(id INTEGER PRIMARY KEY, content TEXT)")
	require.NoError(t, d.appendRows(writer, rowCount))
	writer.MustClose()
	return d
}

func (d *dataset) startClient() *harness.Client {
	return d.cluster.StartClient(harness.Extension, d.name)
}

// appendRows adds rows in one transaction. It may be repeated after an error with an unknown outcome.
func (d *dataset) appendRows(writer *harness.Client, count int) error {
	_, err := writer.Execute(fmt.Sprintf(`WITH RECURSIVE series(id) AS (SELECT %d UNION ALL SELECT id + 1 FROM series WHERE id < %d)
		INSERT OR IGNORE INTO item SELECT id, %s FROM series`, d.rowCount+1, d.rowCount+count, contentExpression))
	if err == nil {
		d.rowCount += count
	}
	return err
}

// verifyRows reads every acknowledged row in a new process.
func (d *dataset) verifyRows() {
	d.t.Helper()
	reader := d.startClient()
	defer reader.Kill()
	reader.ExpectOutput(fmt.Sprintf("SELECT count(*) FROM item WHERE id <= %d AND content = %s", d.rowCount, contentExpression), fmt.Sprint(d.rowCount))
	reader.ExpectOutput("PRAGMA integrity_check", "ok")
	reader.MustClose()
}
