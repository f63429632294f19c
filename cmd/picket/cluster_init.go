package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// plannedNodeCount is the size to which a cluster with the default number of groups can grow, since that number never changes.
const plannedNodeCount = 120

func newClusterInitCommand(directory *string) *cobra.Command {
	var settings deployment.Settings
	var nodeTexts, monitorTexts []string
	command := &cobra.Command{
		Use:   "init --dir DIR --node SERVER... --monitor SERVER...",
		Short: "Write the configuration and certificates for real machines",
		Long: fmt.Sprintf(`Write the configuration and certificates of a new cluster to DIR.

A SERVER is %s, or @FILE with one server per line.
Nodes with the same HOST, or on the same kernel, are one failure domain; host=NAME overrides that.
With zone=NAME on every server, the cluster survives the loss of one of 3 or more zones, if two have several nodes.
A node's share of the data follows weight=N, by default the size of its disk in GiB.
The default port is %d for a node and %d for a monitor. Monitors also reach each other on
PORT+%d, and every server has its metrics on loopback at PORT+%d.`, deployment.ServerSyntax,
			deployment.DefaultNodePort, deployment.DefaultMonitorPort, deployment.PeerPortOffset, deployment.MetricsPortOffset),
		Example: `  picket cluster init --dir prod \
    --node 10.0.1.1,rack=a,data=/var/lib/picket/node --node 10.0.2.1,rack=b,data=/var/lib/picket/node \
    --node 10.0.3.1,rack=c,data=/var/lib/picket/node --monitor 10.0.1.1,data=/var/lib/picket/monitor \
    --monitor 10.0.2.1,data=/var/lib/picket/monitor --monitor 10.0.3.1,data=/var/lib/picket/monitor
  picket cluster init --dir prod --node @nodes.txt --monitor @monitors.txt`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			nodes, err := deployment.ParseServers(nodeTexts, deployment.DefaultNodePort)
			if err != nil {
				return err
			}
			monitors, err := deployment.ParseServers(monitorTexts, deployment.DefaultMonitorPort)
			if err != nil {
				return err
			}
			settings.InitialMap.GroupCount = cmp.Or(settings.InitialMap.GroupCount, deployment.ComputeGroupCount(max(len(nodes), plannedNodeCount)))
			if err := deployment.Directory(*directory).Create(settings, nodes, monitors); err != nil {
				return err
			}
			command.Printf(`Wrote the files of %d nodes and %d monitors to %s.
Give each machine NAME.json, certificates/NAME.* and certificates/authority.crt, and run
  picket node --config node-I.json     or     picket monitor --config monitor-I.json
Keep authority/ and certificates/admin.key secret.
`, len(nodes), len(monitors), *directory)
			return nil
		},
	}
	command.Flags().StringArrayVar(&nodeTexts, "node", nil, "a storage node's `SERVER`; on 3 or more hosts")
	command.Flags().StringArrayVar(&monitorTexts, "monitor", nil, "a monitor's `SERVER`; usually 3 or 5")
	addSettingsFlags(command.Flags(), &settings, fmt.Sprintf("32 per node, and at least %d", deployment.ComputeGroupCount(plannedNodeCount)))
	return command
}

func newClusterAddNodeCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:     "add-node --dir DIR " + deployment.ServerSyntax,
		Short:   "Write the configuration and certificate of one more node",
		Example: "  picket cluster add-node --dir prod 10.0.1.2,rack=a,data=/var/lib/picket/node",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			node, err := deployment.ParseServer(arguments[0], deployment.DefaultNodePort)
			if err != nil {
				return err
			}
			name, err := deployment.Directory(*directory).AddNode(node)
			if err == nil {
				command.Printf("Wrote %s. The node joins the cluster when it starts.\n", deployment.Directory(*directory).GetConfigPath(name))
			}
			return err
		},
	}
}

func newClusterAddClientCommand(directory *string) *cobra.Command {
	peer := transport.Peer{Role: transport.RoleClient}
	var isAdmin bool
	command := &cobra.Command{
		Use:     "add-client --dir DIR NAME",
		Short:   "Write the configuration and certificate of one more client",
		Example: "  picket cluster add-client --dir prod billing --prefix billing/",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("prefix") && peer.NamePrefix == "" {
				return errors.New("--prefix is empty; omit it to allow every database")
			}
			if isAdmin {
				peer.Role = transport.RoleAdmin
			}
			err := deployment.Directory(*directory).AddClient(arguments[0], peer)
			if err == nil {
				command.Printf("Wrote %s.\n", deployment.Directory(*directory).GetConfigPath(arguments[0]))
			}
			return err
		},
	}
	command.Flags().StringVar(&peer.NamePrefix, "prefix", "", "limit the client to names with this prefix; one that does not end with one of /-_.: allows that name and those below PREFIX/")
	command.Flags().BoolVar(&isAdmin, "admin", false, "give the certificate the admin role")
	command.Flags().BoolVar(&peer.IsReadOnly, "read-only", false, "allow only reads without the lease: mode=ro, snapshot=LABEL, lists and exports")
	command.MarkFlagsMutuallyExclusive("prefix", "admin")
	command.MarkFlagsMutuallyExclusive("read-only", "admin")
	return command
}
