// Package release names the release of the running program.
package release

import "runtime/debug"

// version is set by packaging/build.sh, with the linker's flag -X.
var version string

// GetVersion returns the release, or for any other build the version that Go has derived from the repository.
func GetVersion() string {
	if info, hasInfo := debug.ReadBuildInfo(); version == "" && hasInfo {
		return info.Main.Version
	}
	return version
}
