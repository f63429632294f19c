package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func newClusterRenewCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "renew --dir DIR [NAME...]",
		Short: "Replace certificates with new ones for the same identities",
		Long: `Replace the key and certificate of each NAME, or of every name in DIR/certificates.
Running processes use the new files for new connections, without a restart.
The old certificates stay valid; after a leak, use "picket cluster revoke".`,
		Example: "  picket cluster renew --dir prod node-0 client",
		Args:    cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			names, err := deployment.Directory(*directory).RenewCertificates(arguments)
			if err == nil {
				command.Printf("Renewed %s.\n", strings.Join(names, ", "))
			}
			return err
		},
	}
}

func newClusterRevokeCommand(directory *string) *cobra.Command {
	var keepsCurrent bool
	command := &cobra.Command{
		Use:   "revoke --dir DIR NAME",
		Short: "End the access of the keys of a client, admin, node or monitor",
		Long: `Revoke every certificate that has been issued for NAME, and write a new key and certificate to
DIR/certificates. The servers close the connections of the revoked keys at once, and refuse new ones.
A server that is down receives the revocation from the others when it returns.`,
		Example: "  picket cluster revoke --dir prod billing",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			files := deployment.Directory(*directory)
			settings, err := config.LoadClient(files.GetConfigPath(deployment.AdminName))
			if err != nil {
				return err
			}
			names, revocations, err := files.RevokeCertificates(arguments[0], keepsCurrent)
			if err != nil {
				return err
			}
			if len(names) > 0 {
				command.Printf("Renewed %s. Install each new key and certificate where it is used.\n", strings.Join(names, ", "))
			}
			return publishRevocations(command, settings, &wire.Revocations{Encoded: revocations.Encode()})
		},
	}
	command.Flags().BoolVar(&keepsCurrent, "keep-current", false, "revoke only the certificates from before the last \"cluster renew\" of NAME")
	return command
}

// publishRevocations sends request to every server, and prints which of them have confirmed it.
func publishRevocations(command *cobra.Command, settings *config.Client, request *wire.Revocations) error {
	endpoints, err := listServerEndpoints(command.Context(), settings)
	if err != nil {
		return err
	}
	tlsConfig, err := settings.LoadTLS()
	if err != nil {
		return err
	}
	// This client accepts a server whose own key is revoked, because that server must refuse the key too.
	network := transport.NewClient(tlsConfig, transport.ClientOptions{AddressOverrides: settings.AddressOverrides})
	defer network.Close()
	errs := make([]error, len(endpoints))
	var calls sync.WaitGroup
	for index, endpoint := range endpoints {
		calls.Go(func() {
			if _, err := transport.Call(command.Context(), network, endpoint, transport.ClassControl, request); err != nil {
				errs[index] = fmt.Errorf("%s: %w", endpoint.Address, err)
			}
		})
	}
	calls.Wait()
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	if len(errs) == len(endpoints) {
		return fmt.Errorf("no server has confirmed the revocation, so repeat the command when one is reachable:\n%w", errors.Join(errs...))
	}
	command.Printf("%d of %d servers have stored the revocation and enforce it.\n", len(endpoints)-len(errs), len(endpoints))
	if len(errs) > 0 {
		command.Printf("The others receive it when they next connect to one of those:\n%v\n", errors.Join(errs...))
	}
	return nil
}

// listServerEndpoints returns the monitors and the nodes of the cluster map, or without a map those of settings.
func listServerEndpoints(ctx context.Context, settings *config.Client) ([]transport.Endpoint, error) {
	network, err := settings.NewNetwork()
	if err != nil {
		return nil, err
	}
	defer network.Close()
	nodes := settings.ListNodeEndpoints()
	if cluster, err := status.Collect(ctx, network, settings); err == nil {
		nodes = nil
		for _, node := range cluster.Map.Nodes {
			if node.Address != "" {
				nodes = append(nodes, transport.GetNodeEndpoint(&node))
			}
		}
	}
	return append(settings.ListMonitorEndpoints(), nodes...), nil
}
