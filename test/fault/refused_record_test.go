package fault

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/harness"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

// The prefixes of the databases that a process keeps, and of those that another takes over.
const keptPrefix, fencedPrefix = "kept-", "fenced-"

const databasesPerPrefix = 8

// inserter is a connection that commits one row after another.
type inserter struct {
	*sqlclient.Client
	name              string
	acknowledgedCount int
	err               error
}

// startInserters starts one process with databasesPerPrefix connections for each of prefixes.
func startInserters(t *testing.T, cluster *harness.Cluster, configPath string, prefixes ...string) (inserters []*inserter) {
	command := cluster.NewCommand(harness.RequirePython(t), "-c", sqlclient.ExtensionScript, harness.BuildExtension(t))
	command.Env = append(command.Env, "PICKET_CONFIG="+configPath)
	for _, prefix := range prefixes {
		for index := range databasesPerPrefix {
			name := prefix + strconv.Itoa(index)
			inserters, command.Args = append(inserters, &inserter{name: name}), append(command.Args, name+"?lock_timeout=30s")
		}
	}
	clients, err := sqlclient.StartClients(command, len(inserters))
	require.NoError(t, err)
	t.Cleanup(clients[0].Kill)
	for index, client := range clients {
		inserters[index].Client = client
	}
	return inserters
}

func (i *inserter) insertRows(isStopped *atomic.Bool) {
	for i.err == nil && !isStopped.Load() {
		if _, i.err = i.Execute("INSERT INTO item DEFAULT VALUES"); i.err == nil {
			i.acknowledgedCount++
		}
	}
}

// countRows opens the databases of inserters concurrently.
func countRows(t *testing.T, inserters []*inserter) []int {
	rowCounts := make([]int, len(inserters))
	var reads sync.WaitGroup
	for index, reader := range inserters {
		reads.Go(func() {
			output, err := reader.Execute("SELECT count(*) FROM item")
			assert.NoError(t, err, reader.name)
			rowCounts[index], _ = strconv.Atoi(output) // Only the output of a failed statement is no number.
		})
	}
	reads.Wait()
	return rowCounts
}

// frameFault keeps the frames with both prefixes in flight, and lets only the leases with fencedPrefix lapse.
type frameFault struct {
	hasMixedFrame, acceptsFrames, acceptsRenewals atomic.Bool
}

func (f *frameFault) rewriteRequest(message wire.Message) {
	switch request := message.(type) {
	case *wire.Append:
		if !f.acceptsFrames.Load() && hasMovedRecord(request, keptPrefix) && hasMovedRecord(request, fencedPrefix) {
			f.hasMixedFrame.Store(true)
			for index := range request.Records {
				request.Records[index].Deadline.Time = 0 // The node refuses the frame as late, and the client sends it again.
			}
		}
	case *wire.Renew:
		for index := range request.Claims {
			if claim := &request.Claims[index]; f.hasMixedFrame.Load() && !f.acceptsRenewals.Load() && strings.HasPrefix(claim.Name, fencedPrefix) {
				claim.Generation = 0
			}
		}
	}
}

func hasMovedRecord(frame *wire.Append, prefix string) bool {
	return slices.ContainsFunc(frame.Records, func(record wire.GuardedRecord) bool {
		return record.Group != placement.HomeGroup && strings.HasPrefix(record.Name, prefix)
	})
}

func TestTakeoverRefusesOnlyItsRecordsInAFrame(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, listClusterFlags(*streamNodeCount, "--monitors", "1", "--lease", "2s")...)
	proxies, proxiedConfigPath := cluster.StartMessageProxies()
	oldOwners := startInserters(t, cluster, proxiedConfigPath, keptPrefix, fencedPrefix)
	newOwners := startInserters(t, cluster, cluster.ClientConfigPath, fencedPrefix)
	kept, fenced := oldOwners[:databasesPerPrefix], oldOwners[databasesPerPrefix:]
	for _, owner := range oldOwners {
		_, err := owner.Execute("CREATE TABLE item(id INTEGER PRIMARY KEY)")
		require.NoError(t, err)
	}
	var fault frameFault
	for _, proxy := range proxies {
		proxy.RewriteRequests(fault.rewriteRequest)
	}
	var keptInserts, fencedInserts sync.WaitGroup
	for index := range databasesPerPrefix {
		keptInserts.Go(func() { kept[index].insertRows(&fault.acceptsFrames) })
		fencedInserts.Go(func() { fenced[index].insertRows(new(atomic.Bool)) })
	}
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		if !fault.hasMixedFrame.Load() {
			return errors.New("no frame has records of moved logs with both prefixes")
		}
		return nil
	})

	takeoverRowCounts := countRows(t, newOwners)
	fault.acceptsFrames.Store(true)
	keptInserts.Wait()
	for _, owner := range newOwners {
		assert.NoError(t, owner.Close())
	}
	fault.acceptsRenewals.Store(true)
	fencedInserts.Wait()

	var frameCount uint64
	for _, node := range cluster.ListNodes() {
		frameCount += node.FetchCounter("partially_refused_frames")
	}
	assert.GreaterOrEqual(t, frameCount, uint64(placement.ReplicaCount), "partially_refused_frames")
	oldOwners[0].Kill()
	finalRowCounts := countRows(t, startInserters(t, cluster, cluster.ClientConfigPath, keptPrefix, fencedPrefix))
	assert.Equal(t, takeoverRowCounts, finalRowCounts[databasesPerPrefix:], "the row counts have changed since the takeover")
	for index := range databasesPerPrefix {
		require.NoError(t, kept[index].err, kept[index].name)
		assert.Equal(t, kept[index].acknowledgedCount, finalRowCounts[index], "the row count of %s", kept[index].name)
		assert.Equal(t, sqlclient.CodeIOError, sqlclient.GetCode(fenced[index].err), "%s: %v", fenced[index].name, fenced[index].err)
		assert.Contains(t, []int{0, 1}, takeoverRowCounts[index]-fenced[index].acknowledgedCount, "the unacknowledged rows of %s", fenced[index].name)
	}
}
