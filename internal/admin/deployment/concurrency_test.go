package deployment

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

func TestConcurrentCommandsAddDistinctNodes(t *testing.T) {
	const addedCount = 16
	servers := make([]Server, 4+addedCount)
	for index := range servers {
		var err error
		servers[index], err = ParseServer(fmt.Sprintf("host%d", index), DefaultNodePort)
		require.NoError(t, err)
	}
	second := config.Duration(time.Second)
	directory := Directory(t.TempDir())
	require.NoError(t, directory.Create(Settings{
		InitialMap: config.InitialMap{Lease: second, StripeSize: 4096, ShardCount: 1},
		Timeouts:   config.FailureTimeouts{DownTimeout: second, PromoteTimeout: second, LostTimeout: second},
	}, servers[1:4], servers[:1]))
	names := make([]string, addedCount)
	var commands sync.WaitGroup
	for index, server := range servers[4:] {
		commands.Go(func() {
			var err error
			names[index], err = directory.AddNode(server)
			assert.NoError(t, err)
		})
	}
	commands.Wait()
	slices.Sort(names)
	require.Len(t, slices.Compact(names), addedCount)
}
