// Package latency measures durations without a lock or an allocation.
package latency

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// BucketCount covers durations of up to 34 s, with two buckets for each power of two. The last one has no upper bound.
	BucketCount = 42
	// firstBoundExponent is the binary logarithm of the first bucket's upper bound in nanoseconds.
	firstBoundExponent = 15
)

// GetUpperBound returns the longest duration in the bucket at index. Each even index has a power of two.
func GetUpperBound(index int) time.Duration {
	return time.Duration(2+index%2) << (firstBoundExponent - 1 + index/2)
}

func findBucket(duration time.Duration) int {
	if duration <= GetUpperBound(0) {
		return 0
	}
	value := uint64(duration - 1)
	exponent := bits.Len64(value) - 1
	return min(2*(exponent-firstBoundExponent)+1+int(value>>(exponent-1)&1), BucketCount-1)
}

// Histogram counts durations. It is safe for concurrent use, and its zero value is empty.
type Histogram struct {
	sum    atomic.Int64
	counts [BucketCount]atomic.Uint64
}

// AddSample counts duration.
func (h *Histogram) AddSample(duration time.Duration) {
	h.sum.Add(int64(duration))
	h.counts[findBucket(duration)].Add(1)
}

// GetDistribution returns the samples so far. A concurrent sample may be in its Sum alone, or in its Counts alone.
func (h *Histogram) GetDistribution() Distribution {
	distribution := Distribution{Sum: time.Duration(h.sum.Load())}
	for index := range h.counts {
		distribution.Counts[index] = h.counts[index].Load()
	}
	return distribution
}

// Distribution is the content of a Histogram at one time.
type Distribution struct {
	Sum    time.Duration
	Counts [BucketCount]uint64
}

// CountSamples returns the sum of Counts.
func (d *Distribution) CountSamples() (sampleCount uint64) {
	for _, count := range d.Counts {
		sampleCount += count
	}
	return sampleCount
}

// AddSamples adds the samples of other.
func (d *Distribution) AddSamples(other *Distribution) {
	d.Sum += other.Sum
	for index, count := range other.Counts {
		d.Counts[index] += count
	}
}

// RemoveSamples leaves the samples that have followed earlier, which is from the same Histogram.
func (d *Distribution) RemoveSamples(earlier *Distribution) {
	d.Sum -= earlier.Sum
	for index, count := range earlier.Counts {
		d.Counts[index] -= count
	}
}

// EstimateQuantile interpolates within the bucket of quantile, which is above 0 and at most 1. It returns 0 without samples.
func (d *Distribution) EstimateQuantile(quantile float64) time.Duration {
	rank := quantile * float64(d.CountSamples())
	var lowerBound time.Duration
	for index, count := range d.Counts {
		if count > 0 && rank <= float64(count) {
			return lowerBound + time.Duration(float64(GetUpperBound(index)-lowerBound)*rank/float64(count))
		}
		rank, lowerBound = rank-float64(count), GetUpperBound(index)
	}
	return 0
}

// ListCumulativeCounts yields each bound in seconds that is a power of two nanoseconds, and the number of samples up to it.
func (d *Distribution) ListCumulativeCounts(yield func(seconds float64, count uint64) bool) {
	var cumulativeCount uint64
	for index, count := range d.Counts {
		if cumulativeCount += count; index%2 == 0 && !yield(GetUpperBound(index).Seconds(), cumulativeCount) {
			return
		}
	}
}
