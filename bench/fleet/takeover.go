package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

func newTakeoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "takeover [-- FLAGS OF picket cluster up]",
		Short: "Measure, on a new cluster on this machine, how soon a second process commits to the databases of a stopped one",
	}
	b := addBuildFlag(command.Flags())
	databaseCount := command.Flags().Int("databases", 133, "number of databases")
	timeout := command.Flags().Duration("timeout", 13*time.Second, "how long the first process stays stopped; it must exceed the lease")
	command.RunE = func(command *cobra.Command, upFlags []string) error {
		return b.runWithLocalCluster(command.Context(), upFlags, func(c *cluster) error {
			result, err := measureTakeover(command.Context(), b, c, *databaseCount, *timeout)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Takeover      first commit after %.2f s, median %.2f s, last %.2f s; %d of %d databases verified\n",
				result.Takeover.FirstCommitSeconds, result.Takeover.MedianCommitSeconds, result.Takeover.LastCommitSeconds, result.VerifiedCount, *databaseCount)
			return err
		})
	}
	return command
}

// measureTakeover runs the "fleet load" of b, and so its Go driver, with one failing process.
func measureTakeover(ctx context.Context, b *build, c *cluster, databaseCount int, timeout time.Duration) (*report, error) {
	const setUpDuration, failureOffset = 3 * time.Second, 4 * time.Second
	outputDirectory := c.directory.GetPath("records")
	arguments := strings.Fields(fmt.Sprintf(
		"load --create --apps 1 --failing 1 --databases %d --small-rows 200 --medium-rows 200 --large-every 0 --wide-rate 0 --rate 50 --rate-skew 0 --start %d --idle %v --fail-at %v --duration %v",
		databaseCount, time.Now().Unix(), setUpDuration, failureOffset, failureOffset+timeout))
	if err := runQuietly(ctx, b.getPath("fleet"), append(arguments, "--config", c.getClientConfigPath(), "--output", outputDirectory)...); err != nil {
		return nil, err
	}
	r, err := loadRun([]string{outputDirectory})
	if err != nil {
		return nil, err
	}
	result := r.createReport(nil)
	if result.ProblemCount > 0 || result.Takeover == nil {
		return nil, fmt.Errorf("the takeover has %d problems: %q", result.ProblemCount, result.Problems)
	}
	return result, nil
}
