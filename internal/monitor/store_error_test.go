package monitor_test

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// unreadableRecordStore always leads, and fails only LoadDiskRecords.
type unreadableRecordStore struct{ *electedStore }

func (unreadableRecordStore) GetLeaderTerm() uint64 { return 2 }

func (unreadableRecordStore) LoadDiskRecords(context.Context) (wire.DiskRecords, error) {
	return nil, syscall.EIO
}

func TestKnownBugRepeatedStoreErrorsDropTheTimelineOfTheNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startMonitor(t, 3, 8)
		f.runFor(time.Second)
		nodeHistory := f.getMap().History
		f.store.term.Store(0)
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Minute)
		defer cancel()
		monitor.New(monitor.Options{Store: unreadableRecordStore{f.store}, Network: emptyNodes{}}).Run(ctx)
		_, err := nodeHistory.MergeHistory(&f.getMap().History)
		knownbug.ExpectFailure(t, "each store error appends a timeline", err)
	})
}
