package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/deployment"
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
	return &cobra.Command{
		Use:   "revoke --dir DIR NAME",
		Short: "Revoke the certificates of a client or an admin, and replace them",
		Long: `Revoke every certificate that has been issued with the role and prefix of NAME, and renew each name
that has them. The revocation is a line in DIR/certificates/authority.crt, which a server reads when it starts.`,
		Example: "  picket cluster revoke --dir prod billing",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			names, err := deployment.Directory(*directory).RevokeCertificates(arguments[0])
			if err == nil {
				command.Printf(`Renewed %s. The old certificates work until you finish these steps:
1. Install each new key and certificate where it is used.
2. Install certificates/authority.crt on every node and monitor.
3. Restart them one at a time.
`, strings.Join(names, ", "))
			}
			return err
		},
	}
}
