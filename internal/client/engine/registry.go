package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

// exitOpenTimeout is how long an exit waits for an open in flight. A longer one waits for another owner, or for the cluster.
const exitOpenTimeout = 2 * time.Second

var errExiting = fmt.Errorf("%w: the process is exiting", quorum.ErrFailed)

type databaseKey struct {
	manager *volume.Manager
	name    string
}

// registry holds the clusters and open databases of the process. Only opening,
// closing and the transactions of the agent's readers lock it.
type registry struct {
	mutex sync.Mutex
	// The managers last as long as the process. The paths of equal configurations share
	// one, so that the process does not compete with itself for a lease.
	managersByPath        map[string]*volume.Manager
	managersByFingerprint map[string]*volume.Manager
	configs               map[*volume.Manager]*config.Client
	// keyrings replaces those three in the agent.
	keyrings  map[keyringID]*keyring
	databases map[databaseKey]*Database

	// lostDatabases has the key of each database that the process opened with takeover=1, and then lost to another
	// owner. The parameter has no effect for them, because a pool or a framework would reconnect with the same URI.
	// The value is nil, or a Database that has released its lease for a handover and may regain it.
	// The agent has only the latter; see worker_takeovers.go.
	lostDatabases sync.Map
	// unreleasedDatabases is the ownedClaim of a process without an agent. It has the key of each database whose last ownership
	// with takeover=1 has ended without a deliberate release.
	unreleasedDatabases sync.Map

	isExiting    atomic.Bool
	failureCount atomic.Uint64
	// memoryBudget is the sum of the managers' budgets, in bytes.
	memoryBudget atomic.Int64
}

var processRegistry = registry{
	managersByPath:        map[string]*volume.Manager{},
	managersByFingerprint: map[string]*volume.Manager{},
	configs:               map[*volume.Manager]*config.Client{},
	keyrings:              map[keyringID]*keyring{},
	databases:             map[databaseKey]*Database{},
}

// Acquire returns the process's Database for request, taking the lease if
// necessary. It replaces a Database that has failed. The caller calls Release.
func Acquire(ctx context.Context, request OpenRequest) (*Database, error) {
	database, err := processRegistry.acquireDatabase(ctx, request)
	if err != nil {
		return nil, request.recordError(addContextError(ctx, err))
	}
	return database, nil
}

// GetFailureCount returns a number that rises whenever a database or a connection of the process may have failed.
func GetFailureCount() uint64 {
	return processRegistry.failureCount.Load()
}

func loadError(pointer *atomic.Pointer[error]) error {
	if err := pointer.Load(); err != nil {
		return *err
	}
	return nil
}

// FindOwner returns the error that the owner of the database of request gives to other processes, or nil if it has no owner.
func FindOwner(ctx context.Context, request OpenRequest) (*quorum.LockedError, error) {
	manager, _, err := processRegistry.resolveRequest(request)
	if err != nil {
		return nil, err
	}
	return manager.FindOwner(ctx, request.Name)
}

func (r *registry) resolveRequest(request OpenRequest) (*volume.Manager, quorum.OpenOptions, error) {
	options, err := request.parseOptions()
	if err != nil || request.manager != nil {
		return request.manager, options, err
	}
	configPath, err := request.findConfigPath()
	if err != nil {
		return nil, options, err
	}
	manager, err := r.getManager(configPath)
	return manager, options, err
}

func (r *registry) acquireDatabase(ctx context.Context, request OpenRequest) (*Database, error) {
	manager, options, err := r.resolveRequest(request)
	if err == nil && request.manager == nil && request.Parameters.Get(shareParameter) == config.ShareHost {
		err = errors.New("share=host needs a configuration that is a readable regular file")
	}
	if err != nil {
		return nil, requestError{err}
	}
	key := databaseKey{manager, request.Name}
	if request.isReader() {
		return openReader(ctx, key, request.getLockName())
	}
	startTime, lockTimeout, usesTakeover := time.Now(), options.LockTimeout, options.RequestsHandover
	// A handover takes more than one round trip. lock_timeout=0 then applies once the process has lost the database.
	if usesTakeover && lockTimeout != nil && *lockTimeout == 0 && !r.hasLostDatabase(key, request.worker) {
		options.LockTimeout, lockTimeout = nil, nil
	}
	for {
		options.RequestsHandover = usesTakeover
		database, isNew := r.addReference(key, &options, request.worker)
		if usesTakeover {
			database.handover.usesTakeover.Store(true)
		}
		if isNew {
			options.NotifyHandoverRequest, options.NotifyFailure = database.notifyHandoverRequest, database.notifyLeaseFailure
			options.FinishesRecovery = host.IsAgent // A barrier outside the lineage would count as another server's.
			database.openVolume(ctx, func() (*volume.Volume, error) {
				if r.isExiting.Load() && !request.isInDestructor { // Otherwise closeDatabases finds database.
					return nil, errExiting
				}
				return manager.Open(ctx, key.name, options)
			})
			if database.openError != nil {
				return nil, database.openError
			}
			return database, nil
		}
		if err := database.awaitPendingOpen(ctx, lockTimeout, startTime); err != nil {
			return nil, errors.Join(err, database.releaseWithContext(ctx))
		}
		isUsable, err := database.waitForOpen(ctx)
		if isUsable {
			return database, nil
		}
		// The other connection may have given up on the owner sooner than this one would.
		isLocked := errors.Is(err, quorum.ErrLocked)
		waitsLonger := isLocked && (database.hasLockTimeout || options.RequestsHandover && !database.requestsHandover) &&
			time.Since(startTime) < manager.GetDefaultLockTimeout()
		if lockTimeout != nil {
			options.LockTimeout = new(max(*lockTimeout-time.Since(startTime), 0))
			waitsLonger = isLocked && *options.LockTimeout > 0
		}
		if waitsLonger {
			err = nil
		}
		if err = errors.Join(err, database.releaseWithContext(ctx)); err != nil {
			return nil, err
		}
	}
}

func (r *registry) getManager(configPath string) (*volume.Manager, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if manager := r.managersByPath[configPath]; manager != nil {
		return manager, nil
	}
	return r.loadManagerLocked(configPath)
}

func (r *registry) loadManagerLocked(configPath string) (*volume.Manager, error) {
	clientConfig, err := config.LoadClient(configPath)
	if err != nil {
		return nil, err
	}
	fingerprint, err := clientConfig.LoadFingerprint()
	if err != nil {
		return nil, err
	}
	r.refreshFingerprintsLocked()
	manager := r.managersByFingerprint[fingerprint]
	if manager == nil {
		if manager, err = r.createManager(clientConfig, configPath); err != nil {
			return nil, err
		}
		r.configs[manager] = clientConfig
	}
	r.managersByPath[configPath], r.managersByFingerprint[fingerprint] = manager, manager
	return manager, nil
}

// refreshFingerprintsLocked follows renewals and revocations, which replace the credential files that a manager uses.
func (r *registry) refreshFingerprintsLocked() {
	for manager, clientConfig := range r.configs {
		if fingerprint, err := clientConfig.LoadFingerprint(); err == nil && r.managersByFingerprint[fingerprint] == nil {
			r.managersByFingerprint[fingerprint] = manager
		}
	}
}

func (r *registry) createManager(clientConfig *config.Client, configPath string) (*volume.Manager, error) {
	budget, maxCacheSize, err := fitBudget(int64(clientConfig.MemoryBudgetMiB) << 20)
	if err != nil {
		return nil, err
	}
	logger := GetLogger()
	client, err := quorum.ConnectForCallers(clientConfig, configPath, logger, host.AreCallsDirect())
	if err != nil {
		return nil, err
	}
	options := volume.Options{MemoryBudget: budget, MaxCacheSize: maxCacheSize, SharesCache: host.IsAgent, Logger: logger, TemporaryDirectory: host.GetVariable("TMPDIR")}
	options.HasFixedCache = !hasAddressSpace(budget + hostAddressSpace)
	if clientConfig.CacheDirectory != "" {
		if options.DiskCache, err = createDiskCache(clientConfig); err != nil {
			client.Close()
			return nil, err
		}
	}
	r.memoryBudget.Add(budget)
	return volume.NewManager(client, options), nil
}

// hasLostDatabase reports whether takeover=1 has no effect for key. worker is nil without an agent.
func (r *registry) hasLostDatabase(key databaseKey, worker *Worker) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hasLostDatabaseLocked(key, worker)
}

func (r *registry) hasLostDatabaseLocked(key databaseKey, worker *Worker) bool {
	if worker == nil {
		_, isLost := r.lostDatabases.Load(key)
		_, isUnreleased := r.unreleasedDatabases.Load(key)
		return isLost || isUnreleased
	}
	if database := r.databases[key]; database != nil && database.isOpened() { // The open joins it, or asks again after its close.
		return false
	}
	return worker.inheritClaim(key.name, lostClaim) || worker.inheritClaim(key.name, ownedClaim)
}

// addReference also clears options.RequestsHandover for a database that the process has lost.
func (r *registry) addReference(key databaseKey, options *quorum.OpenOptions, worker *Worker) (database *Database, isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	options.RequestsHandover = options.RequestsHandover && !r.hasLostDatabaseLocked(key, worker)
	database = r.databases[key]
	if isNew = database == nil; isNew {
		database = newDatabase(key)
		database.hasLockTimeout, database.requestsHandover = options.LockTimeout != nil, options.RequestsHandover
		database.ownerAddress = options.OwnerAddress
		r.databases[key] = database
	}
	database.referenceCount++
	return database, isNew
}

// removeReference reports whether it removed the last one. It then fails
// database, so that a concurrent open waits for the release and starts again.
func (r *registry) removeReference(database *Database) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	database.referenceCount--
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

func (r *registry) listOpenedDatabases() []*Database {
	return slices.DeleteFunc(r.listDatabases(), func(d *Database) bool { return !d.isOpened() })
}

// findDatabase returns nil unless the process has or awaits the lease.
func (r *registry) findDatabase(key databaseKey) *Database {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.databases[key]
}

// closeDatabases releases every lease at process exit. Other threads may still be using the databases.
func (r *registry) closeDatabases() {
	r.isExiting.Store(true)
	var group sync.WaitGroup
	for _, database := range r.listDatabases() {
		group.Go(func() {
			select {
			case <-database.opened:
				database.setFailure(errExiting)
				_ = database.closeVolume() // After a failure the lease expires by itself.
			case <-time.After(exitOpenTimeout):
			}
		})
	}
	group.Wait()
}
