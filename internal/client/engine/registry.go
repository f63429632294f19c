package engine

import (
	"context"
	"crypto/sha256"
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

// ServerKey identifies a databaseKey in every agent, or within a process without one.
type ServerKey [16]byte

func (r *registry) computeServerKeyLocked(key databaseKey) ServerKey {
	var managerID any = fmt.Sprintf("%p", key.manager)
	for id, candidate := range r.keyrings {
		if candidate.manager == key.manager {
			managerID = id
		}
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q", managerID, key.name))
	return ServerKey(hash[:])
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
	// A handover takes more than one round trip. lock_timeout=0 then applies only to a database that another server has taken.
	hasZeroTimeout := usesTakeover && lockTimeout != nil && *lockTimeout == 0
	for {
		options.RequestsHandover = usesTakeover
		database, isNew, claim, err := r.addReference(key, &options, request.worker, hasZeroTimeout)
		if err != nil {
			return nil, err
		}
		if hasZeroTimeout {
			lockTimeout = options.LockTimeout
		}
		if isNew {
			options.NotifyHandoverRequest, options.NotifyFailure = database.notifyHandoverRequest, database.notifyLeaseFailure
			if isAdministrative {
				options.NotifyHandoverRequest = nil // A handover could precede the command's only transaction.
			}
			options.FinishesRecovery = host.IsAgent // A barrier outside the lineage would count as another server's.
			database.openVolume(ctx, func() (*volume.Volume, error) {
				if r.isExiting.Load() && !request.isInDestructor { // Otherwise closeDatabases finds database.
					return nil, errExiting
				}
				opened, err := manager.Open(ctx, key.name, options)
				if locked, isLocked := errors.AsType[*quorum.LockedError](err); isLocked && hasZeroTimeout && claim != nil && locked.Epoch == claim.Mark.Epoch {
					options.LockTimeout = nil // The lease is the server's own, as after a crash of its agent.
					return manager.Open(ctx, key.name, options)
				}
				return opened, err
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
	if isAdministrative {
		client.AllowAdministration()
	} else if clientConfig.CacheDirectory != "" {
		if options.DiskCache, err = createDiskCache(clientConfig, client); err != nil {
			client.Close()
			return nil, err
		}
	}
	r.memoryBudget.Add(budget)
	return volume.NewManager(client, options), nil
}

// addReference adapts the options of an open with takeover=1 to the server's claim, which it returns. worker is nil without an agent.
func (r *registry) addReference(key databaseKey, options *quorum.OpenOptions, worker *Worker, hasZeroTimeout bool) (database *Database, isNew bool, claim *Claim, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	database = r.databases[key]
	serverKey := r.computeServerKeyLocked(key)
	// An open that finds an ownership joins it, or comes here again after its close.
	if options.RequestsHandover && (database == nil || !database.isOpened()) {
		if claim, err = serverClaims.inheritClaim(worker.getClaimUse(serverKey)); err != nil {
			return nil, false, nil, err
		}
		options.RequestsHandover = claim == nil
	}
	if hasZeroTimeout {
		if options.LockTimeout = nil; claim != nil {
			options.LockTimeout = new(time.Duration(0))
		}
	}
	if isNew = database == nil; isNew {
		database = newDatabase(key)
		database.hasLockTimeout, database.requestsHandover = options.LockTimeout != nil, options.RequestsHandover
		database.ownerAddress, database.serverKey = options.OwnerAddress, serverKey
		r.databases[key] = database
	}
	database.referenceCount++
	return database, isNew, claim, nil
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
