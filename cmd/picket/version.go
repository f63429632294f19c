package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// version is set for a release with -ldflags "-X main.version=VERSION".
var version string

func describeVersion() string {
	release := version
	if info, hasInfo := debug.ReadBuildInfo(); release == "" && hasInfo {
		release = info.Main.Version
	}
	return fmt.Sprintf("picket %s (protocol %s, %s)", release, strings.Join(wire.ListProtocols(), " or "), runtime.Version())
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release and the wire protocol version",
		Args:  cobra.NoArgs,
		Run:   func(command *cobra.Command, _ []string) { command.Println(describeVersion()) },
	}
}
