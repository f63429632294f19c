package main

import (
	"fmt"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/platform/release"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func describeVersion() string {
	return fmt.Sprintf("picket %s (protocol %s, %s)", release.GetVersion(), strings.Join(wire.ListProtocols(), " or "), runtime.Version())
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release and the wire protocol version",
		Args:  cobra.NoArgs,
		Run:   func(command *cobra.Command, _ []string) { command.Println(describeVersion()) },
	}
}
