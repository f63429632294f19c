package archive

import (
	"context"
	"errors"
	"time"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// A slow prune may still delete the keys of an earlier series of a name, so a series starts at the current time in microseconds, not at 1.
// Concurrent writers agree on that number through a reservation, so that their manifests compete for one key. The reservation
// may be deleted once a point exists: a writer that gets another number then finds that point before it creates its manifest.
const reservationName = "first"

type reservation struct{ sequence uint64 }

// CodeFields implements codec.Value.
func (r *reservation) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() { codec.CodeInteger(c, &r.sequence) })
}

func (s Series) getReservationKey() string { return s.getKey(pointDirectory, reservationName) }

// reserveFirstSequence returns the sequence number of the first point.
func (s Series) reserveFirstSequence(ctx context.Context) (uint64, error) {
	key, reserved := s.getReservationKey(), reservation{uint64(time.Now().UnixMicro())}
	err := s.archive.writeValue(ctx, key, &reserved)
	if errors.Is(err, bucket.ErrExists) {
		if err = s.archive.readValue(ctx, key, &reserved); errors.Is(err, bucket.ErrNotFound) {
			err = ErrConflict
		} else if errors.Is(err, ErrDamaged) {
			err = errors.Join(ErrConflict, s.archive.objects.DeleteObject(ctx, key))
		}
	}
	return reserved.sequence, err
}

// releaseFirstSequence deletes the reservation if the series has a point. After a failure, a prune does.
func (s Series) releaseFirstSequence(ctx context.Context) {
	if sequence, err := s.findNewestSequence(ctx); sequence != 0 && err == nil {
		_ = s.archive.objects.DeleteObject(ctx, s.getReservationKey())
	}
}

// isReservationAbandoned is for a series without points.
func (s Series) isReservationAbandoned(ctx context.Context) bool {
	var reserved reservation
	return s.archive.readValue(ctx, s.getReservationKey(), &reserved) == nil && time.Since(time.UnixMicro(int64(reserved.sequence))) > abandonedLayerAge
}
