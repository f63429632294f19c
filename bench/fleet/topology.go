package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// newChildCommand returns a process that shares this one's output and does not outlive it.
func newChildCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, path, arguments...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// topology describes the servers of a new cluster.
type topology struct {
	directory, picketPath string
	hosts, monitors       []string
	nodeCount, firstPort  int
	// zoneCount is 0 for a cluster without zones.
	zoneCount uint8
}

func addZoneFlag(command *cobra.Command, zoneCount *uint8) {
	command.Flags().Uint8Var(zoneCount, "zones", 0, "number of zones; host and monitor I are in zone I modulo that number (default none)")
}

// formatZone returns the option of `picket cluster init` for the host or monitor with index.
func (t *topology) formatZone(index int) string {
	if t.zoneCount == 0 {
		return ""
	}
	return fmt.Sprintf(",zone=zone-%d", index%int(t.zoneCount))
}

// writeConfiguration passes initFlags to `picket cluster init`.
func (t *topology) writeConfiguration(ctx context.Context, initFlags []string) error {
	if len(t.hosts) == 0 {
		return errors.New("--hosts is empty, expected at least one host")
	}
	// Each node gets as many groups as in the whole fleet, unless initFlags has another count.
	arguments := append([]string{"cluster", "init", "--dir", t.directory, "--groups", fmt.Sprint(deployment.ComputeGroupCount(t.nodeCount))}, initFlags...)
	for index := range t.nodeCount {
		hostIndex := index % len(t.hosts)
		// Each node emulates a host of the fleet, however few machines run them.
		arguments = append(arguments, "--node", fmt.Sprintf("%s:%d,rack=rack-%d,host=host-%d", t.hosts[hostIndex], t.firstPort+index/len(t.hosts), hostIndex%rackCount, index)+t.formatZone(hostIndex))
	}
	for index, monitor := range t.monitors {
		arguments = append(arguments, "--monitor", monitor+t.formatZone(index))
	}
	return runQuietly(ctx, t.picketPath, arguments...)
}

func newInitCommand() *cobra.Command {
	var t topology
	command := &cobra.Command{
		Use:   "init --dir DIR --hosts HOST,... --monitors HOST:PORT,... [-- FLAGS OF picket cluster init]",
		Short: "Write the configuration of --nodes storage nodes, spread over --hosts",
		RunE: func(command *cobra.Command, initFlags []string) error {
			return t.writeConfiguration(command.Context(), initFlags)
		},
	}
	flags := command.Flags()
	flags.StringVar(&t.directory, "dir", "", "`directory` for the configuration, which every machine needs a copy of")
	flags.StringVar(&t.picketPath, "picket", "picket", "`path` of the picket command")
	flags.StringSliceVar(&t.hosts, "hosts", nil, "storage machines; host i is in rack i modulo 10")
	flags.StringSliceVar(&t.monitors, "monitors", nil, "addresses of the monitors")
	flags.IntVar(&t.nodeCount, "nodes", 120, "number of storage nodes")
	flags.IntVar(&t.firstPort, "port", deployment.DefaultNodePort, "port of the first node on each host")
	addZoneFlag(command, &t.zoneCount)
	return command
}

// serverHost is a machine with the indexes of its nodes and monitors.
type serverHost struct {
	name    string
	indexes map[transport.Role][]int
}

// listHosts returns the hosts of the nodes in order, and then those that have only a monitor.
func listHosts(settings *config.Monitor) (hosts []serverHost, err error) {
	addServer := func(role transport.Role, index int, address string) {
		name, _, splitErr := net.SplitHostPort(address)
		hostIndex := slices.IndexFunc(hosts, func(host serverHost) bool { return host.name == name })
		if err = errors.Join(err, splitErr); hostIndex < 0 {
			hostIndex, hosts = len(hosts), append(hosts, serverHost{name, map[transport.Role][]int{}})
		}
		hosts[hostIndex].indexes[role] = append(hosts[hostIndex].indexes[role], index)
	}
	for index, node := range settings.InitialMap.Nodes {
		addServer(transport.RoleNode, index, node.Address)
	}
	for index, monitor := range settings.Monitors {
		addServer(transport.RoleMonitor, index, monitor.Address)
	}
	return hosts, err
}
