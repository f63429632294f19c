// Command fleet is a stand-in for a fleet of storage nodes and application servers.
//
// Each subcommand is a fixed job on one machine. The machines coordinate only by
// their wall clocks, and write records that `fleet merge` or `fleet report` merges.
// See docs/performance.md and docs/scale.md.
package main

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "fleet", Short: "Run a stand-in for a fleet of storage nodes and application servers", SilenceUsage: true}
	root.AddCommand(newInitCommand(), newServeCommand(), newLoadCommand(), newObserveCommand(), newReportCommand(), newOpenCommand())
	root.AddCommand(newRunCommand(), newTakeoverCommand(), newMachineCommand(), newMergeCommand(), newWorkerCommand())
	root.AddCommand(newOverloadCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", " ")
	return encoder.Encode(value)
}
