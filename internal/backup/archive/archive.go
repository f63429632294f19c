// Package archive writes, reads, verifies and prunes the backups in a bucket. It does not contact a cluster.
//
//	picket-backup                           the descriptor
//	series/ID/points/NUMBER                 the manifest of a restore point
//	series/ID/points/NUMBER.TIME.SIZE       its summary, an empty object
//	series/ID/points/NUMBER.lost-TIME       the marker of a point that follows lost commits
//	series/ID/points/snapshot-erasure-TIME  the latest deletion of a snapshot of that database that a prune has erased
//	series/ID/layers/LAYER.N.part           blocks
//	series/ID/layers/LAYER.N.index          their checksums
//	series/ID/log/SEGMENT                   records of that series
//	series/ID/points/first                  the number of the first point, until that exists
//	log/BUNDLE                              recent records of many series
//	moved/RECEIPT                           the bundles that a regrouping has replaced with segments
//	history/TIMELINE-TICK-TIME              the latest position of the cluster that a service has seen
//	erased/KIND/TIME                        the latest deletion whose database or snapshot a prune has erased
//
// These invariants let any number of writers and pruners work without a lock:
//
//  1. No object is ever replaced. A manifest is created after the layers that it lists, and deleted before them.
//  2. A point has the sequence number of the newest point plus one, so only one of two concurrent writers succeeds.
//  3. A point lists only layers of its predecessor, and one with its own sequence number.
//
// A writer that stalls within its commit for longer than the retention can add a point that
// has already expired, and whose objects are gone. Its restore fails, and the next prune deletes it.
//
// docs/design/backup.md describes the objects.
package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	descriptorKey = bucket.DescriptorKey
	// openTimeout gives a quick error for an endpoint that does not answer.
	openTimeout = 20 * time.Second
	// maxPartSlotCount bounds the parts that a process has in memory.
	maxPartSlotCount = 16
)

// ErrDamaged reports an object that is missing, truncated or altered.
var ErrDamaged = errors.New("the backup is damaged")

var errNoBackup = errors.New("the URL has no backup")

// Archive is the backups of one cluster. It is safe for concurrent use.
type Archive struct {
	objectStore
	descriptor descriptor
	partSlots  *semaphore.Weighted
	// probeErr is nil unless CheckPruneSupport has found that nothing confirms the end of a listing whose last page is empty.
	probeErr error
}

// descriptor is the only object that is never encrypted.
type descriptor struct {
	clusterID string
	salt      string
	// keyCheck is derived from the key, or empty without one.
	keyCheck []byte
	// rootTimelineID is the result of getRootTimelineID for the cluster.
	rootTimelineID uint64
}

// CodeFields implements codec.Value.
func (d *descriptor) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		codec.CodeString(c, &d.clusterID)
		codec.CodeString(c, &d.salt)
		codec.CodeBytes(c, &d.keyCheck)
		codec.CodeInteger(c, &d.rootTimelineID)
	})
}

// Open returns the existing archive in objects. secret is nil for one that is not encrypted.
func Open(ctx context.Context, objects bucket.Bucket, secret []byte) (*Archive, error) {
	stored, object, err := readDescriptor(ctx, objects)
	if err != nil {
		return nil, err
	}
	store := objectStore{objects.BindDescriptor(object), secret, stored.salt}
	switch {
	case bytes.Equal(stored.keyCheck, store.getKeyCheck()):
		return &Archive{store, stored, semaphore.NewWeighted(int64(min(2*runtime.GOMAXPROCS(0), maxPartSlotCount))), nil}, nil
	case secret == nil:
		return nil, errors.New("the backup is encrypted, and needs --key-file")
	case len(stored.keyCheck) == 0:
		return nil, errors.New("the backup is not encrypted, but --key-file is set; a key needs a new URL")
	}
	return nil, errors.New("wrong key: the backup is encrypted with another one than that of --key-file")
}

func readDescriptor(ctx context.Context, objects bucket.Bucket) (stored descriptor, object []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	// A concurrent creator writes the descriptor before any series, so they are read in the opposite order.
	hasSeries := false
	for _, err := range objects.ListDirectory(ctx, seriesDirectory, 1) {
		if err != nil {
			return stored, nil, fmt.Errorf("list the bucket: %w", err)
		}
		hasSeries = true
		break
	}
	if object, err = objects.ReadObject(ctx, descriptorKey); errors.Is(err, bucket.ErrNotFound) && !hasSeries {
		return stored, nil, errNoBackup
	} else if err != nil {
		return stored, nil, describeReadError(descriptorKey, err)
	}
	if err := (objectStore{}).decodeObject(descriptorKey, bytes.Clone(object), &stored); err != nil {
		return stored, nil, describeDamage(descriptorKey, err)
	}
	return stored, object, nil
}

// OpenForWriting is Open that creates a missing archive, and refuses that of another cluster ID. It calls fetchHistory only to create one.
func OpenForWriting(ctx context.Context, objects bucket.Bucket, secret []byte, clusterID string, fetchHistory func(context.Context) (*placement.History, error)) (*Archive, error) {
	opened, err := Open(ctx, objects, secret)
	if errors.Is(err, errNoBackup) {
		var history *placement.History
		if history, err = fetchHistory(ctx); err != nil {
			return nil, err
		} else if err := objects.CheckSupport(ctx); err != nil {
			return nil, err
		}
		salt := rand.Text()
		created := &descriptor{clusterID, salt, objectStore{secret: secret, salt: salt}.getKeyCheck(), getRootTimelineID(history)}
		if err := (objectStore{objects: objects}).writeValue(ctx, descriptorKey, created); ignoreExisting(err) != nil {
			return nil, err
		}
		opened, err = Open(ctx, objects, secret)
	}
	if err != nil {
		return nil, err
	} else if opened.descriptor.clusterID != clusterID {
		return nil, fmt.Errorf("the URL has the backup of another cluster, %s, expected %s; give each cluster its own path", opened.descriptor.clusterID, clusterID)
	}
	return opened, opened.objects.CheckSupport(ctx)
}

// CheckPruneSupport precedes all other use of an archive that is only pruned. It fails for a bucket that is known to be unsupported, but
// not for one that refuses writes: a prune needs no conditional write, and needs the order of a listing only to confirm its end.
func (a *Archive) CheckPruneSupport(ctx context.Context) error {
	switch err := a.objects.CheckSupport(ctx); {
	case errors.Is(err, bucket.ErrOrderUnchecked):
		a.probeErr = err
	case !errors.Is(err, bucket.ErrConditionUnchecked):
		return err
	}
	return nil
}

// ComputeID returns an identifier of the archive, which no copy of it shares.
func (a *Archive) ComputeID() (string, error) {
	location, err := a.objects.IdentifyLocation()
	return fmt.Sprintf("%.6x", sha256.Sum256([]byte(a.descriptor.salt+location))), err
}

// CheckDescriptor fails if the archive has been removed or replaced since it was opened.
func (a *Archive) CheckDescriptor(ctx context.Context) error { return a.objects.CheckDescriptor(ctx) }

// FetchStorageTime is bucket.Bucket.FetchTime.
func (a *Archive) FetchStorageTime(ctx context.Context) (time.Time, error) {
	return a.objects.FetchTime(ctx)
}
