package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/wire"
)

// version is set for a release with -ldflags "-X main.version=VERSION".
var version string

func getVersion() string {
	if info, hasInfo := debug.ReadBuildInfo(); version == "" && hasInfo {
		return info.Main.Version
	}
	return version
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release and the wire protocol version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			command.Printf("picket %s (protocol %s, %s)\n", getVersion(), wire.Protocol, runtime.Version())
		},
	}
}
