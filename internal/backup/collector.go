package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/archive"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	bundleInterval = time.Second
	// maxCollectedSize bounds the bytes of the records that are not in the bucket yet.
	maxCollectedSize = 256 << 20
	// maxSmallUploadCount is the number of running uploads from which only a full bundle starts another.
	maxSmallUploadCount = 4
	// finalUploadTimeout bounds the stop of a service.
	finalUploadTimeout = 10 * time.Second
	// maxRecordAge bounds the time by which a client can antedate a record.
	maxRecordAge = time.Minute
	// maxDeletionCount bounds the reported deletions that wait for their pass.
	maxDeletionCount = 1024
)

// collector receives forwarded records, and stores them in bundles. It refuses records when it is
// full, and never drops one that it has accepted, so chains describes what the bucket will have.
type collector struct {
	archive       *archive.Archive
	prefix        string
	reportFailure func(error)
	// getHistory returns the latest known history of the cluster.
	getHistory func() *placement.History
	chains     chainTable
	startTime  time.Time
	// member is the name of the service's lease.
	member atomic.Pointer[string]

	recordCount, refusalCount, bundleCount atomic.Uint64
	// bundles has room for all that maxCollectedSize allows.
	bundles chan *bundle
	// deletions has the reported deletions of snapshots. If it is full, a round records them.
	deletions chan target
	processID uint64

	mutex sync.Mutex
	// lastBundleNumber is that of the latest bundle that has been opened.
	lastBundleNumber uint64
	// open is nil, or the last of unstored.
	open     *bundle
	unstored []*bundle
}

type bundle struct {
	number uint64
	// runs is indexed by the lock name.
	runs map[string][]archive.Run
	size int
	// firstTime is that of its earliest record.
	firstTime int64
	openTime  time.Time
	// uploadErr is that of the latest attempt.
	uploadErr error
}

func newCollector(copier *Copier, getHistory func() *placement.History, reportFailure func(error)) *collector {
	c := &collector{archive: copier.Archive, prefix: copier.Prefix, reportFailure: reportFailure, getHistory: getHistory, startTime: time.Now()}
	c.bundles = make(chan *bundle, 2*maxCollectedSize/archive.MaxLogObjectSize+2*maxSmallUploadCount)
	c.deletions, c.processID = make(chan target, maxDeletionCount), rand.Uint64()
	c.member.Store(new(""))
	return c
}

// HandleRequest implements transport.Handler.
func (c *collector) HandleRequest(peer *transport.Peer, request wire.Message, responder transport.Responder) {
	now := time.Now()
	var receipt wire.Message
	var err error
	if forwarded, isForwarded := request.(*wire.ForwardRecords); isForwarded {
		if err = c.addRecords(peer, forwarded, now); forwarded.NeedsReceipt {
			receipt = c.getReceipt()
		}
	} else {
		err = fmt.Errorf("%w: a backup service does not handle %T", wire.StatusInvalid, request)
	}
	if err != nil && !errors.Is(err, wire.StatusStaleReading) {
		c.refusalCount.Add(1)
	}
	reply := wire.NewReply(receipt, err)
	reply.Clock.Time = time.Duration(removeClockSteps(now, c.startTime).UnixNano())
	responder.QueueReply(&reply)
}

func (c *collector) getReceipt() *wire.ForwardReceipt {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	receipt := &wire.ForwardReceipt{ProcessID: c.processID, BundleNumber: c.lastBundleNumber, StoredBundleNumber: c.lastBundleNumber}
	if len(c.unstored) > 0 {
		receipt.StoredBundleNumber = c.unstored[0].number - 1
	}
	return receipt
}

// FinishBatch implements transport.Handler.
func (*collector) FinishBatch(transport.TrafficClass) {}

// validateRequest returns an upper bound of the bytes that request adds to a bundle.
func (c *collector) validateRequest(peer *transport.Peer, request *wire.ForwardRecords) (size int, err error) {
	history := c.getHistory()
	for _, log := range request.Logs {
		if peer.IsReadOnly || !peer.CanAccess(placement.GetDatabaseName(log.Name)) {
			return 0, fmt.Errorf("%w: the certificate does not allow writes to %q", wire.StatusDenied, log.Name)
		}
		if wire.ValidateLockName(log.Name) != nil || !strings.HasPrefix(log.Name, c.prefix) || len(log.Records) == 0 {
			return 0, fmt.Errorf("%w: %d records for %q, expected some for a name that starts with %q", wire.StatusInvalid, len(log.Records), log.Name, c.prefix)
		}
		// The owner repeats the request, so a timeline that the service has yet to learn causes no gap.
		if err := c.archive.CheckTimeline(history, log.TimelineID); err != nil {
			return 0, fmt.Errorf("%w: database %q: %w", wire.StatusInvalid, log.Name, err)
		}
		if log.IsReport() {
			continue
		}
		for index := range log.Records {
			if err := archive.ValidateRecord(&log.Records[index].Record); err != nil {
				return 0, fmt.Errorf("%w: database %q: %w", wire.StatusInvalid, log.Name, err)
			}
		}
		size += archive.EstimateRunSize(log.Records)
	}
	if size > archive.MaxLogObjectSize/2 {
		return 0, fmt.Errorf("%w: the records take %d bytes, expected at most %d", wire.StatusInvalid, size, archive.MaxLogObjectSize/2)
	}
	return size, nil
}

func (c *collector) addRecords(peer *transport.Peer, request *wire.ForwardRecords, now time.Time) error {
	size, err := c.validateRequest(peer, request)
	if err != nil {
		return err
	}
	if request.HasStaleReading(c.processID) {
		return wire.StatusStaleReading
	}
	convertTimes(request, now, removeClockSteps(now, c.startTime))
	logs := slices.DeleteFunc(slices.Clone(request.Logs), func(log wire.ForwardedLog) bool {
		if log.IsGap {
			c.chains.addGap(log.Name, &log.Records[0])
		} else if log.IsDeletion() {
			select {
			case c.deletions <- target{series: c.archive.GetSeries(log.Name), deletionTime: time.UnixMicro(log.Records[0].Time)}:
			default:
			}
		}
		return log.IsReport()
	})
	if len(logs) == 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	totalSize := size
	for _, unstored := range c.unstored {
		totalSize += unstored.size
	}
	if totalSize > maxCollectedSize {
		return fmt.Errorf("%w: the bucket has not taken the last %d bytes", wire.StatusOverloaded, totalSize-size)
	}
	if c.open != nil && c.open.size+size > archive.MaxLogObjectSize {
		c.sealBundleLocked()
	}
	if c.open == nil {
		c.lastBundleNumber++
		c.open = &bundle{number: c.lastBundleNumber, runs: map[string][]archive.Run{}, firstTime: now.UnixMicro(), openTime: now}
		c.unstored = append(c.unstored, c.open)
	}
	c.open.size += size
	for _, log := range logs {
		c.open.runs[log.Name] = archive.AppendRuns(c.open.runs[log.Name], archive.Run{TimelineID: log.TimelineID, Records: log.Records})
		c.open.firstTime = min(c.open.firstTime, log.Records[0].Time)
		c.chains.addRecords(log.Name, log.Records)
		c.recordCount.Add(uint64(len(log.Records)))
	}
	return nil
}

// removeClockSteps returns what now would be without the steps of the system clock since startTime.
func removeClockSteps(now, startTime time.Time) time.Time {
	return startTime.Add(now.Sub(startTime)).Round(0)
}

// convertTimes moves the times of the records to the service's clock. They can be late by the delay of the network, but never early.
// monotonicNow is now on the clock of the replies, from which the client has derived request.MaxServiceTime.
func convertTimes(request *wire.ForwardRecords, now, monotonicNow time.Time) {
	minTime, sendTime := now.Add(-maxRecordAge).UnixMicro(), now.UnixMicro()
	isRequestTooOld := request.MaxServiceTime != 0 && request.MaxServiceTime < monotonicNow.Add(-maxRecordAge).UnixMicro()
	if request.MaxServiceTime != 0 && !isRequestTooOld {
		sendTime -= max(monotonicNow.UnixMicro()-request.MaxServiceTime, 0)
	}
	for _, log := range request.Logs {
		// A late log is no interval of restorable states. The flag covers all of it, so that it needs no further run.
		isTooOld := slices.ContainsFunc(log.Records, func(record wire.TimedRecord) bool { return request.SendTime-record.Time > sendTime-minTime })
		for index := range log.Records {
			record := &log.Records[index]
			record.IsLate = record.IsLate || isTooOld || isRequestTooOld
			record.Time = sendTime - min(max(request.SendTime-record.Time, 0), sendTime-minTime)
		}
	}
}

func (c *collector) sealBundleLocked() {
	c.bundles <- c.open
	c.open = nil
}

func (c *collector) sealBundle(isFinal bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.open != nil && (isFinal || len(c.unstored) <= maxSmallUploadCount) {
		c.sealBundleLocked()
	}
}

// getStoredTime returns a time before which every accepted record is in the bucket. It allows for times that are late.
func (c *collector) getStoredTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	storedTime := time.Now().UnixMicro()
	for _, unstored := range c.unstored {
		storedTime = min(storedTime, unstored.firstTime-forwardTimeout.Microseconds())
	}
	return time.UnixMicro(storedTime)
}

// getUploadError returns the reason why the oldest unstored bundle is not in the bucket, or nil if no attempt has failed or is overdue.
func (c *collector) getUploadError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.unstored) == 0 {
		return nil
	}
	oldest := c.unstored[0]
	if age := time.Since(oldest.openTime); oldest.uploadErr == nil && age > responseTimeout {
		return fmt.Errorf("the bucket has not stored the log of the last %v", age.Round(time.Second))
	}
	return oldest.uploadErr
}

// awaitUploads waits until the bucket has every record that has been accepted before the call.
func (c *collector) awaitUploads(ctx context.Context) error {
	startTime := time.Now()
	hasPendingUpload := func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return slices.ContainsFunc(c.unstored, func(unstored *bundle) bool { return !unstored.openTime.After(startTime) })
	}
	for hasPendingUpload() && ctx.Err() == nil {
		_ = clock.Sleep(ctx, bundleInterval/4)
	}
	return ctx.Err()
}

// runUploads stores the remaining records after ctx has ended. No request may arrive from then on.
func (c *collector) runUploads(ctx context.Context) {
	uploadCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var uploads sync.WaitGroup
	defer uploads.Wait()
	for ticks, done := time.Tick(bundleInterval), ctx.Done(); done != nil || len(c.bundles) > 0; {
		select {
		case sealed := <-c.bundles:
			uploads.Go(func() { c.uploadBundle(uploadCtx, sealed) })
		case <-ticks:
			c.sealBundle(false)
		case <-done:
			c.sealBundle(true)
			time.AfterFunc(finalUploadTimeout, cancel)
			done = nil
		}
	}
}

func (c *collector) uploadBundle(ctx context.Context, sealed *bundle) {
	var runs []archive.Run
	lastMarks := map[string]archive.Mark{}
	for _, name := range slices.Sorted(maps.Keys(sealed.runs)) {
		id := c.archive.GetSeries(name).ID
		for _, run := range sealed.runs[name] {
			run.SeriesID, run.FollowsStored = id, c.chains.isKnownToBeStored(name, archive.GetPreviousMark(&run.Records[0]))
			runs, lastMarks[name] = append(runs, run), archive.GetMark(run.Records[len(run.Records)-1].Position)
		}
	}
	sealed.runs = nil
	encoded := c.archive.EncodeBundle(*c.member.Load(), runs)
	for err := c.archive.WriteBundle(ctx, encoded); err != nil; err = c.archive.WriteBundle(ctx, encoded) {
		c.mutex.Lock()
		sealed.uploadErr = err
		c.mutex.Unlock()
		if c.reportFailure(err); clock.Sleep(ctx, bundleInterval) != nil {
			return
		}
	}
	c.chains.setStoredMarks(lastMarks)
	c.bundleCount.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unstored = slices.DeleteFunc(c.unstored, func(unstored *bundle) bool { return unstored == sealed })
}
