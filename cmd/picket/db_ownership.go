package main

import (
	"context"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/ownership"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

const evictionHelp = `
The owner gets 1 s to finish its transaction, and is then evicted. One that does not respond costs up to one more lease, 10 s by default.
Exit status: 0 if every database succeeded, otherwise 1. A failed command can be repeated.`

// bindController returns a cobra RunE that is connected to the cluster for the duration of action.
func (f *databaseFlags) bindController(action func(*cobra.Command, *ownership.Controller, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		configuration, err := config.LoadClient(f.configPath)
		if err != nil {
			return err
		}
		controller, err := ownership.Connect(configuration)
		if err != nil {
			return err
		}
		defer controller.Close()
		if err := action(command, controller, arguments); err != nil {
			return explainError(err)
		}
		return nil
	}
}

// runForNames applies operation to all names at once. successVerb starts the line of each success.
func (f *databaseFlags) runForNames(command *cobra.Command, names []string, successVerb string, operation func(context.Context, string) error) error {
	return f.reportResults(command, names, ownership.RunInParallel(command.Context(), names, operation), successVerb)
}

func newMoveCommand(flags *databaseFlags) *cobra.Command {
	var address string
	command := &cobra.Command{
		Use:   "move NAME... --to ADDRESS",
		Short: "Take databases from their owners, and reserve them for another application",
		Long: `Take databases from their owners, and reserve them for one lease for the application that opens them with owner_address=ADDRESS.
Nothing changes for a database that this application owns.` + evictionHelp,
		Example: "  picket db move orders --to app-7:8080",
		Args:    requireArguments(1, math.MaxInt),
		RunE: flags.bindController(func(command *cobra.Command, controller *ownership.Controller, names []string) error {
			return flags.runForNames(command, names, "Moved", func(ctx context.Context, name string) error { return controller.MoveDatabase(ctx, name, address) })
		}),
	}
	command.Flags().StringVar(&address, "to", "", "the owner_address of the next owner")
	cobra.CheckErr(command.MarkFlagRequired("to"))
	return command
}

func newEvictCommand(flags *databaseFlags) *cobra.Command {
	var address string
	command := &cobra.Command{
		Use:     "evict NAME... | --owner ADDRESS [NAME...]",
		Short:   "End the ownership of databases, or of all that one application has",
		Long:    "End the ownership of databases. The owner's connections fail, and any process can then open the databases." + evictionHelp,
		Example: "  picket db evict orders\n  picket db evict --owner app-7:8080",
		Args: func(command *cobra.Command, names []string) error {
			if command.Flags().Changed("owner") {
				return nil
			}
			return requireArguments(1, math.MaxInt)(command, names)
		},
		RunE: flags.bindController(func(command *cobra.Command, controller *ownership.Controller, names []string) (err error) {
			if !command.Flags().Changed("owner") {
				return flags.runForNames(command, names, "Evicted the owner of", controller.EvictOwner)
			}
			isListed := len(names) == 0
			if isListed {
				if names, err = controller.ListOwnedDatabases(command.Context(), address); err != nil {
					return err
				}
			}
			if len(names) == 0 {
				command.PrintErrf("picket: no database has an owner with the address %q\n", address)
			}
			return flags.runForNames(command, names, fmt.Sprintf("Evicted %q from", address), func(ctx context.Context, name string) error {
				err := controller.EvictAddress(ctx, name, address)
				if isListed { // Another owner has taken the database since the listing.
					return ownership.IgnoreSparedOwner(err)
				}
				return err
			})
		}),
	}
	command.Flags().StringVar(&address, "owner", "", "evict only the application with this owner_address; without a NAME, from all its databases")
	return command
}

func newSuspendCommand(flags *databaseFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "suspend NAME...",
		Short: "Evict the owners of databases, and refuse applications until they are resumed",
		Long: `Evict the owners of databases, and refuse applications' opens and read transactions, also with mode=ro.
The other commands and the backup continue.` + evictionHelp,
		Example: "  picket db suspend orders",
		Args:    requireArguments(1, math.MaxInt),
		RunE: flags.bindController(func(command *cobra.Command, controller *ownership.Controller, names []string) error {
			return flags.runForNames(command, names, "Suspended", controller.SuspendDatabase)
		}),
	}
}

func newResumeCommand(flags *databaseFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "resume NAME...",
		Short:   "Let applications open suspended databases again",
		Example: "  picket db resume orders",
		Args:    requireArguments(1, math.MaxInt),
		RunE: flags.bindController(func(command *cobra.Command, controller *ownership.Controller, names []string) error {
			return flags.runForNames(command, names, "Resumed", controller.ResumeDatabase)
		}),
	}
}
