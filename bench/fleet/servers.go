package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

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

func newInitCommand() *cobra.Command {
	var directory, dataDirectory, picketPath string
	var hosts, monitors []string
	var nodeCount, rackCount, firstPort int
	command := &cobra.Command{
		Use:   "init --dir DIR --hosts HOST,... --monitors HOST:PORT,... [-- FLAGS OF picket cluster init]",
		Short: "Write the configuration of --nodes storage nodes, spread over --hosts",
		RunE: func(command *cobra.Command, initFlags []string) error {
			if len(hosts) == 0 || rackCount < 1 {
				return fmt.Errorf("--hosts is %q and --racks is %d, expected at least one of each", hosts, rackCount)
			}
			arguments := append([]string{"cluster", "init", "--dir", directory}, initFlags...)
			formatDataOption := func(role transport.Role, index int) string {
				return "data=" + filepath.Join(dataDirectory, deployment.GetServerName(role, index))
			}
			for index := range nodeCount {
				hostIndex := index % len(hosts)
				// Each node emulates a host of the fleet, however few machines run them.
				arguments = append(arguments, "--node", fmt.Sprintf("%s:%d,rack=rack-%d,host=host-%d,%s",
					hosts[hostIndex], firstPort+index/len(hosts), hostIndex%rackCount, index, formatDataOption(transport.RoleNode, index)))
			}
			for index, monitor := range monitors {
				arguments = append(arguments, "--monitor", monitor+","+formatDataOption(transport.RoleMonitor, index))
			}
			return newChildCommand(command.Context(), picketPath, arguments...).Run()
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "", "`directory` for the configuration, which every machine needs a copy of")
	flags.StringVar(&dataDirectory, "data", "", "`directory` for the servers' data on each host (default --dir)")
	flags.StringVar(&picketPath, "picket", "picket", "`path` of the picket command")
	flags.StringSliceVar(&hosts, "hosts", nil, "storage machines; host i is in rack i modulo --racks")
	flags.StringSliceVar(&monitors, "monitors", nil, "addresses of the monitors")
	flags.IntVar(&nodeCount, "nodes", 120, "number of storage nodes")
	flags.IntVar(&rackCount, "racks", 10, "number of storage racks")
	flags.IntVar(&firstPort, "port", deployment.DefaultNodePort, "port of the first node on each host")
	return command
}

func newServeCommand() *cobra.Command {
	var directory, host, picketPath string
	command := &cobra.Command{
		Use:   "serve --dir DIR --host HOST",
		Short: "Run the nodes and monitors of one host, without restarting any",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runServers(command.Context(), deployment.Directory(directory), host, picketPath)
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` that `fleet init` wrote")
	command.Flags().StringVar(&host, "host", "", "this machine's name in the configuration")
	command.Flags().StringVar(&picketPath, "picket", "picket", "`path` of the picket command")
	return command
}

// serverHost is a machine with the indexes of its nodes and monitors.
type serverHost struct {
	name    string
	indexes map[transport.Role][]int
}

// listHosts returns the hosts of the nodes in order, and then those that have only a monitor.
func listHosts(directory deployment.Directory) (hosts []serverHost, err error) {
	settings, err := config.Load[config.Monitor](directory.GetConfigPath(deployment.GetServerName(transport.RoleMonitor, 0)))
	if err != nil {
		return nil, err
	}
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

func runServers(ctx context.Context, directory deployment.Directory, host, picketPath string) error {
	hosts, err := listHosts(directory)
	if err != nil {
		return err
	}
	var servers []*exec.Cmd
	for _, own := range slices.DeleteFunc(hosts, func(other serverHost) bool { return other.name != host }) {
		for role, indexes := range own.indexes {
			for _, index := range indexes {
				command := newChildCommand(ctx, picketPath, string(role), "--config", directory.GetConfigPath(deployment.GetServerName(role, index)))
				command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, 10*time.Second
				servers = append(servers, command)
			}
		}
	}
	if len(servers) == 0 {
		return fmt.Errorf("%s has no server on --host %q", directory, host)
	}
	return runCommands(servers, func() {})
}

// runCommands starts commands, calls supervise, and waits for all of them.
func runCommands(commands []*exec.Cmd, supervise func()) error {
	for _, command := range commands {
		if err := command.Start(); err != nil {
			return err
		}
	}
	supervise()
	var errs []error
	for _, command := range commands {
		if err := command.Wait(); err != nil && !errors.Is(err, context.Canceled) {
			errs = append(errs, fmt.Errorf("%v: %w", command, err))
		}
	}
	return errors.Join(errs...)
}
