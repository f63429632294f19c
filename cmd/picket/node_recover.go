package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/monitor/recovery"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const recoveryHelp = `
Afterwards a node starts only on the directory that it runs on now, or on an empty one.
Without --force the command changes nothing, and lists the databases that would be damaged.`

func newNodeAbandonCommand(flags *globalFlags) *cobra.Command {
	splitNames := func(arguments []string) (oldNames, abandonedNames []string) { return nil, arguments }
	return addRecoveryAction(flags, splitNames, &cobra.Command{
		Use:   "abandon NODE...",
		Short: "Stop waiting for disks that are gone for good (can lose commits)",
		Long: `Let the groups that wait continue from the disks of the running nodes.
Acknowledged commits that only other disks held are LOST. Use it only if those cannot be brought back.
Name every node that is down. A majority of each group must run, if necessary on empty directories.` + recoveryHelp,
		Example: "  picket node abandon node-1 node-2 --force --config admin.json",
	})
}

func newNodeAcceptCommand(flags *globalFlags) *cobra.Command {
	var absentNames []string
	splitNames := func(arguments []string) (oldNames, abandonedNames []string) { return arguments, absentNames }
	command := addRecoveryAction(flags, splitNames, &cobra.Command{
		Use:   "accept-old-disk NODE...",
		Short: "Continue from disks that were restored to an earlier state (can lose commits)",
		Long: `Continue from the disks of these nodes, although they were restored to an earlier state.
Acknowledged commits that no running node holds are LOST. Every node must run, or be named in --abandon.` + recoveryHelp,
		Example: "  picket node accept-old-disk node-0 node-1 node-2 --force --config admin.json",
	})
	command.Flags().StringSliceVar(&absentNames, "abandon", nil, "give up the disks of these stopped `nodes`, separated by commas")
	return command
}

func addRecoveryAction(flags *globalFlags, splitNames func(arguments []string) (oldNames, abandonedNames []string), command *cobra.Command) *cobra.Command {
	request := &wire.Recover{Token: rand.Uint64()}
	command.Args = requireArguments(1, math.MaxInt)
	command.Flags().BoolVar(&request.IsForced, "force", false, "accept the loss of data")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		oldNames, abandonedNames := splitNames(arguments)
		if request.OldNodes, err = parseNodeIDs(oldNames); err != nil {
			return err
		}
		if request.AbandonedNodes, err = parseNodeIDs(abandonedNames); err != nil {
			return err
		}
		return runWithAdminClient(flags, func(client *adminClient) error {
			switch report, err := recovery.AwaitReport(command.Context(), request, client.callLeader); {
			case err != nil:
				return err
			case !report.IsNeeded && len(request.OldNodes) == 0:
				return errors.New("giving up these disks would let no group continue, because none waits for them; nothing has changed")
			case !report.IsNeeded:
				command.Println("No group has more than one old or empty disk, so these nodes catch up by themselves. Nothing has changed.")
			case !request.IsForced:
				command.Print(formatRecoveryReport(report))
				return errors.New("continuing from the running nodes can LOSE ACKNOWLEDGED COMMITS. If no disk with later data can be brought back, add --force")
			default:
				command.Print("The cluster continues from the disks of the running nodes.\n", formatRecoveryReport(report))
			}
			return nil
		})
	}
	return command
}

func formatRecoveryReport(report *wire.RecoveryReport) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d groups are affected. Their databases may lack their last commits, and must be opened again.\n", len(report.AffectedGroups))
	if len(report.AbsentNodes) > 0 {
		fmt.Fprintf(&text, "Absent nodes, which can return only on empty directories: %s\n", placement.JoinNodeNames(report.AbsentNodes))
	}
	fmt.Fprintf(&text, "Databases and snapshots that lack a record or a shard: %d\n", len(report.DamagedNames))
	for _, lockName := range report.DamagedNames {
		if name, label, isSnapshot := placement.SplitSnapshotName(lockName); isSnapshot {
			fmt.Fprintf(&text, "  %q, snapshot %q\n", name, label)
		} else {
			fmt.Fprintf(&text, "  %q\n", name)
		}
	}
	text.WriteString("After the recovery, `picket db check` also finds other damage.\n")
	return text.String()
}
