package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	machineRecordSuffix = ".machine.gz"
	healthPollInterval  = 500 * time.Millisecond
)

// machineRecord is the result of one machine.
type machineRecord struct {
	Index            int
	StartUnixSeconds int64
	NodeCount        int
	Measurements     []bench.Measurement
	Error            string
}

// machine is one machine's part in a run on several.
type machine struct {
	flags                                           *shapeFlags
	configDirectory, dataDirectory, outputDirectory string
	lingerDuration                                  time.Duration
	record                                          machineRecord
}

func newMachineCommand() *cobra.Command {
	m := &machine{}
	command := &cobra.Command{
		Use:   "machine SHAPE --index INDEX --dir DIR --output DIR --start TIME",
		Short: "Run one machine's part of a load on a new cluster of several machines",
		Long: `Run one machine's part of a load. Give every machine the same flags, except --index and the directories.
The first indexes are the --hosts of "fleet init", which run their nodes and monitors on empty directories.
Each further index runs one client process. "fleet merge" reports the result.

` + describeShapes(),
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			phases, err := m.flags.listPhases(arguments[0])
			if err != nil {
				return err
			}
			if now := time.Now().Unix(); m.record.StartUnixSeconds <= now {
				return fmt.Errorf("--start is %d, expected a Unix time after %d", m.record.StartUnixSeconds, now)
			}
			return runInDirectory(m.dataDirectory, func(c *cluster) error { return m.runRole(command.Context(), c, phases) })
		},
	}
	m.flags = addShapeFlags(command)
	flags := command.Flags()
	flags.IntVar(&m.record.Index, "index", 0, "`index` of this machine")
	flags.StringVar(&m.configDirectory, "dir", "", "`directory` that \"fleet init\" wrote without --data; it is only read")
	flags.StringVar(&m.dataDirectory, "data", "", "`directory` for the servers' temporary data (default $TMPDIR or /var/tmp)")
	flags.StringVar(&m.outputDirectory, "output", ".", "`directory` for the record")
	flags.Int64Var(&m.record.StartUnixSeconds, "start", 0, "Unix `time` of the first phase, by which the databases must be filled")
	flags.DurationVar(&m.lingerDuration, "linger", 2*time.Minute, "how long the servers run after the last phase, for the verification")
	_ = command.MarkFlagRequired("dir") // The flag exists.
	return command
}

func (m *machine) runRole(ctx context.Context, c *cluster, phases []bench.Options) error {
	// Unlike os.CopyFS, this keeps the keys private.
	if err := runQuietly(ctx, "cp", "-R", m.configDirectory+"/.", string(c.directory)); err != nil {
		return err
	}
	runner, runnerErr := m.flags.newRunner(ctx, phases, c)
	hosts, err := listHosts(c.directory)
	if err := errors.Join(runnerErr, err); err != nil {
		return err
	}
	for _, host := range hosts {
		m.record.NodeCount += len(host.indexes[transport.RoleNode])
	}
	runner.StartTime = time.Unix(m.record.StartUnixSeconds, 0)
	runner.ReportProgress(fmt.Sprintf("the first phase starts at %.1f s", runner.StartTime.Sub(c.creationTime).Seconds()))
	switch index, machineCount := m.record.Index, len(hosts)+phases[0].ProcessCount; {
	case index < 0 || index >= machineCount:
		return fmt.Errorf("--index is %d, expected 0 to %d for %d hosts and %d processes", index, machineCount-1, len(hosts), phases[0].ProcessCount)
	case index < len(hosts):
		return m.runStorage(ctx, c, runner, hosts[index])
	default:
		runner.FirstProcess, runner.EndProcess = index-len(hosts), index-len(hosts)+1
		// A cluster that is not healthy by then may still work, and otherwise the opens report the cause.
		deadline := time.Now().Add(time.Until(runner.StartTime) / 2)
		for runQuietly(ctx, m.flags.build.getPath("picket"), "status", "--config", c.getClientConfigPath()) != nil && time.Now().Before(deadline) {
			if err := clock.Sleep(ctx, healthPollInterval); err != nil {
				return err
			}
		}
		return m.recordPhases(ctx, runner)
	}
}

func (m *machine) runStorage(ctx context.Context, c *cluster, runner *bench.Runner, host serverHost) (err error) {
	if runner.SampleNodes, err = c.newNodeSampler(host.indexes[transport.RoleNode]); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	ctx, stopServers := context.WithCancel(ctx)
	group.Go(func() error { return runServers(ctx, c.directory, host.name, m.flags.build.getPath("picket")) })
	if err = m.recordPhases(ctx, runner); err == nil {
		_ = clock.Sleep(ctx, m.lingerDuration) // A signal ends the servers earlier.
	}
	stopServers()
	return errors.Join(err, group.Wait())
}

// recordPhases saves the phases that have completed, also after an error.
func (m *machine) recordPhases(ctx context.Context, runner *bench.Runner) (err error) {
	if m.record.Measurements, err = runner.Run(ctx); err != nil {
		m.record.Error = err.Error()
	}
	runner.ReportProgress("saving the record")
	return errors.Join(err, saveRecord(filepath.Join(m.outputDirectory, fmt.Sprint(m.record.Index, machineRecordSuffix)), &m.record))
}
