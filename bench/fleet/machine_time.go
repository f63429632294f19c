package main

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	timeSampleInterval = 500 * time.Millisecond
	probeTimeout       = 900 * time.Millisecond // A lost SYN is repeated after 1 s.
)

// coreTimes divides the time of a machine's cores, in seconds.
type coreTimes struct {
	// Sending is the time of interrupts and of --network-process, and Computing all other work.
	Computing, Sending float64
	// Disk is the idle time with disk I/O in progress, and Idle the rest.
	Disk, Stolen, Idle float64
}

func (t *coreTimes) addScaled(other coreTimes, factor float64) {
	t.Computing, t.Sending, t.Disk = t.Computing+factor*other.Computing, t.Sending+factor*other.Sending, t.Disk+factor*other.Disk
	t.Stolen, t.Idle = t.Stolen+factor*other.Stolen, t.Idle+factor*other.Idle
}

// convertToPercent returns zeros for no time.
func (t coreTimes) convertToPercent() (percent coreTimes) {
	if total := t.Computing + t.Sending + t.Disk + t.Stolen + t.Idle; total > 0 {
		percent.addScaled(t, 100/total)
	}
	return percent
}

// timeSample has a machine's totals since its boot.
type timeSample struct {
	// Second counts from the start of the plan, and is negative during the set-up.
	Second                 float64
	Cores                  coreTimes
	ReceivedSize, SentSize float64
	// RoundTrip is the time of a TCP handshake with a random node. It is 0 on a storage machine, and after a failure.
	RoundTrip time.Duration
}

// sampleTimes records how the machine spends its time, until ctx ends.
func (m *machine) sampleTimes(ctx context.Context) {
	fileSystem, err := procfs.NewDefaultFS()
	var networkProcesses []procfs.Proc
	if err == nil && m.flags.networkProcess != "" {
		networkProcesses, err = findProcesses(fileSystem, m.flags.networkProcess)
	}
	for isLast := false; err == nil && !isLast; _ = clock.Sleep(ctx, timeSampleInterval) {
		var sample timeSample
		if isLast = ctx.Err() != nil; m.getProcess() >= 0 && !isLast {
			sample.RoundTrip = probeRoundTrip(m.flags.nodeAddresses[rand.N(len(m.flags.nodeAddresses))])
		}
		if err = sample.readTotals(fileSystem, networkProcesses); err == nil {
			sample.Second = time.Since(m.plan.getTime(0)).Seconds()
			m.updateRecord(func(record *machineRecord) { record.Times = append(record.Times, sample) })
		}
	}
	m.reportProblem("sample the machine's time", err)
}

func findProcesses(fileSystem procfs.FS, name string) ([]procfs.Proc, error) {
	processes, err := fileSystem.AllProcs()
	return slices.DeleteFunc(processes, func(process procfs.Proc) bool {
		ownName, err := process.Comm()
		return err != nil || ownName != name
	}), err
}

func (s *timeSample) readTotals(fileSystem procfs.FS, networkProcesses []procfs.Proc) error {
	statistics, err := fileSystem.Stat()
	if err != nil {
		return err
	}
	cpu := statistics.CPUTotal
	s.Cores = coreTimes{Computing: cpu.User + cpu.Nice + cpu.System, Sending: cpu.IRQ + cpu.SoftIRQ, Disk: cpu.Iowait, Stolen: cpu.Steal, Idle: cpu.Idle}
	for _, process := range networkProcesses {
		status, err := process.Stat()
		if err != nil {
			return err
		}
		s.Cores.addScaled(coreTimes{Computing: -1, Sending: 1}, status.CPUTime())
	}
	// A sum would count the packets of a tunnel twice.
	interfaces, err := fileSystem.NetDev()
	for _, line := range interfaces {
		s.ReceivedSize, s.SentSize = max(s.ReceivedSize, float64(line.RxBytes)), max(s.SentSize, float64(line.TxBytes))
	}
	return err
}

// probeRoundTrip returns 0 after a failure. The node's kernel answers, so the result omits the queues in its process.
func probeRoundTrip(address string) time.Duration {
	target, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return 0
	}
	startTime := time.Now()
	connection, err := net.DialTimeout("tcp", target.String(), probeTimeout)
	if err != nil {
		return 0
	}
	defer func() { _ = connection.Close() }()
	return time.Since(startTime)
}

// period is the time between two seconds of a plan.
type period struct{ start, end float64 }

// sumCoreTimes counts a sampling interval by the fraction that lies in p.
func sumCoreTimes(records []*machineRecord, p period) (sum coreTimes) {
	for _, record := range records {
		for index := 1; index < len(record.Times); index++ {
			previous, current := &record.Times[index-1], &record.Times[index]
			if overlap := min(current.Second, p.end) - max(previous.Second, p.start); overlap > 0 {
				fraction := overlap / (current.Second - previous.Second)
				sum.addScaled(current.Cores, fraction)
				sum.addScaled(previous.Cores, -fraction)
			}
		}
	}
	return sum
}

// computeRoundTrip returns the median of the probes in p, in seconds.
func computeRoundTrip(records []*machineRecord, p period) float64 {
	var seconds []float64
	for _, record := range records {
		for _, sample := range record.Times {
			if sample.RoundTrip > 0 && sample.Second >= p.start && sample.Second <= p.end {
				seconds = append(seconds, sample.RoundTrip.Seconds())
			}
		}
	}
	return computeQuantile(seconds, 0.5)
}

// computePeakRate returns the bytes per second of the median machine in its best 2 s.
func computePeakRate(records []*machineRecord, getSize func(*timeSample) float64) float64 {
	const sampleCount = int(2 * time.Second / timeSampleInterval)
	peaks := make([]float64, len(records))
	for recordIndex, record := range records {
		for index := sampleCount; index < len(record.Times); index++ {
			first, last := &record.Times[index-sampleCount], &record.Times[index]
			peaks[recordIndex] = max(peaks[recordIndex], (getSize(last)-getSize(first))/(last.Second-first.Second))
		}
	}
	return computeQuantile(peaks, 0.5)
}

// computeQuantile returns the smallest of values that at least fraction of them do not exceed, or 0 for no values.
func computeQuantile(values []float64, fraction float64) float64 {
	for index, value := range slices.Sorted(slices.Values(values)) {
		if float64(index+1) >= fraction*float64(len(values)) {
			return value
		}
	}
	return 0
}
