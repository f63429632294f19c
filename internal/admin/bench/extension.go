package bench

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"
)

// hostProtocol exchanges requests and responses with bench/host, whose main.c describes the protocol.
type hostProtocol struct {
	input  io.Writer
	output *bufio.Reader
}

// hostReply precedes SampleCount pairs of an end offset and a latency.
type hostReply struct{ FailedCount, VerifiedCount, CPUNanoseconds, ContextSwitchCount, SampleCount int64 }

func listHostArguments(options *Options, processIndex int) []string {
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
	for _, id := range transaction {
		statements = append(statements, options.listStatements()[id])
	}
	keyCount := options.RowCount
	if options.Workload == WorkloadWide {
		keyCount = options.getWideStride()
	}
	arguments := []string{
		options.ExtensionPath, fmt.Sprint(options.Seed + uint64(processIndex)), fmt.Sprint(keyCount), fmt.Sprint(options.Workload == WorkloadReopen),
		options.formatCacheScript(), strings.Join(options.listPreloadScripts(), ";"), options.formatEvictionScript(), strings.Join(statements, ";"), formatTotalsQuery(options),
	}
	for index := processIndex; index < options.DatabaseCount; index += options.ProcessCount {
		arguments = append(arguments, fmt.Sprintf("file:%s?vfs=picket&config=%s", url.PathEscape(options.getDatabaseName(index)), url.PathEscape(options.ConfigPath)))
	}
	return arguments
}

// formatTotalsQuery returns a query over every row. A commit adds to its four columns
// 1, its row ID, the hash of its payload, and 0.
func formatTotalsQuery(options *Options) string {
	accounts := fmt.Sprintf("(SELECT id, counter - %d AS increments, payload FROM account)", counterBase)
	if options.Workload == WorkloadWide {
		return fmt.Sprintf(`SELECT sum(increments * (id < %[2]d)), sum(increments * id * (id < %[2]d)), 0,
			sum(hash(payload) + increments * hash(id %% %[2]d) * (1 - %[3]d * (id < %[2]d))) FROM %[1]s`, accounts, options.getWideStride(), wideUpdateCount)
	}
	return fmt.Sprintf(`SELECT count(*), sum(account_id), sum(hash(payload)),
		(SELECT sum(hash(payload) + increments * hash(id)) FROM %s) - %t * ifnull(sum(hash(account_id)), 0) FROM event`, accounts, options.Workload != WorkloadIndex)
}

func formatHostCommand(request *workerRequest) string {
	options := &request.Options
	switch request.Step {
	case stepSetUp:
		return "fill"
	case stepConfigure:
		keySkew := options.KeySkew
		if options.Workload == WorkloadWide {
			keySkew = 0
		}
		fields := []any{"configure", options.JournalMode, keySkew, options.IsPoisson}
		for _, schedule := range createSchedules(options, request.WorkerIndex) {
			fields = append(fields, schedule.rate)
		}
		return fmt.Sprintln(fields...)
	case stepGenerateLoad:
		return fmt.Sprintln("load", request.StartTime.UnixNano(), int64(options.Warmup), int64(options.Duration))
	default:
		return "verify"
	}
}

func (p hostProtocol) exchangeMessages(request *workerRequest, response *workerResponse) error {
	if _, err := fmt.Fprintln(p.input, formatHostCommand(request)); err != nil {
		return err
	}
	var reply hostReply
	if err := binary.Read(p.output, binary.NativeEndian, &reply); err != nil {
		return err
	}
	samples := make([]int64, 2*reply.SampleCount)
	if err := binary.Read(p.output, binary.NativeEndian, samples); err != nil {
		return err
	}
	latencies := Timeline{IntervalLength: request.Options.TimelineInterval}
	for ; len(samples) > 0; samples = samples[2:] {
		latencies.RecordLatency(time.Duration(samples[0]), time.Duration(samples[1]))
	}
	response.VerifiedCount, response.ProcessResult = int(reply.VerifiedCount), ProcessResult{
		Intervals: latencies.ExportIntervals(), CPUTime: time.Duration(reply.CPUNanoseconds),
		ContextSwitchCount: reply.ContextSwitchCount, FailedCount: int(reply.FailedCount),
	}
	return nil
}
