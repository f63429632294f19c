package bench

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

// FormatURI returns the URI with which a Host opens the database with index.
func (o *Options) FormatURI(index int) string {
	uri := "file:" + url.PathEscape(o.GetDatabaseName(index)) + "?vfs=picket"
	if o.ConfigPath != "" {
		uri += "&config=" + url.PathEscape(o.ConfigPath)
	}
	if o.UsesGroupCommit {
		uri += "&group_commit=1"
	}
	if o.URIParameters != "" {
		uri += "&" + o.URIParameters
	}
	return uri
}

// listDatabaseFields returns the fields of the host's command "add". job is "" for a connection that runs the workload.
func listDatabaseFields(options *Options, uri string, seed uint64, job Job) []any {
	transaction := []statementID{beginTransaction, insertEvent, updateAccount, commitTransaction}
	switch options.Workload {
	case WorkloadIndex:
		transaction = []statementID{beginTransaction, insertKeyedEvent, commitTransaction}
	case WorkloadWide:
		transaction = []statementID{beginTransaction, updateAccountSeries, commitTransaction}
	case WorkloadRead, WorkloadCold:
		transaction = []statementID{selectAccount}
	default:
	}
	var statements []string
	for _, id := range slices.DeleteFunc(transaction, options.isOmitted) {
		statements = append(statements, options.listStatements()[id])
	}
	if job != "" {
		statements = []string{options.formatJobScript(job)}
	}
	keyCount := options.RowCount
	if options.Workload == WorkloadWide {
		keyCount = options.getWideStride()
	}
	return []any{
		seed, keyCount, options.Workload == WorkloadReopen, job != "", uri, options.formatConnectionScript(), strings.Join(options.listPreloadScripts(), ";"),
		options.formatEvictionScript(), strings.Join(statements, ";"), formatTotalsQuery(options), formatCountQuery(options), formatCommitQuery(options),
	}
}

// formatCountQuery returns a query for the first column of formatTotalsQuery that reads only a few pages.
func formatCountQuery(options *Options) string {
	if options.Workload == WorkloadWide {
		return fmt.Sprintf("SELECT sum(counter - %d) FROM account WHERE id < %d", counterBase, options.getWideStride())
	}
	return "SELECT max(rowid) FROM event"
}

// formatCommitQuery returns a query for the number of stored commits whose payload is parameter 1, among those after the
// first parameter 2. The wide workload stores no payload, so a pool that has stored a failed commit is not verified.
func formatCommitQuery(options *Options) string {
	if options.Workload == WorkloadWide {
		return "SELECT 0"
	}
	return "SELECT count(*) FROM event WHERE payload = ?1 AND rowid > ?2"
}

// formatTotalsQuery returns a query over every row. A commit adds to its four columns
// 1, its row ID, the hash of its payload, and 0.
func formatTotalsQuery(options *Options) string {
	accounts := fmt.Sprintf("(SELECT id, counter - %d AS increments, payload FROM account)", counterBase)
	if options.Workload == WorkloadWide {
		return fmt.Sprintf(`SELECT sum(increments * (id < %[2]d)), sum(increments * id * (id < %[2]d)), 0,
			sum(hash(payload) + increments * hash(id %% %[2]d) * (1 - %[3]d * (id < %[2]d))) FROM %[1]s`, accounts, options.getWideStride(), wideUpdateCount)
	}
	events := "SELECT 1 AS row_count, account_id AS key, hash(payload) AS payload_hash, hash(account_id) AS key_hash FROM event"
	if options.Workload == WorkloadCustomer {
		events += " UNION ALL SELECT row_count, key_sum, payload_hash_sum, key_hash_sum FROM expired"
	}
	return fmt.Sprintf(`SELECT sum(row_count), sum(key), sum(payload_hash),
		(SELECT sum(hash(payload) + increments * hash(id)) FROM %s) - %t * ifnull(sum(key_hash), 0) FROM (%s)`, accounts, options.Workload != WorkloadIndex, events)
}

// hostWorker runs the steps of a Runner in a Host.
type hostWorker struct{ *Host }

func (w hostWorker) runStep(ctx context.Context, request *workerRequest, response *workerResponse) error {
	options := &request.Options
	switch request.Step {
	case stepSetUp:
		for index := request.WorkerIndex; index < options.DatabaseCount; index += options.ProcessCount {
			w.AddDatabase(options, options.FormatURI(index), index).QueueTask(TaskFill)
		}
	case stepConfigure:
		if err := w.runPeerTasks(ctx, TaskClose); err != nil {
			return err
		}
		w.QueueTasks(TaskSetJournalMode, options.JournalMode)
		if options.WarmsCache {
			w.QueueCacheWarming()
		}
		return cmp.Or(w.WaitForTasks(ctx), w.runPeerTasks(ctx, TaskOpen))
	case stepGenerateLoad:
		return w.generateLoad(ctx, request, &response.ProcessResult)
	case stepVerify:
		if err := w.runPeerTasks(ctx, TaskClose); err != nil {
			return err
		}
		w.QueueScans()
		defer func() { response.VerifiedCount = w.countVerified() }()
	}
	return w.WaitForTasks(ctx)
}

func (w hostWorker) countVerified() (count int) {
	for _, pool := range w.listPools() {
		if err := VerifyLedgers([]Ledger{pool.mergeLedgers()}); err != nil {
			fmt.Fprintf(os.Stderr, "database %d: %v\n", pool[0].Index, err)
		} else {
			count++
		}
	}
	return count
}

func (w hostWorker) generateLoad(ctx context.Context, request *workerRequest, result *ProcessResult) error {
	options, rates := &request.Options, request.Options.ComputeRates()
	for _, database := range w.ListDatabases() {
		database.QueueLoad(options, request.StartTime, rates[database.Index])
	}
	latencies, measurementStart := Timeline{IntervalLength: options.TimelineInterval}, request.StartTime.Add(options.Warmup)
	jobLatencies := map[Job]*Timeline{}
	for _, job := range options.ListJobs() {
		jobLatencies[job] = &Timeline{}
	}
	collectSamplesAt := func(offset time.Duration) (HostUsage, error) {
		if err := clock.Sleep(ctx, time.Until(measurementStart.Add(offset))); err != nil {
			return HostUsage{}, err
		}
		return w.CollectSamples(func(database *HostDatabase, sample Sample) {
			if !sample.IsFailure() {
				cmp.Or(jobLatencies[database.Job], &latencies).RecordLatency(time.Unix(0, sample.EndTime).Sub(measurementStart), sample.Latency)
			}
		})
	}
	initial, initialErr := collectSamplesAt(0)
	sleepErr := clock.Sleep(ctx, time.Until(measurementStart.Add(options.Duration/2)))
	initialCounters := w.ReadCounters() // They are still those of the start.
	final, finalErr := collectSamplesAt(options.Duration)
	waitErr := w.WaitForTasks(ctx)
	_, err := collectSamplesAt(options.Duration)
	result.Intervals, result.CPUTime, result.ContextSwitchCount = latencies.ExportIntervals(), final.CPUTime-initial.CPUTime, final.ContextSwitchCount-initial.ContextSwitchCount
	result.Counters = w.ReadCounters().Subtract(initialCounters)
	result.JobIntervals = map[Job][]*hdrhistogram.Snapshot{}
	for job, own := range jobLatencies {
		result.JobIntervals[job] = own.ExportIntervals()
	}
	for _, pool := range w.listPools() {
		if pool.mergeLedgers().ErrorCount > 0 {
			result.FailedCount++
		}
	}
	return cmp.Or(initialErr, sleepErr, finalErr, waitErr, err)
}
