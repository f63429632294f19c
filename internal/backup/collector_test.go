package backup

import (
	"context"
	"errors"
	"math"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const testName = "a/orders"

var tenant = transport.Peer{Role: transport.RoleClient, NamePrefix: "a/"}

// buildRecords returns count records that follow previous. Each writes block 0.
func buildRecords(previous wire.Position, epoch uint64, count int) (records []wire.TimedRecord) {
	payload := delta.AppendWholeBlock([]byte{byte(wire.RecordDeltas)}, 0, 1, make([]byte, placement.BlockSize))
	for range count {
		record := wire.Record{
			Position: wire.Position{LSN: previous.LSN + 1, Size: placement.BlockSize, Exists: true}, PreviousChecksum: previous.Checksum, OriginEpoch: epoch, Payload: payload,
		}
		record.Checksum = record.ComputeChecksum()
		records, previous = append(records, wire.TimedRecord{Record: record, Time: time.Now().UnixMicro()}), record.Position
	}
	return records
}

func buildRequest(name string, recordCount int) *wire.ForwardRecords {
	return &wire.ForwardRecords{Logs: []wire.ForwardedLog{{Name: name, Records: buildRecords(wire.Position{}, 1, recordCount)}}}
}

type failingBucket struct {
	bucket.Bucket
	isFailing *atomic.Bool
}

func (b *failingBucket) BindDescriptor(content []byte) bucket.Bucket {
	return &failingBucket{b.Bucket.BindDescriptor(content), b.isFailing}
}

func (b *failingBucket) CreateObject(ctx context.Context, key string, content []byte) error {
	if b.isFailing.Load() {
		return errors.New("injected failure")
	}
	return b.Bucket.CreateObject(ctx, key, content)
}

func newTestCollector(t testing.TB) (*collector, *failingBucket) {
	directory, err := bucket.Open((&url.URL{Scheme: "file", Path: t.TempDir()}).String())
	require.NoError(t, err)
	objects := &failingBucket{directory, &atomic.Bool{}}
	backups, err := archive.OpenForWriting(t.Context(), objects, nil, "cluster", func(context.Context) (*placement.History, error) { return &placement.History{}, nil })
	require.NoError(t, err)
	return newCollector(&Copier{Archive: backups}, func() *placement.History { return &placement.History{} }, func(error) {}), objects
}

func TestCollectorRefusesForeignAndMalformedRecords(t *testing.T) {
	t.Parallel()
	c, _ := newTestCollector(t)
	require.ErrorIs(t, c.addRecords(&tenant, buildRequest("b/orders", 1), time.Now()), wire.StatusDenied)
	for _, peer := range []transport.Peer{{Role: transport.RoleClient, IsReadOnly: true}, {Role: transport.RoleMonitor}} {
		require.ErrorIs(t, c.addRecords(&peer, buildRequest(testName, 1), time.Now()), wire.StatusDenied)
	}
	require.ErrorIs(t, c.addRecords(&tenant, buildRequest(testName, 0), time.Now()), wire.StatusInvalid)
	for index, damage := range []func(*wire.Record){
		func(record *wire.Record) { record.OriginEpoch++ },
		func(record *wire.Record) { record.Size = 0 },
		func(record *wire.Record) { record.Size = math.MaxInt64 },
		func(record *wire.Record) { record.Exists = false },
		func(record *wire.Record) { record.Payload = record.Payload[:5] },
		func(record *wire.Record) { record.Payload = wire.EncodeBulkLoadCommit() },
	} {
		request := buildRequest(testName, 1)
		record := &request.Logs[0].Records[0].Record
		if damage(record); index > 0 {
			record.Checksum = record.ComputeChecksum()
		}
		require.ErrorIs(t, c.addRecords(&tenant, request, time.Now()), wire.StatusInvalid, "case %d", index)
	}
	foreign := buildRequest(testName, 1)
	foreign.Logs[0].TimelineID = 7
	require.ErrorContains(t, c.addRecords(&tenant, foreign, time.Now()), "not in the history")
	require.Zero(t, c.recordCount.Load())
	require.NoError(t, c.addRecords(&tenant, buildRequest(testName, 1), time.Now()))
}

func TestCollectorIsBoundedAndKeepsWhatItHasAccepted(t *testing.T) {
	t.Parallel()
	newTestCollector(t) // The channels of the shared compressors must not belong to the bubble.
	synctest.Test(t, func(t *testing.T) {
		c, objects := newTestCollector(t)
		objects.isFailing.Store(true)
		ctx, stop := context.WithCancel(t.Context())
		go c.runUploads(ctx)
		for range 60 {
			require.NoError(t, c.addRecords(&tenant, buildRequest(testName, 1), time.Now()))
			time.Sleep(bundleInterval + time.Millisecond)
		}
		require.Greater(t, time.Since(c.getStoredTime()), time.Minute)
		c.mutex.Lock()
		c.open.size = maxCollectedSize
		c.mutex.Unlock()
		require.ErrorIs(t, c.addRecords(&tenant, buildRequest(testName, 1), time.Now()), wire.StatusOverloaded)
		objects.isFailing.Store(false)
		stop()
		time.Sleep(finalUploadTimeout)
		require.EqualValues(t, maxSmallUploadCount+1, c.bundleCount.Load())
		require.Zero(t, time.Since(c.getStoredTime()))
	})
}

func TestReceiptCoversOnlyStoredRecords(t *testing.T) {
	t.Parallel()
	newTestCollector(t) // The channels of the shared compressors must not belong to the bubble.
	synctest.Test(t, func(t *testing.T) {
		c, objects := newTestCollector(t)
		objects.isFailing.Store(true)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go c.runUploads(ctx)
		require.NoError(t, c.addRecords(&tenant, buildRequest(testName, 1), time.Now()))
		bundleNumber := c.getReceipt().BundleNumber
		time.Sleep(time.Minute)
		require.Less(t, c.getReceipt().StoredBundleNumber, bundleNumber)
		objects.isFailing.Store(false)
		time.Sleep(2 * bundleInterval)
		require.Equal(t, bundleNumber, c.getReceipt().StoredBundleNumber)
	})
}

func TestDeletionIsReportedOnlyToAServiceThatKnowsIt(t *testing.T) {
	t.Parallel()
	request := buildRequest(testName, 1)
	snapshotName := catalog.Reference{Name: testName, Label: "nightly"}.GetLockName()
	request.Logs = append(request.Logs, wire.ForwardedLog{Name: snapshotName, Records: make([]wire.TimedRecord, 1)})
	for version, deletionCount := range map[codec.Version]int{4: 0, 5: 1} {
		var received wire.ForwardRecords
		require.NoError(t, codec.DecodeVersion(codec.AppendVersion(nil, request, version), &received, version, false))
		c, _ := newTestCollector(t)
		require.NoError(t, c.addRecords(&tenant, &received, time.Now()))
		require.Len(t, c.deletions, deletionCount)
		require.EqualValues(t, 1, c.recordCount.Load())
	}
}

func TestServiceIsUnhealthyWhileUploadsFail(t *testing.T) {
	t.Parallel()
	newTestCollector(t) // The channels of the shared compressors must not belong to the bubble.
	synctest.Test(t, func(t *testing.T) {
		c, objects := newTestCollector(t)
		service := &Service{collector: c}
		objects.isFailing.Store(true)
		go c.runUploads(t.Context())
		require.NoError(t, c.addRecords(&tenant, buildRequest(testName, 1), time.Now()))
		time.Sleep(2 * bundleInterval)
		_, err := service.ListSamples(t.Context())
		require.ErrorContains(t, err, "injected failure")
		objects.isFailing.Store(false)
		time.Sleep(2 * bundleInterval)
		_, err = service.ListSamples(t.Context())
		require.NoError(t, err)
	})
}

func TestStepOfTheServiceClockAntedatesNoRecord(t *testing.T) {
	t.Parallel()
	const monotonicNow, sendTime, delay = int64(1e15), 1e9, 3
	for _, step := range []int64{30e6, -30e6} {
		request := buildRequest(testName, 1)
		request.SendTime, request.MaxServiceTime, request.Logs[0].Records[0].Time = sendTime, monotonicNow-delay, sendTime
		convertTimes(request, time.UnixMicro(monotonicNow+step), time.UnixMicro(monotonicNow))
		require.Equal(t, monotonicNow+step-delay, request.Logs[0].Records[0].Time)
	}
}

func TestRecordTimesDependOnlyOnTheirAge(t *testing.T) {
	t.Parallel()
	const now, sendTime = 1e15, 1e9
	for _, c := range []struct{ recordTime, maxServiceTime, expected int64 }{
		{sendTime - 7, 0, now - 7}, {sendTime - 7, now - 8e6, now - 8e6 - 7}, {sendTime - 7, now + 5, now - 7},
		{sendTime + 7, 0, now}, {0, 0, now - maxRecordAge.Microseconds()},
	} {
		request := buildRequest(testName, 1)
		request.SendTime, request.MaxServiceTime, request.Logs[0].Records[0].Time = sendTime, c.maxServiceTime, c.recordTime
		convertTimes(request, time.UnixMicro(now), time.UnixMicro(now))
		require.Equal(t, c.expected, request.Logs[0].Records[0].Time, "%+v", c)
	}
}

// FuzzForwardedRecords requires that whatever the collector accepts can be stored and regrouped.
func FuzzForwardedRecords(f *testing.F) {
	f.Add(codec.AppendValue(nil, buildRequest(testName, 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request wire.ForwardRecords
		if codec.DecodeValue(data, &request) != nil {
			return
		}
		for _, log := range request.Logs {
			for index := range log.Records {
				log.Records[index].Checksum = log.Records[index].ComputeChecksum()
			}
		}
		c, _ := newTestCollector(t)
		if c.addRecords(&tenant, &request, time.Now()) == nil && c.open != nil {
			c.uploadBundle(t.Context(), c.open)
			require.NoError(t, RegroupBundles(t.Context(), c.archive, archive.Regrouping{Cutoff: time.Now()}))
			stored, err := c.archive.ListSeries(t.Context())
			require.NoError(t, err)
			require.Len(t, stored, len(c.chains.byName))
		}
	})
}

func TestRecordsBeyondTheMaxAgeAreLate(t *testing.T) {
	t.Parallel()
	for age, isLate := range map[time.Duration]bool{maxRecordAge: false, maxRecordAge + time.Second: true} {
		request, now := buildRequest(testName, 1), time.Now()
		request.SendTime = request.Logs[0].Records[0].Time + age.Microseconds()
		convertTimes(request, now, now)
		require.Equal(t, isLate, request.Logs[0].Records[0].IsLate, "age %v", age)
	}
}

// The request has waited in the socket of a paused service.
func TestRecordsOfARequestBeyondTheMaxAgeAreLate(t *testing.T) {
	t.Parallel()
	for delay, isLate := range map[time.Duration]bool{maxRecordAge - time.Second: false, maxRecordAge + time.Second: true} {
		request, now := buildRequest(testName, 1), time.Now()
		request.SendTime, request.MaxServiceTime = request.Logs[0].Records[0].Time, now.Add(-delay).UnixMicro()
		convertTimes(request, now, now)
		require.Equal(t, isLate, request.Logs[0].Records[0].IsLate, "delay %v", delay)
	}
}

// The clock of the replies ignores the steps since the start of its process, so a restart changes it.
func TestClockOfAnotherProcessDatesNoRecord(t *testing.T) {
	t.Parallel()
	c, _ := newTestCollector(t)
	request, now := buildRequest(testName, 1), time.Now()
	request.SendTime, request.MaxServiceTime, request.ProcessID = request.Logs[0].Records[0].Time, now.Add(-maxRecordAge/2).UnixMicro(), c.processID^1
	require.ErrorIs(t, c.addRecords(&tenant, request, now), wire.StatusStaleReading)
	require.Nil(t, c.open)
	request.Logs = nil
	require.NoError(t, c.addRecords(&tenant, request, now), "expected a receipt for an empty request")
}

func TestLostBundleBeforeAStoredOneIsDamage(t *testing.T) {
	t.Parallel()
	for _, isStored := range []bool{false, true} {
		c, objects := newTestCollector(t)
		series := c.archive.GetSeries(testName)
		writer, err := series.OpenWriter(t.Context())
		require.NoError(t, err)
		_, err = writer.AddState(t.Context(), testName, emptySource{}, true)
		require.NoError(t, err)
		for index, record := range buildRecords(emptySource{}.GetPosition(), 1, 2) {
			require.NoError(t, c.addRecords(&tenant, &wire.ForwardRecords{Logs: []wire.ForwardedLog{{Name: testName, Records: []wire.TimedRecord{record}}}}, time.Now()))
			if c.sealBundle(true); isStored || index > 0 {
				c.uploadBundle(t.Context(), <-c.bundles)
			} else {
				<-c.bundles // The service is killed before this upload ends.
			}
			for name, err := range objects.ListDirectory(t.Context(), "log", 10) {
				if require.NoError(t, err); index == 0 {
					require.NoError(t, objects.DeleteObject(t.Context(), "log/"+name))
				}
			}
		}
		audit, err := series.NewLogReader().AuditSeries(t.Context(), series, false)
		require.NoError(t, err)
		require.Equal(t, isStored, errors.Is(audit.Damage, archive.ErrDamaged))
	}
}
