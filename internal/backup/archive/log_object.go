package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// A log object is a bundle, which has runs of many series, or a segment, which has those of one.
//
//	key:     FIRST_TIME-LAST_TIME-TAG-RANDOM.DIRECTORY_SIZE, each in hexadecimal
//	content: directory | run...
//
// The directory and each run are encoded like an object, so that a reader fetches only the ranges that it needs. TAG identifies
// the writer of a bundle, and is the highest LSN of a segment. The marker is an empty object whose key has markerSuffix. It
// is created after the log object and deleted before it, and so tells a lost object from a gap in the log.
const (
	logDirectory = "log"
	markerSuffix = ".stored"
	// MaxLogObjectSize bounds the sum of EstimateRunSize. The margin is for the runs that maxRunSize adds.
	MaxLogObjectSize = bucket.MaxObjectSize - 1<<20
	// runOverhead exceeds the bytes of a run's directory entry, frame and checksum.
	runOverhead = 256
)

var logNamePattern = regexp.MustCompile(`^((([0-7][0-9a-f]{15})-([0-7][0-9a-f]{15})-([0-9a-f]{16})-[0-9a-f]{16})\.([01][0-9a-f]{6}))(\..*)?$`)

// errRemoved reports a log object that a regrouping or a prune has deleted since the listing.
var errRemoved = errors.New("another process has removed a log object meanwhile")

// logObject is what a listing shows of one. Times are in microseconds since the Unix epoch.
type logObject struct {
	// stem is key without the directory size.
	key, stem           string
	firstTime, lastTime int64
	tag                 uint64
	directorySize       int64
	hasContent          bool
	hasMarker           bool
	// listedKeys ascends, and includes incomplete objects.
	listedKeys []string
}

// runEntry describes a run in a directory.
type runEntry struct {
	seriesID            string
	timelineID          uint64
	previous, last      Mark
	firstTime, lastTime int64
	isLate              bool
	// databaseSize is that at last.
	databaseSize uint64
	// offset counts from the end of the directory. recordSize is Run.size.
	offset, storedSize, recordSize uint32
	// followsStored is Run.FollowsStored. The directory stores it after all entries.
	followsStored bool

	object *logObject
}

// CodeFields implements codec.Value.
func (e *runEntry) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &e.seriesID)
	codec.CodeFixed64(c, &e.timelineID)
	e.previous.CodeFields(c)
	e.last.CodeFields(c)
	codec.CodeInteger(c, &e.firstTime)
	codec.CodeInteger(c, &e.lastTime)
	codec.CodeBool(c, &e.isLate)
	codec.CodeInteger(c, &e.databaseSize)
	codec.CodeInteger(c, &e.offset)
	codec.CodeInteger(c, &e.storedSize)
	codec.CodeInteger(c, &e.recordSize)
	if c.IsDecoding() && (!seriesIDPattern.MatchString(e.seriesID) || e.previous.LSN >= e.last.LSN || e.storedSize == 0 || e.storedSize > bucket.MaxObjectSize) {
		c.Reject("run of series %q has %d bytes for the LSNs after %d up to %d", e.seriesID, e.storedSize, e.previous.LSN, e.last.LSN)
	}
}

type runDirectory struct {
	entries []runEntry
	// checksum is the XXH3 of the stored runs.
	checksum uint64
}

// CodeFields implements codec.Value.
func (d *runDirectory) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() {
		codec.CodeValues(c, &d.entries)
		codec.CodeFixed64(c, &d.checksum)
		for index := range d.entries {
			codec.CodeBool(c, &d.entries[index].followsStored)
		}
	})
}

func getRunKey(stem string, offset uint32) string { return fmt.Sprintf("%s#%d", stem, offset) }

// Bundle is an encoded log object.
type Bundle struct {
	key     string
	content []byte
}

// EncodeBundle requires at least one run, and at most MaxLogObjectSize. writer is the name of the service.
func (a *Archive) EncodeBundle(writer string, runs []Run) Bundle {
	return a.encodeLogObject(logDirectory, xxh3.HashString(writer), runs)
}

func (a *Archive) encodeLogObject(parent string, tag uint64, runs []Run) Bundle {
	directory := runDirectory{entries: make([]runEntry, len(runs))}
	firstTime, lastTime := runs[0].Records[0].Time, int64(0)
	for index, run := range runs {
		first, last := &run.Records[0], &run.Records[len(run.Records)-1]
		directory.entries[index] = runEntry{
			seriesID: run.SeriesID, timelineID: run.TimelineID, previous: GetPreviousMark(first), last: GetMark(last.Position),
			firstTime: first.Time, lastTime: last.Time, isLate: first.IsLate, databaseSize: last.Size, recordSize: uint32(run.size), followsStored: run.FollowsStored,
		}
		firstTime, lastTime = min(firstTime, first.Time), max(lastTime, last.Time)
	}
	stem := fmt.Sprintf("%s/%016x-%016x-%016x-%016x", parent, firstTime, lastTime, tag, rand.Uint64())
	pieces, hash, offset := make([][]byte, 1, 1+len(runs)), xxh3.New(), uint32(0)
	var payload []byte
	for index, run := range runs {
		entry := &directory.entries[index]
		payload = codec.AppendValue(payload[:0], &runContent{entry, run.Records})
		stored := a.encodeObject(getRunKey(stem, offset), payload)
		_, _ = hash.Write(stored) // A hash accepts every write.
		entry.offset, entry.storedSize = offset, uint32(len(stored))
		pieces, offset = append(pieces, stored), offset+entry.storedSize
	}
	directory.checksum = hash.Sum64()
	pieces[0] = a.encodeObject(stem, codec.AppendValue(nil, &directory))
	return Bundle{fmt.Sprintf("%s.%07x", stem, len(pieces[0])), slices.Concat(pieces...)}
}

// WriteBundle may be repeated after an error.
func (a *Archive) WriteBundle(ctx context.Context, bundle Bundle) error {
	if err := ignoreExisting(a.writeObject(ctx, bundle.key, bundle.content)); err != nil {
		return err
	}
	return ignoreExisting(a.writeObject(ctx, bundle.key+markerSuffix, nil))
}

// parseLogNames returns the objects by their first time.
func parseLogNames(parent string, names []string) (objects []*logObject) {
	for _, name := range names {
		fields := logNamePattern.FindStringSubmatch(name)
		if fields == nil {
			continue
		}
		if key := path.Join(parent, fields[1]); len(objects) == 0 || objects[len(objects)-1].key != key {
			var numbers [4]uint64
			for index := range numbers {
				numbers[index], _ = strconv.ParseUint(fields[3+index], 16, 64) // The pattern excludes overflows.
			}
			objects = append(objects, &logObject{
				key: key, stem: path.Join(parent, fields[2]), firstTime: int64(numbers[0]), lastTime: int64(numbers[1]), tag: numbers[2], directorySize: int64(numbers[3]),
			})
		}
		object, suffix := objects[len(objects)-1], fields[7]
		object.listedKeys = append(object.listedKeys, path.Join(parent, name))
		object.hasContent, object.hasMarker = object.hasContent || suffix == "", object.hasMarker || suffix == markerSuffix
	}
	return objects
}

func (a *Archive) listLogObjects(ctx context.Context, parent string) ([]*logObject, error) {
	names, err := a.listNames(ctx, parent)
	return parseLogNames(parent, names), err
}

// explainReadError wraps ErrDamaged or errRemoved, unless the bucket has failed.
func (a *Archive) explainReadError(ctx context.Context, object *logObject, err error) error {
	if errors.Is(err, bucket.ErrNotFound) {
		if _, markerErr := a.objects.ReadObject(ctx, object.key+markerSuffix); errors.Is(markerErr, bucket.ErrNotFound) {
			return errRemoved
		} else if markerErr != nil {
			err = markerErr
		} else if isMoved, receiptErr := a.hasReceipt(ctx, object); isMoved || receiptErr != nil {
			return cmp.Or(receiptErr, errRemoved)
		}
	}
	return describeReadError(object.key, err)
}

// readDirectory returns no entry for an incomplete object.
func (a *Archive) readDirectory(ctx context.Context, object *logObject) (directory runDirectory, err error) {
	if !object.hasContent && !object.hasMarker {
		return directory, nil
	}
	stored, err := a.objects.ReadRange(ctx, object.key, 0, object.directorySize)
	if err != nil {
		return directory, a.explainReadError(ctx, object, err)
	}
	return a.decodeDirectory(object, stored)
}

func (a *Archive) decodeDirectory(object *logObject, stored []byte) (directory runDirectory, err error) {
	if err := a.decodeObject(object.stem, stored, &directory); err != nil {
		return runDirectory{}, describeDamage(object.key, err)
	}
	for index := range directory.entries {
		directory.entries[index].object = object
	}
	return directory, nil
}

// readLogObject returns the directory and the stored runs, whose checksum it has verified.
func (a *Archive) readLogObject(ctx context.Context, object *logObject) (directory runDirectory, runs []byte, err error) {
	if !object.hasContent && !object.hasMarker {
		return directory, nil, nil
	}
	content, err := a.objects.ReadObject(ctx, object.key)
	if err != nil {
		return directory, nil, a.explainReadError(ctx, object, err)
	}
	directorySize := min(int(object.directorySize), len(content))
	if directory, err = a.decodeDirectory(object, content[:directorySize]); err == nil && xxh3.Hash(content[directorySize:]) != directory.checksum {
		err = describeDamage(object.key, errWrongChecksum)
	}
	return directory, content[directorySize:], err
}

func (a *Archive) readRun(ctx context.Context, entry *runEntry) ([]wire.TimedRecord, error) {
	stored, err := a.objects.ReadRange(ctx, entry.object.key, entry.object.directorySize+int64(entry.offset), int64(entry.storedSize))
	if err != nil {
		return nil, a.explainReadError(ctx, entry.object, err)
	}
	return a.decodeRun(entry, stored)
}

func (a *Archive) decodeRun(entry *runEntry, stored []byte) ([]wire.TimedRecord, error) {
	content := runContent{entry: entry}
	if err := a.decodeObject(getRunKey(entry.object.stem, entry.offset), stored, &content); err != nil {
		return nil, describeDamage(entry.object.key, err)
	}
	return content.records, nil
}

// listDeletionOrder returns the keys of object, its marker before its content.
func (o *logObject) listDeletionOrder() []string {
	keys := slices.Clone(o.listedKeys)
	if !o.hasMarker {
		keys = append(keys, o.key+markerSuffix) // Its writer may have added it since the listing.
	}
	slices.Reverse(keys)
	return keys
}
