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
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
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
	clusterMap, err := fetchClusterMap(command.Context(), settings)
	if err != nil {
		return err
	}
	endpoints := listServerEndpoints(settings, clusterMap)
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
	hasConfirmed := map[transport.Endpoint]bool{}
	for index, endpoint := range endpoints {
		hasConfirmed[endpoint] = errs[index] == nil
	}
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	if len(errs) == len(endpoints) {
		return fmt.Errorf("no server has confirmed the revocation, so repeat the command when one is reachable:\n%w", errors.Join(errs...))
	}
	if !isRevocationEnforced(settings, clusterMap, hasConfirmed) {
		return fmt.Errorf("only %d of %d servers have stored the revocation, so the others could still serve the key. "+
			"Repeat the command when a majority of the monitors, or of each group, is reachable:\n%w", len(endpoints)-len(errs), len(endpoints), errors.Join(errs...))
	}
	command.Printf("%d of %d servers have stored the revocation and enforce it.\n", len(endpoints)-len(errs), len(endpoints))
	if len(errs) > 0 {
		command.Printf("The others receive it when they next connect to one of those:\n%v\n", errors.Join(errs...))
	}
	return nil
}

// isRevocationEnforced reports whether the servers that have not confirmed are too few to serve a database. A restarted node
// needs a majority of the monitors, and every transaction a majority of a group. clusterMap may be nil.
func isRevocationEnforced(settings *config.Client, clusterMap *placement.Map, hasConfirmed map[transport.Endpoint]bool) bool {
	hasUnconfirmedMajority := func(endpoints []transport.Endpoint) bool {
		count := len(endpoints)
		return count == 0 || 2*len(slices.DeleteFunc(endpoints, func(endpoint transport.Endpoint) bool { return hasConfirmed[endpoint] })) > count
	}
	return !hasUnconfirmedMajority(settings.ListMonitorEndpoints()) || clusterMap != nil && !slices.ContainsFunc(clusterMap.Groups, func(group *placement.Group) bool {
		var endpoints []transport.Endpoint
		for _, member := range group.Members {
			endpoints = append(endpoints, transport.GetNodeEndpoint(clusterMap.GetNode(member.Node)))
		}
		return hasUnconfirmedMajority(endpoints)
	})
}

// fetchClusterMap returns nil if no server has a map.
func fetchClusterMap(ctx context.Context, settings *config.Client) (clusterMap *placement.Map, err error) {
	network, err := settings.NewNetwork()
	if err != nil {
		return nil, err
	}
	defer network.Close()
	if cluster, err := status.Collect(ctx, network, settings); err == nil {
		clusterMap = cluster.Map
	}
	return clusterMap, nil
}

// listServerEndpoints returns the monitors and the nodes of clusterMap, or without a map those of settings.
func listServerEndpoints(settings *config.Client, clusterMap *placement.Map) []transport.Endpoint {
	endpoints := settings.ListMonitorEndpoints()
	if clusterMap == nil {
		return append(endpoints, settings.ListNodeEndpoints()...)
	}
	for _, node := range clusterMap.Nodes {
		if node.Address != "" {
			endpoints = append(endpoints, transport.GetNodeEndpoint(&node))
		}
	}
	return endpoints
}
