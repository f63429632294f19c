package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

func newLoadCommand() *cobra.Command {
	var s scenario
	var configPath, outputDirectory string
	var machineIndex, machineCount, processIndex int
	command := &cobra.Command{
		Use:   "load --output DIR --start TIME --duration DURATION",
		Short: "Run one machine's share of the application processes",
		Long: `Run one machine's share of the application processes. Give every machine the same flags, except --machine.
Machines get consecutive processes: first the failing ones, then the unaffected ones, then the successors.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := s.validate(); err != nil {
				return err
			}
			if machineIndex < 0 || machineIndex >= machineCount {
				return fmt.Errorf("--machine is %d, expected 0 to --machines - 1 (%d)", machineIndex, machineCount-1)
			}
			if command.Flags().Changed("process") {
				record, err := runApp(command.Context(), &s, configPath, processIndex)
				if err != nil {
					return err
				}
				return saveRecord(filepath.Join(outputDirectory, fmt.Sprintf("app-%d%s", processIndex, appRecordSuffix)), record)
			}
			count := s.countProcesses()
			return runProcesses(command.Context(), &s, machineIndex*count/machineCount, (machineIndex+1)*count/machineCount)
		},
	}
	flags := command.Flags()
	s.addFlags(flags)
	flags.StringVar(&configPath, "config", "", "`path` of client.json (default $PICKET_CONFIG)")
	flags.StringVar(&outputDirectory, "output", ".", "`directory` for the records")
	flags.IntVar(&machineIndex, "machine", 0, "`index` of this machine")
	flags.IntVar(&machineCount, "machines", 1, "number of application machines")
	flags.IntVar(&processIndex, "process", 0, "run only the process with this `index`, and never stop it")
	return command
}

// runProcesses runs the processes from firstIndex up to, but excluding, endIndex.
func runProcesses(ctx context.Context, s *scenario, firstIndex, endIndex int) error {
	executablePath, err := os.Executable()
	if err != nil {
		return err
	}
	var processes, failingProcesses []*exec.Cmd
	for index := firstIndex; index < endIndex; index++ {
		process := newChildCommand(ctx, executablePath, append(os.Args[1:], "--process", strconv.Itoa(index))...)
		if processes = append(processes, process); s.getRole(index) == roleFailing {
			failingProcesses = append(failingProcesses, process)
		}
	}
	return runCommands(processes, func() {
		if len(failingProcesses) > 0 {
			pauseProcesses(ctx, s, failingProcesses)
		}
	})
}

// pauseProcesses stops the failing processes without closing their connections, as a power failure would.
// Even the dead ones continue after the load, to report which commits were acknowledged.
func pauseProcesses(ctx context.Context, s *scenario, failingProcesses []*exec.Cmd) {
	sendSignal := func(offset time.Duration, signal syscall.Signal) {
		_ = sleepUntil(ctx, s.getTime(offset)) // The end of ctx kills the failing processes.
		for _, command := range failingProcesses {
			_ = command.Process.Signal(signal) // A failing process that has exited has reported why.
		}
	}
	sendSignal(s.FailureOffset, syscall.SIGSTOP)
	if s.PauseDuration > 0 {
		sendSignal(s.FailureOffset+s.PauseDuration, syscall.SIGCONT)
	} else {
		sendSignal(s.Duration, syscall.SIGCONT)
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	return clock.Sleep(ctx, time.Until(deadline))
}
