package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/admin/top"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	minTopInterval      = 100 * time.Millisecond
	clearScreenSequence = "\x1b[H\x1b[2J"
)

type topOptions struct {
	rankCount          int
	namePrefix         string
	interval           time.Duration
	isWatching, isJSON bool
}

func newTopCommand(flags *globalFlags) *cobra.Command {
	var options topOptions
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest and the slowest databases and nodes",
		Long: `Show the busiest and the slowest databases and nodes, and what each database waits for.

A database's row covers the latest 2 s, as its owner has measured them. An idle database has no row.
The three WAIT columns are shares of that time. A node's row covers --interval.
A certificate with a prefix sees only its own databases.`,
		Example: `  picket top
  picket top --watch --prefix tenants/42
  picket top --json | jq '.slowest_databases[0].cause'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.rankCount < 1 || options.rankCount > wire.MaxRankCount {
				return fmt.Errorf("--limit is %d, expected 1 to %d", options.rankCount, wire.MaxRankCount)
			}
			if options.interval < minTopInterval {
				return fmt.Errorf("--interval is %v, expected at least %v", options.interval, minTopInterval)
			}
			err := runWithAdminClient(flags, func(client *adminClient) error {
				return options.printReports(command.Context(), client, command.OutOrStdout())
			})
			if options.isWatching && command.Context().Err() != nil {
				err = nil // An interrupt is the normal end.
			}
			return err
		},
	}
	command.Flags().IntVar(&options.rankCount, "limit", 10, "number of `rows` in each ranking")
	command.Flags().StringVar(&options.namePrefix, "prefix", "", "show only the databases whose names start with this `text`")
	command.Flags().DurationVar(&options.interval, "interval", wire.ActivityInterval, "time between two samples of the nodes")
	command.Flags().BoolVarP(&options.isWatching, "watch", "w", false, "repeat after each interval, until interrupted")
	command.Flags().BoolVar(&options.isJSON, "json", false, "print JSON; with --watch, one line for each report")
	return command
}

func (o *topOptions) printReports(ctx context.Context, client *adminClient, output io.Writer) error {
	previous, err := status.CollectActivity(ctx, client.network, client.settings, nil, wire.ActivityQuery{IncludesLatencies: true})
	if err != nil {
		return err
	}
	query := wire.ActivityQuery{IncludesLatencies: true, IncludesObservations: true, RankCount: uint16(o.rankCount), NamePrefix: o.namePrefix}
	for {
		if err := clock.Sleep(ctx, o.interval); err != nil {
			return err
		}
		current, err := status.CollectActivity(ctx, client.network, client.settings, previous.Map, query)
		if err != nil {
			return err
		}
		if err := o.printReport(output, top.BuildReport(previous, current, o.rankCount)); err != nil || !o.isWatching {
			return err
		}
		previous = current
	}
}

func (o *topOptions) printReport(output io.Writer, report *top.Report) error {
	switch {
	case o.isJSON && o.isWatching:
		return json.NewEncoder(output).Encode(report)
	case o.isJSON:
		return printJSON(output, report)
	}
	rows := formatTopReport(report)
	if o.isWatching {
		if rows = append(rows, ""); isTerminal(os.Stdout) {
			rows[0] = clearScreenSequence + rows[0]
		}
	}
	return printTable(output, rows)
}

func isTerminal(file *os.File) bool {
	_, err := unix.IoctlGetTermios(int(file.Fd()), unix.TCGETS)
	return err == nil
}
