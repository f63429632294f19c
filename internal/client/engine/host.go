package engine

import "os"

// Host describes the process in which the engine runs.
type Host struct {
	// GetVariable reads the environment.
	GetVariable func(name string) string
	// AreCallsDirect reports whether a call runs on SQLite's own thread.
	AreCallsDirect func() bool
	// CountLiteralURIs returns the number of local files that were refused because their names are Picket URIs.
	CountLiteralURIs func() uint64
	// IsAgent means that the connections belong to other processes.
	IsAgent bool
}

var host = Host{os.Getenv, func() bool { return false }, func() uint64 { return 0 }, false}

// SetHost replaces the default, which suits a program without SQLite. It must precede every other use of the package.
func SetHost(replacement Host) { host = replacement }

// BecomeAgent prepares the process for NewWorker. It must precede every open. lineageFile belongs to the engine from then on.
func BecomeAgent(claims ClaimStore, lineageFile *os.File) error {
	host.IsAgent, host.AreCallsDirect, serverClaims.store = true, func() bool { return false }, claims
	return savedLineages.restoreLineages(lineageFile)
}

// isAdministrative is set by BecomeAdministrative.
var isAdministrative bool

// BecomeAdministrative makes the process a command, which may open suspended and reserved databases, never hands over, and leaves the disk cache to the applications.
// It must precede every open.
func BecomeAdministrative() { isAdministrative = true }
