package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// A delayed or repeated request can create the marker of a bundle that a regrouping has already deleted. So a regrouping first
// stores a receipt with the keys of its bundles, which tells such a marker from that of a lost bundle. So does a prune that rewrites a segment.
const (
	receiptDirectory = "moved"
	// receiptNameFormat has the creation time, the bounds of the bundles' first times, and a random number.
	receiptNameFormat = "%016x-%016x-%016x-%016x"
	receiptLifetime   = 24 * time.Hour
)

type receipt struct{ keys []string }

// CodeFields implements codec.Value.
func (r *receipt) CodeFields(c *codec.Codec) {
	codec.CodeSection(c, func() { codec.CodeSlice(c, &r.keys, codec.CodeString) })
}

// receiptName has times in microseconds since the Unix epoch.
type receiptName struct {
	key                            string
	creationTime, minTime, maxTime int64
}

func (a *Archive) writeReceipt(ctx context.Context, bundles []*logObject) error {
	var written receipt
	minTime, maxTime := int64(math.MaxInt64), int64(0)
	for _, bundle := range bundles {
		written.keys, minTime, maxTime = append(written.keys, bundle.key), min(minTime, bundle.firstTime), max(maxTime, bundle.firstTime)
	}
	name := fmt.Sprintf(receiptNameFormat, time.Now().UnixMicro(), minTime, maxTime, rand.Uint64())
	return ignoreExisting(a.writeValue(ctx, path.Join(receiptDirectory, name), &written))
}

func (a *Archive) listReceipts(ctx context.Context) (receipts []receiptName, err error) {
	names, err := a.listNames(ctx, receiptDirectory)
	for _, name := range names {
		parsed := receiptName{key: path.Join(receiptDirectory, name)}
		if _, err := fmt.Sscanf(name, receiptNameFormat, &parsed.creationTime, &parsed.minTime, &parsed.maxTime, new(uint64)); err == nil {
			receipts = append(receipts, parsed)
		}
	}
	return receipts, err
}

// hasReceipt reports whether other objects have replaced bundle, which may also be a segment.
func (a *Archive) hasReceipt(ctx context.Context, bundle *logObject) (bool, error) {
	receipts, err := a.listReceipts(ctx)
	for _, name := range receipts {
		if bundle.firstTime < name.minTime || bundle.firstTime > name.maxTime {
			continue
		}
		var stored receipt
		if err := a.readValue(ctx, name.key, &stored); err != nil && !errors.Is(err, ErrDamaged) {
			return false, err
		} else if slices.Contains(stored.keys, bundle.key) {
			return true, nil
		}
	}
	return false, err
}

// pruneReceipts follows a regrouping, which has deleted the markers that they explain.
func (a *Archive) pruneReceipts(ctx context.Context) error {
	receipts, err := a.listReceipts(ctx)
	for _, name := range receipts {
		if err == nil && time.Since(time.UnixMicro(name.creationTime)) > receiptLifetime {
			_, err = a.deleteObjects(ctx, []string{name.key})
		}
	}
	return err
}
