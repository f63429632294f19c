package monitor_test

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// unreadableRecordStore always leads, and fails only LoadDiskRecords.
type unreadableRecordStore struct{ *electedStore }

func (unreadableRecordStore) GetLeaderTerm() uint64 { return 2 }

func (unreadableRecordStore) LoadDiskRecords(context.Context) (wire.DiskRecords, error) {
	return nil, syscall.EIO
}

func TestRepeatedStoreErrorsKeepTheTimelineOfTheNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 3, 8)
		f.runFor(time.Second)
		nodeHistory := f.getMap().History
		f.store.term.Store(0)
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Minute)
		defer cancel()
		monitor.New(monitor.Options{Store: unreadableRecordStore{f.store}, Network: emptyNodes{}}).Run(ctx)
		_, err := nodeHistory.MergeHistory(&f.getMap().History)
		require.NoError(t, err)
		require.Len(t, f.getMap().History.Timelines, len(nodeHistory.Timelines)+1, "one for the new term")
	})
}
