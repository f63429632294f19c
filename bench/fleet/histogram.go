package main

import (
	"math"
	"slices"
	"time"
)

const bucketsPerDoubling = 8

// histogram counts latencies in buckets that are 9% wide. Unlike bench.Timeline it stores only the
// occupied range, so that hundreds of machines can keep several for each second.
type histogram struct {
	// Bucket i starts at 2 ** (i / bucketsPerDoubling) microseconds.
	FirstBucket int
	Counts      []uint64
}

func (h *histogram) addToBucket(bucket int, count uint64) {
	if len(h.Counts) == 0 {
		h.FirstBucket = bucket
	}
	if bucket < h.FirstBucket {
		h.FirstBucket, h.Counts = bucket, slices.Concat(make([]uint64, h.FirstBucket-bucket), h.Counts)
	}
	for bucket >= h.FirstBucket+len(h.Counts) {
		h.Counts = append(h.Counts, 0)
	}
	h.Counts[bucket-h.FirstBucket] += count
}

func (h *histogram) addLatency(latency time.Duration) {
	h.addToBucket(int(bucketsPerDoubling*math.Log2(max(latency.Seconds()*1e6, 1))), 1)
}

func (h *histogram) addHistogram(other *histogram) {
	for index, count := range other.Counts {
		h.addToBucket(other.FirstBucket+index, count)
	}
}

func (h *histogram) countLatencies() (total uint64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// getMilliseconds returns the latency at a fractional index of Counts.
func (h *histogram) getMilliseconds(index float64) float64 {
	return math.Exp2((float64(h.FirstBucket)+index)/bucketsPerDoubling) / 1e3
}

func (h *histogram) getMean() float64 {
	sum := 0.0
	for index, count := range h.Counts {
		sum += float64(count) * h.getMilliseconds(float64(index)+0.5)
	}
	return sum / float64(max(h.countLatencies(), 1))
}

// getPercentile returns milliseconds, interpolated within a bucket, or 0 for an empty histogram.
func (h *histogram) getPercentile(percent float64) float64 {
	rank := float64(h.countLatencies()) * (percent / 100)
	for index, count := range h.Counts {
		if count > 0 && rank <= float64(count) {
			return h.getMilliseconds(float64(index) + rank/float64(count))
		}
		rank -= float64(count)
	}
	return 0
}
