package forwarder

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// compareLSNs ignores order and duplicates, as a reader of the log does.
func compareLSNs(network *fakeNetwork, key string, expected []uint64) error {
	if received := slices.Compact(slices.Sorted(slices.Values(network.lsns[key]))); !slices.Equal(received, expected) {
		return fmt.Errorf("%q has received the LSNs %v, expected %v", key, received, expected)
	}
	return nil
}

func TestKnownBugNewBackupGetsRecordsOfADeletedDatabase(t *testing.T) {
	runTest(t, []wire.BackupService{newService("g", "0", "full")}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
		// The forwarder does not learn of a deletion, so the database only gets no further record.
		addRecord(f.NewQueue("deleted"), 1, 10)
		advanceClock(wire.ForwardInterval)
		listServices(f, network)
		advanceClock(12 * time.Second)
		listServices(f, network, newService("h", "0", "new"))
		addRecord(f.NewQueue("orders"), 1, 10)
		advanceClock(2 * retryTimeout)
		require.NoError(t, compareLSNs(network, "new orders", []uint64{1}))
		knownbug.ExpectFailure(t, "a new backup gets the records of a deleted database", compareLSNs(network, "new deleted", nil))
	})
}

func TestKnownBugRebootOfTwoBackupsDropsRecords(t *testing.T) {
	for _, backupCount := range []int{1, 2} {
		t.Run(fmt.Sprint(backupCount), func(t *testing.T) {
			before := []wire.BackupService{newService("g", "0", "stopped"), newService("h", "0", "stopped")}[:backupCount]
			after := []wire.BackupService{newService("i", "0", "first"), newService("j", "0", "second")}[:backupCount]
			runTest(t, before, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
				queue := f.NewQueue("orders")
				addRecord(queue, 0, 10)
				advanceClock(wire.ForwardInterval)
				listServices(f, network)
				advanceClock(wire.AnnouncementLifetime)
				expected := []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
				for _, lsn := range expected {
					addRecord(queue, lsn, maxRequestSize)
					advanceClock(wire.ForwardInterval)
				}
				listServices(f, network, after...)
				advanceClock(2 * retryTimeout)
				violation := compareLSNs(network, "first orders", expected)
				if backupCount == 1 {
					require.NoError(t, violation)
					return
				}
				require.NoError(t, compareLSNs(network, "second orders", expected))
				knownbug.ExpectFailure(t, "the reboot of two backups drops 11 MiB of records", violation)
			})
		})
	}
}

func TestKnownBugKeyRotationDropsRecordsOfAShortProcess(t *testing.T) {
	service, revoked := newService("g", "0", "first"), wire.BackupService{Group: "g", Member: "0", Address: "first"}
	t.Run("start", func(t *testing.T) {
		runTest(t, []wire.BackupService{revoked}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
			queue := f.NewQueue("orders")
			addRecord(queue, 1, 10)
			advanceClock(wire.ForwardInterval)
			listServices(f, network, service)
			addRecord(queue, 2, 10)
			advanceClock(2 * retryTimeout)
			require.Contains(t, network.lsns["first orders"], uint64(2))
			knownbug.ExpectFailure(t, "a process that starts during a key rotation drops its records", compareLSNs(network, "first orders", []uint64{1, 2}))
		})
	})
	t.Run("exit", func(t *testing.T) {
		runTest(t, []wire.BackupService{service}, func(t *testing.T, f *Forwarder, network *fakeNetwork) {
			queue := f.NewQueue("orders")
			addRecord(queue, 1, 10)
			advanceClock(wire.ForwardInterval)
			listServices(f, network, revoked)
			require.NoError(t, compareLSNs(network, "first orders", []uint64{1}))
			addRecord(queue, 2, 10)
			defer time.AfterFunc(flushTimeout/10, func() { network.setServices(service) }).Stop()
			measureFlush(t, queue)
			synctest.Wait()
			knownbug.ExpectFailure(t, "a process that exits during a key rotation drops its records", compareLSNs(network, "first orders", []uint64{1, 2}))
		})
	})
}
