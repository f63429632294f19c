package engine

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/platform/paths"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

const (
	configParameter       = "config"
	groupCommitParameter  = "group_commit"
	lockTimeoutParameter  = "lock_timeout"
	ownerAddressParameter = "owner_address"
	reacquireParameter    = "reacquire"
	runAheadParameter     = "run_ahead"
	shareParameter        = "share"
	snapshotParameter     = "snapshot"
	takeoverParameter     = "takeover"
)

var (
	picketParameters = []string{configParameter, groupCommitParameter, lockTimeoutParameter, ownerAddressParameter, reacquireParameter, runAheadParameter, shareParameter, snapshotParameter, takeoverParameter}
	// foreignParameters reach the VFS although they are meant for another layer.
	// So do those of the Go drivers, which start with an underscore.
	foreignParameters = []string{
		// SQLite.
		"8_3_names", "cache", "exclusive", "immutable", "mode", "modeof", "nolock", "psow", "readonly_shm", "reserve", "vfs",
		"rbu_exclusive_checkpoint", "rbu_memory",
		// The arguments of Python's sqlite3.connect, which SQLAlchemy takes from the URI.
		"cached_statements", "check_same_thread", "detect_types", "isolation_level", "timeout", "uri",
	}
)

// OpenRequest holds a database name and its URI parameters.
type OpenRequest struct {
	Name       string
	Parameters url.Values
	Creates    bool
	IsReadOnly bool
	// ChangeOptions, unless it is nil, sets the options that no URI can select.
	ChangeOptions func(*quorum.OpenOptions)
	// isInDestructor marks an open that may follow the exit's release of the leases, because the exit waits for its caller.
	isInDestructor bool
	// manager, unless it is nil, replaces the config parameter.
	manager *volume.Manager
	// worker is nil unless the request is a worker's.
	worker *Worker
}

// FormatURI returns the URI with which SQLite opens the database.
func (request OpenRequest) FormatURI() string {
	// SQLite does not decode '+' as a space.
	return "file:" + url.PathEscape(request.Name) + "?" + strings.ReplaceAll(request.Parameters.Encode(), "+", "%20")
}

func (request OpenRequest) usesTakeover() bool {
	return request.Parameters.Get(takeoverParameter) == "1"
}

func (request OpenRequest) allowsReacquisition() bool {
	return request.Parameters.Get(reacquireParameter) == "1"
}

func (request OpenRequest) isReader() bool {
	return request.IsReadOnly || request.Parameters.Has(snapshotParameter)
}

func (request OpenRequest) getLockName() string {
	if !request.Parameters.Has(snapshotParameter) {
		return request.Name
	}
	return placement.GetSnapshotName(request.Name, request.Parameters.Get(snapshotParameter))
}

// recordError makes err the last error of the process, and returns it with the database's name.
func (request OpenRequest) recordError(err error) error {
	return setLastError(fmt.Errorf("open database %q: %w", request.Name, err))
}

// validateParameters refuses a parameter that no layer reads, because a misspelled config would select the default cluster.
func (request OpenRequest) validateParameters() error {
	if len(request.Parameters) == 0 && strings.HasPrefix(request.Name, "file:") {
		return errors.New("SQLite has taken the URI for a name, expected an open with SQLITE_OPEN_URI")
	}
	for _, key := range slices.Sorted(maps.Keys(request.Parameters)) {
		normalizedKey := strings.ToLower(strings.TrimLeft(key, "_"))
		switch {
		case slices.Contains(picketParameters, key):
			if count := len(request.Parameters[key]); count > 1 {
				return fmt.Errorf("the URI parameter %s occurs %d times, expected once", key, count)
			}
		case slices.Contains(picketParameters, normalizedKey):
			return fmt.Errorf("unknown URI parameter %q, expected %s", key, normalizedKey)
		case !strings.HasPrefix(key, "_") && !slices.Contains(foreignParameters, key):
			return fmt.Errorf("unknown URI parameter %q, expected %s, a parameter of SQLite, or one that starts with _",
				key, strings.Join(picketParameters, ", "))
		}
	}
	return nil
}

func (request OpenRequest) parseOptions() (quorum.OpenOptions, error) {
	options := quorum.OpenOptions{Creates: request.Creates}
	if err := wire.ValidateName(request.Name); err != nil {
		return options, err
	}
	for _, label := range request.Parameters[snapshotParameter] {
		if err := wire.ValidateLabel(label); err != nil {
			return options, err
		}
	}
	if text := request.Parameters.Get("immutable"); !request.Parameters.Has(snapshotParameter) && !slices.Contains([]string{"", "0", "no", "off", "false"}, strings.ToLower(text)) {
		return options, fmt.Errorf("immutable is %q without a snapshot, expected mode=ro: SQLite would never see a later commit", text)
	}
	if text := request.Parameters.Get(lockTimeoutParameter); text != "" {
		timeout, err := time.ParseDuration(text)
		if err != nil || timeout < 0 {
			return options, fmt.Errorf("lock_timeout is %q, expected a duration such as 30s", text)
		}
		options.LockTimeout = &timeout
	}
	return options, cmp.Or(request.validateParameters(), request.parseOwnerOptions(&options))
}

func (request OpenRequest) parseOwnerOptions(options *quorum.OpenOptions) error {
	takeover, address := request.Parameters.Get(takeoverParameter), request.Parameters.Get(ownerAddressParameter)
	options.RequestsHandover, options.OwnerAddress = takeover == "1", address
	if request.ChangeOptions != nil {
		request.ChangeOptions(options)
	}
	for _, key := range []string{groupCommitParameter, reacquireParameter, runAheadParameter, takeoverParameter} {
		if value := request.Parameters.Get(key); request.Parameters.Has(key) && value != "0" && value != "1" {
			return fmt.Errorf("%s is %q, expected 0 or 1", key, value)
		}
	}
	switch share := request.Parameters.Get(shareParameter); {
	case request.Parameters.Has(shareParameter) && share != config.ShareHost && share != config.ShareProcess:
		return fmt.Errorf("share is %q, expected host or process", share)
	case request.usesTakeover() && request.Parameters.Get("mode") == "ro":
		return errors.New("takeover=1 needs a connection that can write, but mode is ro")
	}
	return wire.ValidateOwnerAddress(address)
}

// findConfigPath returns the absolute path of client.json.
func (request OpenRequest) findConfigPath() (string, error) {
	path := request.Parameters.Get(configParameter)
	if !request.Parameters.Has(configParameter) {
		path = host.GetVariable(config.EnvironmentVariable)
	} else if path == "" {
		// An unset variable in a URI must not select the default cluster.
		return "", errors.New("the URI parameter config is empty, expected the path of client.json")
	}
	if path == "" {
		return "", errors.New("no configuration: set PICKET_CONFIG or the URI parameter config to the path of client.json")
	}
	return paths.MakeAbsolute(path)
}
