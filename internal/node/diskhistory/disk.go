package diskhistory

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumice-fleetworks/picket/internal/node/catchup"
	"github.com/pumice-fleetworks/picket/internal/node/logstore"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/disk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Options configure a Disk.
type Options struct {
	ClusterID string
	NodeID    placement.NodeID
	// BootID is that of the process. It is random, and not 0.
	BootID uint64
	// WatermarkMemory is the memory that the node's previous process has used, if the machine still has it. It may be nil.
	WatermarkMemory *WatermarkMemory
	Logger          *slog.Logger
	// OnOldDisk is called when IsOld becomes true. It must not block.
	OnOldDisk func()
}

// Disk is what one process knows about its data directory. It is safe for concurrent use, and answers four questions:
//
//   - Is it this node's? Open checks the identity, and that all stores belong together.
//   - Is it of the monitors' history? The Tracker decides that, and has the State.
//   - Has it lost writes? CheckPosition compares it with what the monitors and each Witness have heard.
//   - Has it provably lost none? HasProvenCopy relies on the watermark of the previous process.
type Disk struct {
	*Tracker
	// Witness has the positions of other nodes.
	Witness Witness

	options   Options
	startTime time.Time
	locks     *logstore.Store
	// shards is nil until StartChecks.
	shards atomic.Pointer[shardstore.Store]

	// storedWatermark is the one that the disk held at the start.
	storedWatermark catchup.Watermark
	// hasWatermark is set once this process has written options.WatermarkMemory.
	hasWatermark atomic.Bool

	isOld, hasLostCommit atomic.Bool
	// incarnationLock is held during BeginIncarnation, which waits for the disk.
	incarnationLock chan struct{}
	// mutex guards reported.
	mutex    sync.Mutex
	reported wire.DiskPosition
}

// Open returns a Disk in the state Unverified. It must precede the creation of any store in fileSystem.
func Open(fileSystem disk.FileSystem, options Options) (*Disk, error) {
	if err := claimDisk(fileSystem, identity{diskFormatVersion, options.ClusterID, options.NodeID}, options.Logger); err != nil {
		return nil, err
	}
	if err := checkNoLostCommit(fileSystem); err != nil {
		return nil, err
	}
	tracker, err := OpenTracker(fileSystem, options.BootID)
	if err != nil {
		return nil, err
	}
	options.WatermarkMemory = cmp.Or(options.WatermarkMemory, new(WatermarkMemory))
	d := &Disk{
		Tracker: tracker, Witness: Witness{saveRequest: make(chan struct{}, 1)},
		options: options, startTime: time.Now(), incarnationLock: make(chan struct{}, 1),
	}
	if d.Witness.records, err = readWitnessFile(fileSystem); err != nil {
		options.Logger.Warn("ignoring the stored disk positions of other nodes", "error", err)
	}
	if d.storedWatermark, err = readWatermarkFile(fileSystem); err != nil {
		options.Logger.Warn("ignoring the stored watermark", "error", err)
	}
	return d, nil
}

// SetLockStore takes the store whose logstore.Options.BeginWrite is that of d. It must precede all other calls.
func (d *Disk) SetLockStore(locks *logstore.Store) {
	d.locks = locks
	d.UseCommitLog(locks.StoreHistory)
	if logged := locks.GetHistory(); logged != nil {
		d.AddStoredHistory(logged)
	}
}

// StartChecks takes the shard store, which needs the first cluster map. It must precede GetRecord and RecordRegistration.
func (d *Disk) StartChecks(shards *shardstore.Store) {
	d.shards.Store(shards)
	d.checkDiskAgainstWatermarks()
}
