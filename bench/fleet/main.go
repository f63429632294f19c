// Command fleet measures a new cluster of storage nodes under the load of many application processes.
//
// "fleet run" does so on one machine. On several, each runs "fleet machine". They coordinate only by
// their wall clocks, and write records that "fleet report" merges. See docs/performance.md and docs/scale.md.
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
	root := &cobra.Command{Use: "fleet", Short: "Measure a new cluster under the load of many application processes", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newInitCommand(), newMachineCommand(), newReportCommand(), newLoopbackCommand(), newOverloadCommand(), newOpenCommand(), newNodeCommand(), newWorkerCommand())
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
