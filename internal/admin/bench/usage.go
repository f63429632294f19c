package bench

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// RecordCounter is the name of a node's count of commit records.
const RecordCounter = "appended_records"

// diskstatsSectorSize is the unit of /proc/diskstats on every device.
const diskstatsSectorSize = 512

// Counters maps names to values.
type Counters map[string]float64

func (c Counters) subtractCounters(initial Counters) Counters {
	increases := Counters{}
	for name, value := range c {
		increases[name] = value - initial[name]
	}
	return increases
}

// addScaled adds the nonzero values of other, multiplied by factor.
func (c Counters) addScaled(other Counters, factor float64) {
	for name, value := range other {
		if value != 0 {
			c[name] += factor * value
		}
	}
}

func (c Counters) sumBySuffix(suffix string) (sum float64) {
	for name, value := range c {
		if strings.HasSuffix(name, suffix) {
			sum += value
		}
	}
	return sum
}

// NodeSample has no counters if the node did not answer.
type NodeSample struct {
	Index    int
	BootID   uint64
	Counters Counters
}

// NodeUsage is the work of a node between two samples. It has no counters if the node was down or has restarted.
type NodeUsage struct {
	Index                  int
	Increases, FinalValues Counters
}

// MachineUsage is the work of all processes and the kernel of one machine between two samples.
type MachineUsage struct {
	HasNodes, HasClients bool
	Increases            Counters
	LoadAverage          float64
}

// GetStolenFraction returns the share of the cores' time in which the hypervisor did not run them.
func (m *MachineUsage) GetStolenFraction() float64 {
	stolenTime := m.Increases["stolen_cpu_us"]
	return stolenTime / max(stolenTime+m.Increases["cpu_us"]+m.Increases["idle_cpu_us"], 1)
}

// GetBusyFraction returns the share of the cores' time that was not idle, stolen time included.
func (m *MachineUsage) GetBusyFraction() float64 {
	busyTime := m.Increases["cpu_us"] + m.Increases["stolen_cpu_us"]
	return busyTime / max(busyTime+m.Increases["idle_cpu_us"], 1)
}

// FetchNodeSamples asks each node of clusterMap for its counters.
func FetchNodeSamples(ctx context.Context, network transport.Network, clusterMap *placement.Map) []NodeSample {
	samples := make([]NodeSample, len(clusterMap.Nodes))
	var group sync.WaitGroup
	for index := range clusterMap.Nodes {
		group.Go(func() {
			samples[index].Index = index
			endpoint := transport.GetNodeEndpoint(&clusterMap.Nodes[index])
			if report, err := transport.Fetch[*wire.NodeReport](ctx, network, endpoint, transport.ClassControl, &wire.GetNodeReport{}); err == nil {
				samples[index].BootID, samples[index].Counters = report.BootID, Counters{}
				for _, counter := range report.Counters {
					samples[index].Counters[counter.Name] = float64(counter.Value)
				}
			}
		})
	}
	group.Wait()
	return samples
}

// StartUsage samples this machine and the nodes. The result samples them again, and stores their work since then in a measurement.
func StartUsage(ctx context.Context, sampleNodes func(context.Context) []NodeSample) func(result *Measurement, hasClients bool) {
	initialMachine, initialNodes := sampleMachine(), sampleNodes(ctx)
	return func(result *Measurement, hasClients bool) {
		result.Machines = []MachineUsage{{
			HasNodes: len(initialNodes) > 0, HasClients: hasClients,
			Increases: sampleMachine().subtractCounters(initialMachine), LoadAverage: readLoadAverage(),
		}}
		result.Nodes = subtractSamples(sampleNodes(ctx), initialNodes)
	}
}

func subtractSamples(final, initial []NodeSample) []NodeUsage {
	usages := make([]NodeUsage, len(final))
	for index, sample := range final {
		usages[index].Index = sample.Index
		// A sample of the metrics has no boot ID.
		hasRestarted := sample.BootID != initial[index].BootID || sample.Counters[RecordCounter] < initial[index].Counters[RecordCounter]
		if sample.Counters != nil && initial[index].Counters != nil && !hasRestarted {
			usages[index].Increases, usages[index].FinalValues = sample.Counters.subtractCounters(initial[index].Counters), sample.Counters
		}
	}
	return usages
}

// sampleProcess returns the CPU time and the context switches of this process so far.
func sampleProcess() ProcessResult {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return ProcessResult{CPUTime: clock.ReadCPUTime(), ContextSwitchCount: usage.Nvcsw + usage.Nivcsw}
}

// readLoadAverage returns 0 without /proc.
func readLoadAverage() float64 {
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		if load, err := fileSystem.LoadAvg(); err == nil {
			return load.Load1
		}
	}
	return 0
}

// sampleMachine returns the kernel's counters, without those that it cannot read.
func sampleMachine() Counters {
	counters := Counters{}
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		if statistics, err := fileSystem.Stat(); err == nil {
			cpu := statistics.CPUTotal
			counters["cpu_us"], counters["stolen_cpu_us"] = 1e6*(cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ), 1e6*cpu.Steal
			counters["idle_cpu_us"], counters["context_switches"] = 1e6*(cpu.Idle+cpu.Iowait), float64(statistics.ContextSwitches)
		}
	}
	if process, err := procfs.Self(); err == nil {
		if statistics, err := process.Snmp(); err == nil && statistics.OutSegs != nil {
			counters["sent_tcp_segments"] = *statistics.OutSegs
		}
	}
	if fileSystem, err := blockdevice.NewDefaultFS(); err == nil {
		devices, _ := fileSystem.ProcDiskstats()
		for _, device := range devices {
			// A partition or a virtual device would count the same I/O again.
			if _, err := os.Stat(filepath.Join("/sys/block", device.DeviceName, "device")); err == nil {
				counters["disk_reads"] += float64(device.ReadIOs)
				counters["disk_read_ms"] += float64(device.ReadTicks)
				counters["disk_writes"] += float64(device.WriteIOs)
				counters["disk_flushes"] += float64(device.FlushRequestsCompleted)
				counters["disk_read_bytes"] += float64(device.ReadSectors * diskstatsSectorSize)
				counters["disk_written_bytes"] += float64(device.WriteSectors * diskstatsSectorSize)
			}
		}
	}
	return counters
}
