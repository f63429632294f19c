// Package sqlitevfs implements the SQLite VFS "picket" on top of volumes.
//
// Only the main database file is stored in the cluster. Rollback journals, the
// WAL and the WAL index are local, disappear with their last handle, and are
// never needed for recovery. The connections of one process share a Database,
// which holds the lease, and use SQLite's usual locks among themselves.
package sqlitevfs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/config"
	"github.com/pumice-fleetworks/picket/internal/quorum"
	"github.com/pumice-fleetworks/picket/internal/volume"
	"github.com/pumice-fleetworks/picket/internal/wire"
)

var errExiting = fmt.Errorf("%w: the process is exiting", quorum.ErrFailed)

// OpenRequest holds a database name and the URI parameters that concern Picket.
type OpenRequest struct {
	Name string
	// ConfigPath is the path of client.json. Nil means $PICKET_CONFIG.
	ConfigPath *string
	// LockTimeout is a duration such as "30s". Empty means the default policy.
	LockTimeout string
	Creates     bool
}

type databaseKey struct{ configPath, name string }

// registry holds the clusters and open databases of the process. Only opening
// and closing lock it.
type registry struct {
	mutex      sync.Mutex
	managers   map[string]*volume.Manager // By configuration path. They last as long as the process.
	databases  map[databaseKey]*Database
	processors processorScaler

	lastError    atomic.Pointer[error]
	failureCount atomic.Uint64
	// memoryBudget is the sum of the managers' budgets, in bytes.
	memoryBudget atomic.Int64
}

var processRegistry = registry{
	managers:  map[string]*volume.Manager{},
	databases: map[databaseKey]*Database{},
}

// Acquire returns the process's Database for request, taking the lease if
// necessary. It replaces a Database that has failed. The caller calls Release.
func Acquire(ctx context.Context, request OpenRequest) (*Database, error) {
	database, err := processRegistry.acquireDatabase(ctx, request)
	if err != nil {
		return nil, setLastError(fmt.Errorf("open database %q: %w", request.Name, err))
	}
	return database, nil
}

// GetLastError returns the most recent error of any database in the process, or nil.
func GetLastError() error {
	return loadError(&processRegistry.lastError)
}

// GetFailureCount returns the number of databases that have failed in the process.
func GetFailureCount() uint64 {
	return processRegistry.failureCount.Load()
}

func setLastError(err error) error {
	processRegistry.lastError.Store(&err)
	return err
}

func loadError(pointer *atomic.Pointer[error]) error {
	if err := pointer.Load(); err != nil {
		return *err
	}
	return nil
}

func (request OpenRequest) parseOptions() (databaseKey, quorum.OpenOptions, error) {
	options := quorum.OpenOptions{Creates: request.Creates}
	if err := wire.ValidateName(request.Name); err != nil {
		return databaseKey{}, options, err
	}
	if request.LockTimeout != "" {
		timeout, err := time.ParseDuration(request.LockTimeout)
		if err != nil || timeout < 0 {
			return databaseKey{}, options, fmt.Errorf("lock_timeout is %q, expected a duration such as 30s", request.LockTimeout)
		}
		options.LockTimeout = &timeout
	}
	var path string
	if request.ConfigPath == nil {
		path = getHostVariable(config.EnvironmentVariable)
	} else if path = *request.ConfigPath; path == "" {
		// An unset variable in a URI must not select the default cluster.
		return databaseKey{}, options, errors.New("the URI parameter config is empty, expected the path of client.json")
	}
	if path == "" {
		return databaseKey{}, options, errors.New("no configuration: set PICKET_CONFIG or the URI parameter config to the path of client.json")
	}
	path, err := filepath.Abs(path)
	return databaseKey{configPath: path, name: request.Name}, options, err
}

func (r *registry) acquireDatabase(ctx context.Context, request OpenRequest) (*Database, error) {
	key, options, err := request.parseOptions()
	if err != nil {
		return nil, err
	}
	manager, err := r.getManager(key.configPath)
	if err != nil {
		return nil, err
	}
	startTime, lockTimeout := time.Now(), options.LockTimeout
	for {
		database, isNew := r.addReference(key, options.LockTimeout != nil)
		if isNew {
			database.openVolume(ctx, manager, options)
			if database.openError != nil {
				return nil, database.openError
			}
			return database, nil
		}
		isUsable, err := database.waitForOpen(ctx)
		if isUsable {
			return database, nil
		}
		// The other connection may have given up on the owner sooner than this one would.
		isLocked := errors.Is(err, quorum.ErrLocked)
		waitsLonger := isLocked && database.hasLockTimeout && time.Since(startTime) < manager.GetDefaultLockTimeout()
		if lockTimeout != nil {
			options.LockTimeout = new(max(*lockTimeout-time.Since(startTime), 0))
			waitsLonger = isLocked && *options.LockTimeout > 0
		}
		if waitsLonger {
			err = nil
		}
		if err = errors.Join(err, database.Release()); err != nil {
			return nil, err
		}
	}
}

func (r *registry) getManager(configPath string) (*volume.Manager, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if manager := r.managers[configPath]; manager != nil {
		return manager, nil
	}
	clientConfig, err := config.LoadClient(configPath)
	if err != nil {
		return nil, err
	}
	logger := createLogger()
	client, err := quorum.Connect(clientConfig, logger)
	if err != nil {
		return nil, err
	}
	budget := int64(clientConfig.MemoryBudgetMiB) << 20
	r.memoryBudget.Add(cmp.Or(budget, volume.DefaultMemoryBudget))
	manager := volume.NewManager(client, volume.Options{MemoryBudget: budget, Logger: logger, TemporaryDirectory: getHostVariable("TMPDIR")})
	r.managers[configPath] = manager
	return manager, nil
}

// createLogger logs to stderr only if $PICKET_LOG names a level, because the streams belong to the host.
func createLogger() *slog.Logger {
	var level slog.Level
	if level.UnmarshalText([]byte(getHostVariable("PICKET_LOG"))) != nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
}

func (r *registry) addReference(key databaseKey, hasLockTimeout bool) (database *Database, isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	database = r.databases[key]
	if isNew = database == nil; isNew {
		database = newDatabase(key)
		database.hasLockTimeout = hasLockTimeout
		r.databases[key] = database
	}
	database.referenceCount++
	r.processors.addConnection()
	return database, isNew
}

// removeReference reports whether it removed the last one. It then fails
// database, so that a concurrent open waits for the release and starts again.
func (r *registry) removeReference(database *Database) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	database.referenceCount--
	r.processors.removeConnection()
	if database.referenceCount == 0 {
		database.setFailure(errClosed)
	}
	return database.referenceCount == 0
}

func (r *registry) removeDatabase(database *Database) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.databases[database.key] == database {
		delete(r.databases, database.key)
	}
}

func (r *registry) listDatabases() []*Database {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.databases))
}

// closeDatabases releases every lease at process exit. Other threads may still be using the databases.
func (r *registry) closeDatabases() {
	var group sync.WaitGroup
	for _, database := range r.listDatabases() {
		select {
		case <-database.opened:
			database.setFailure(errExiting)
			group.Go(func() { _ = database.closeVolume() }) // After a failure the lease expires by itself.
		default:
		}
	}
	group.Wait()
}
