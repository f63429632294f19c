package main

import (
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
)

const (
	defaultLease      = 10 * time.Second
	defaultStripeSize = 4 << 20
	defaultShardCount = 8
)

func newClusterCommand() *cobra.Command {
	command := newParentCommand("cluster", "Run a local cluster, or write the configuration of a real one")
	command.Example = `  picket cluster up --dir /tmp/demo --detach
  picket cluster init --dir prod --node @nodes.txt --monitor @monitors.txt`
	var directory string
	command.PersistentFlags().StringVar(&directory, "dir", "", "`directory` of the cluster's files (required)")
	for _, subcommand := range []*cobra.Command{
		newClusterUpCommand(&directory),
		newClusterDownCommand(&directory),
		newClusterInitCommand(&directory),
		newClusterAddNodeCommand(&directory),
		newClusterAddClientCommand(&directory),
		newClusterRenewCommand(&directory),
		newClusterRevokeCommand(&directory),
	} {
		subcommand.Args = cobra.MatchAll(subcommand.Args, requireValue("--dir", &directory))
		command.AddCommand(subcommand)
	}
	return command
}

// sizeValue is a flag for a number of bytes, such as 65536 or 64KiB.
type sizeValue uint64

func (v *sizeValue) String() string { return humanize.IBytes(uint64(*v)) }

func (*sizeValue) Type() string { return "size" }

func (v *sizeValue) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	*v = sizeValue(size)
	return err
}

// addSettingsFlags defines the flags that `cluster up` and `cluster init` share.
func addSettingsFlags(flags *pflag.FlagSet, settings *deployment.Settings, groupCountDefault string) {
	initialMap, timeouts := &settings.InitialMap, &settings.Timeouts
	initialMap.StripeSize = defaultStripeSize
	flags.DurationVar((*time.Duration)(&initialMap.Lease), "lease", defaultLease, "time for which a silent owner keeps a database")
	flags.Var((*sizeValue)(&initialMap.StripeSize), "stripe-size", "size of a stripe, a multiple of 4KiB")
	flags.Uint8Var(&initialMap.ShardCount, "shards", defaultShardCount, "number of groups over which one database is striped")
	flags.Uint32Var(&initialMap.GroupCount, "groups", 0, "number of placement groups; choose 32 per node of the largest planned size (default "+groupCountDefault+")")
	flags.DurationVar((*time.Duration)(&timeouts.DownTimeout), "down-timeout", servertiming.DefaultDownTimeout, "silence after which a node is down")
	flags.DurationVar((*time.Duration)(&timeouts.PromoteTimeout), "promote-timeout", servertiming.DefaultPromoteTimeout,
		"silence after which standbys copy those of a node's stripes that lack a second replica")
	flags.DurationVar((*time.Duration)(&timeouts.LostTimeout), "lost-timeout", servertiming.DefaultLostTimeout,
		"silence after which other nodes replace a node in its groups")
}
