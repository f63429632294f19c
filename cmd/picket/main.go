// Command picket runs and operates a Picket cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// globalFlags holds the flags that every subcommand accepts.
type globalFlags struct {
	// configPath is empty if the command should read $PICKET_CONFIG.
	configPath string
}

// exitCode is the error of a command that has already printed its result and
// only needs to set the exit status.
type exitCode int

func (c exitCode) Error() string { return fmt.Sprintf("exit status %d", int(c)) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "picket",
		Short: "Store SQLite databases in a replicated, fenced object store",
		Example: `  picket cluster up --dir /tmp/demo --detach
  export PICKET_CONFIG=/tmp/demo/client.json
  picket status
  picket cluster down --dir /tmp/demo`,
		Version:       describeVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetOut(os.Stdout)
	root.SetVersionTemplate("{{.Version}}\n")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	flags := &globalFlags{}
	root.PersistentFlags().StringVar(&flags.configPath, "config", "", "configuration `file` (default $PICKET_CONFIG)")
	root.AddCommand(
		newClusterCommand(),
		newNodeCommand(flags),
		newMonitorCommand(flags),
		newStatusCommand(flags),
		newTopCommand(flags),
		newDatabaseCommand(flags),
		newSnapshotCommand(flags),
		newSQLCommand(flags),
		newLimitCommand(flags),
		newBackupCommand(flags),
		newBenchCommand(flags),
		newAgentCommand(),
		newVersionCommand(),
	)
	return root
}

// newParentCommand returns a command that only groups subcommands, and rejects an unknown one.
func newParentCommand(name, description string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}

// requireArguments is cobra.RangeArgs with the usage line in its error.
func requireArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minCount || len(arguments) > maxCount {
			return fmt.Errorf("argument count is %d; usage: %s", len(arguments), command.UseLine())
		}
		return nil
	}
}

// requireValue rejects an invocation in which the flag that sets value is missing or empty.
func requireValue(flagName string, value *string) cobra.PositionalArgs {
	return func(command *cobra.Command, _ []string) error {
		if *value == "" {
			return fmt.Errorf("%s is required; see `%s --help`", flagName, command.CommandPath())
		}
		return nil
	}
}

// newLogger returns the structured logger of a server process.
func newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	err := newRootCommand().ExecuteContext(ctx)
	if code, isExitCode := errors.AsType[exitCode](err); isExitCode {
		os.Exit(int(code))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "picket:", err)
		os.Exit(1)
	}
}
