package archive

import (
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	seriesDirectory = "series"
	pointDirectory  = "points"
	layerDirectory  = "layers"
	listPageSize    = 1000
	deletedSize     = "deleted"
	// orderCheckCount is the number of names whose order findNewestSequence checks.
	orderCheckCount = 16
	// MaxClockSkew is the difference between the clocks of two machines that still counts as synchronized.
	MaxClockSkew = time.Minute
)

// ErrNoPoint reports that a series has no state for the requested time.
var ErrNoPoint = errors.New("no restore point")

var (
	seriesIDPattern = regexp.MustCompile(`^[0-9a-f]{32}(-[0-9a-f]{32})?$`)
	// pointNamePattern matches the inverted sequence number, the time and size of a summary, and any other suffix.
	pointNamePattern = regexp.MustCompile(`^([0-9a-f]{16})(?:\.(\d{1,18})\.(\d{1,18}|` + deletedSize + `))?(\..*)?$`)
)

// Series is the restore points of one name of a database or snapshot.
type Series struct {
	archive *Archive
	// ID is a hash of the name. That of a snapshot starts with that of its database.
	ID string
}

// Summary is what a listing shows of a point.
type Summary struct {
	Time      time.Time `json:"time"`
	Size      uint64    `json:"size_bytes"`
	IsDeleted bool      `json:"deleted"`
}

// Point identifies a manifest of a series. Times ascend with sequence numbers.
type Point struct {
	Summary
	sequence uint64
}

// GetSeries returns the series of a lock name, which may have no points.
func (a *Archive) GetSeries(name string) Series {
	database, _, isSnapshot := placement.SplitSnapshotName(name)
	id := fmt.Sprintf("%.16x", a.deriveBytes("name "+name))
	if isSnapshot {
		id = a.GetSeries(database).ID + "-" + id
	}
	return Series{a, id}
}

// GetSeriesByID takes the ID of a series of the same backup.
func (a *Archive) GetSeriesByID(id string) Series { return Series{a, id} }

// ListSeries returns every series that has an object.
func (a *Archive) ListSeries(ctx context.Context) (all []Series, err error) {
	ids, err := a.listNames(ctx, seriesDirectory)
	for _, id := range ids {
		if seriesIDPattern.MatchString(id) {
			all = append(all, Series{a, id})
		}
	}
	return all, err
}

// listNames returns them in ascending order.
func (a *Archive) listNames(ctx context.Context, directory string) (names []string, err error) {
	for name, err := range a.objects.ListDirectory(ctx, directory, listPageSize) {
		if err != nil {
			return nil, fmt.Errorf("list %s: %w", directory, err)
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return names, nil
}

// IsSnapshotOf reports whether s is the series of a snapshot of database.
func (s Series) IsSnapshotOf(database Series) bool { return strings.HasPrefix(s.ID, database.ID+"-") }

// IsSnapshot reports whether s is the series of a snapshot.
func (s Series) IsSnapshot() bool { return strings.Contains(s.ID, "-") }

func (s Series) getKey(directory, name string) string {
	return path.Join(seriesDirectory, s.ID, directory, name)
}

// getManifestKey inverts sequence, so that a listing starts with the newest point.
func (s Series) getManifestKey(sequence uint64) string {
	return s.getKey(pointDirectory, fmt.Sprintf("%016x", ^sequence))
}

// getSummaryKey returns the key of an empty object that is created after the manifest, and deleted before it.
// It spares a listing the read of the manifest, and reveals the loss of the newest one.
func (s Series) getSummaryKey(point Point) string {
	size := strconv.FormatUint(point.Size, 10)
	if point.IsDeleted {
		size = deletedSize
	}
	return fmt.Sprintf("%s.%d.%s", s.getManifestKey(point.sequence), point.Time.UnixMicro(), size)
}

// parsePointName takes the base name of an object. It sets Summary only for a summary, and
// returns the sequence number also for an incomplete object. That is 0 for an unknown name.
func parsePointName(name string) (point Point, isComplete bool) {
	fields := pointNamePattern.FindStringSubmatch(name)
	if fields == nil {
		return point, false
	}
	// The pattern excludes overflows.
	inverted, _ := strconv.ParseUint(fields[1], 16, 64)
	if microseconds, err := strconv.ParseInt(fields[2], 10, 64); err == nil {
		size, _ := strconv.ParseUint(fields[3], 10, 64)
		point.Summary = Summary{time.UnixMicro(microseconds).UTC(), size, fields[3] == deletedSize}
	}
	point.sequence = ^inverted
	return point, fields[4] == ""
}

// findNewestSequence returns 0 if the series has no point.
func (s Series) findNewestSequence(ctx context.Context) (uint64, error) {
	directory := s.getKey(pointDirectory, "")
	var names []string
	var sequence uint64
	for name, err := range s.archive.objects.ListDirectory(ctx, directory, orderCheckCount) {
		if err != nil {
			return 0, fmt.Errorf("list %s: %w", directory, err)
		}
		if point, isComplete := parsePointName(name); isComplete {
			sequence = max(sequence, point.sequence)
		}
		if names = append(names, name); len(names) < orderCheckCount || sequence == 0 {
			continue
		} else if !slices.IsSorted(names) {
			return 0, fmt.Errorf("list %s: %w: the listing is not sorted by key", directory, bucket.ErrUnsupported)
		}
		break
	}
	return sequence, nil
}

// ReadManifest wraps ErrDamaged for a manifest that is missing, is altered or contradicts its summary.
func (s Series) ReadManifest(ctx context.Context, point Point) (*Manifest, error) {
	manifest := &Manifest{sequence: point.sequence}
	if err := s.archive.readValue(ctx, s.getManifestKey(point.sequence), manifest); err != nil {
		return nil, err
	}
	if !point.Time.IsZero() && point.Summary != manifest.summarize() {
		return nil, fmt.Errorf("%w: object %s contradicts its manifest, which has %+v", ErrDamaged, s.getSummaryKey(point), manifest.summarize())
	}
	return manifest, nil
}

// ListPoints returns the points, oldest first.
func (s Series) ListPoints(ctx context.Context) ([]Point, error) {
	names, err := s.archive.listNames(ctx, s.getKey(pointDirectory, ""))
	if err != nil {
		return nil, err
	}
	return s.resolvePoints(ctx, names)
}

// resolvePoints takes the ascending names of the point directory, in which a summary follows its manifest.
func (s Series) resolvePoints(ctx context.Context, names []string) (points []Point, err error) {
	var previous Point
	for _, name := range slices.Backward(names) {
		point, isComplete := parsePointName(name)
		if !isComplete || point.sequence == previous.sequence {
			continue
		}
		if point.Time.IsZero() {
			switch manifest, err := s.ReadManifest(ctx, point); {
			case err == nil:
				point.Summary = manifest.summarize()
			case errors.Is(err, bucket.ErrNotFound):
				continue // A prune has deleted it since the listing.
			case errors.Is(err, ErrDamaged):
				// With the earliest time that the point can have, each restore that may need it fails.
				point.Time = previous.Time.Add(time.Microsecond)
			default:
				return nil, err
			}
		}
		points, previous = append(points, point), point
	}
	return points, nil
}

func countPointsUntil(points []Point, limit time.Time) int {
	return sort.Search(len(points), func(index int) bool { return points[index].Time.After(limit) })
}

// countStatesUntil is countPointsUntil, except for the points whose states are older than their times.
func (s Series) countStatesUntil(ctx context.Context, points []Point, limit time.Time) (int, error) {
	count := countPointsUntil(points, limit)
	// Times ascend, so a point with a time in the future delays those of all later ones by a microsecond each.
	for index := max(count, 1); index < len(points); index++ {
		if point := points[index]; !point.IsDeleted && time.Until(point.Time) > MaxClockSkew && point.Time.Sub(points[index-1].Time) == time.Microsecond {
			if manifest, err := s.ReadManifest(ctx, point); err != nil {
				return 0, err
			} else if manifest.scanTime <= limit.UnixMicro() {
				return 0, fmt.Errorf("a clock was ahead, so the restore points of %q from %s on have times from %s on; omit --at, or set it to a time of `picket backup list`",
					manifest.Name, FormatTime(time.UnixMicro(manifest.scanTime)), FormatTime(point.Time))
			}
			break
		}
	}
	// A snapshot has the content of its point since its creation, unless a restore of disks has revived it.
	// Then the label has had an earlier point since that creation.
	if s.IsSnapshot() && count < len(points) && !points[count].IsDeleted {
		if manifest, err := s.ReadManifest(ctx, points[count]); err != nil {
			return 0, err
		} else if manifest.creationTime != 0 && manifest.creationTime <= limit.UnixMicro() && !slices.ContainsFunc(points[:count], func(earlier Point) bool {
			return !earlier.IsDeleted && earlier.Time.UnixMicro() >= manifest.creationTime
		}) {
			count++
		}
	}
	return count, nil
}

// findManifest returns the last point at or before limit, or the newest one if limit is nil. If the series also records its
// deletion by then, deletionTime is the time of that point. It wraps ErrNoPoint if there never was such a state.
func (s Series) findManifest(ctx context.Context, limit *time.Time) (manifest *Manifest, deletionTime time.Time, err error) {
	points, err := s.ListPoints(ctx)
	if err != nil {
		return nil, deletionTime, err
	} else if len(points) == 0 {
		return nil, deletionTime, fmt.Errorf("%w: the backup does not have that name", ErrNoPoint)
	}
	count := len(points)
	if limit != nil {
		if count, err = s.countStatesUntil(ctx, points, *limit); err != nil {
			return nil, deletionTime, err
		}
	}
	end := min(count+1, len(points))
	for ; count > 0 && points[count-1].IsDeleted; count-- {
		if _, err := s.ReadManifest(ctx, points[count-1]); err != nil {
			return nil, deletionTime, err
		}
		deletionTime = points[count-1].Time
	}
	if count == 0 {
		return nil, deletionTime, s.explainMissingState(ctx, points[0], limit)
	}
	if err := s.checkConsecutive(ctx, points[count-1:end]); err != nil {
		return nil, deletionTime, err
	}
	manifest, err = s.ReadManifest(ctx, points[count-1])
	return manifest, deletionTime, err
}

// explainMissingState wraps ErrNoPoint unless the database existed at limit, and a prune has deleted that state.
// A deletion as the oldest point substitutes for its erasure record, so it covers all earlier times.
func (s Series) explainMissingState(ctx context.Context, oldest Point, limit *time.Time) error {
	manifest, err := s.ReadManifest(ctx, oldest)
	if err != nil {
		return err
	}
	if limit != nil && limit.Before(oldest.Time) && (oldest.IsDeleted || !limit.Before(manifest.firstTime)) {
		return fmt.Errorf("that time is before the retention: the oldest restore point of %q is %s", manifest.Name, FormatTime(oldest.Time))
	}
	return fmt.Errorf("%w at or before that time: the oldest one is %s", ErrNoPoint, FormatTime(oldest.Time))
}

// checkConsecutive finds a point that has lost both of its objects.
func (s Series) checkConsecutive(ctx context.Context, points []Point) error {
	for index := 1; index < len(points); index++ {
		expected := points[index].sequence - 1
		if points[index-1].sequence == expected {
			continue
		}
		if manifest, err := s.ReadManifest(ctx, points[index]); err != nil {
			return err
		} else if manifest.hasPredecessor {
			return fmt.Errorf("%w: object %s: %w", ErrDamaged, s.getManifestKey(expected), bucket.ErrNotFound)
		}
	}
	return nil
}

// FormatTime returns the exact time of a point in the format of RFC 3339.
func FormatTime(pointTime time.Time) string {
	return pointTime.UTC().Format("2006-01-02T15:04:05.000000Z")
}
