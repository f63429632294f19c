package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/blocking"
)

// permutationPrime exceeds every row count, so rank * permutationPrime % rowCount is a permutation.
const permutationPrime = 2654435761

// KeySampler draws row IDs. It is safe for concurrent use.
type KeySampler struct {
	rowCount int
	// weights is nil for a uniform distribution.
	weights []float64
}

// NewKeySampler returns a sampler for options.RowCount and options.KeySkew.
func NewKeySampler(options *Options) *KeySampler {
	sampler := &KeySampler{rowCount: options.RowCount}
	if options.KeySkew > 0 {
		sampler.weights = computeZipfWeights(options.RowCount, options.KeySkew)
	}
	return sampler
}

func (s *KeySampler) sampleRowID(random *rand.Rand) int64 {
	if s.weights == nil {
		return random.Int64N(int64(s.rowCount))
	}
	rank, _ := slices.BinarySearch(s.weights, random.Float64()*s.weights[s.rowCount-1])
	return int64(rank) * permutationPrime % int64(s.rowCount)
}

// schedule gives the start times of one database's transactions at a fixed rate.
type schedule struct {
	rate      float64
	burstSize int
	// phase in [0, 1) keeps the databases from starting their transactions at the same time.
	phase float64
}

func createSchedules(options *Options) []schedule {
	count := options.DatabaseCount
	totalWeight := computeZipfWeights(count, options.DatabaseSkew)[count-1]
	schedules := make([]schedule, count)
	for index := range schedules {
		share := math.Pow(float64(index+1), -options.DatabaseSkew) / totalWeight
		schedules[index] = schedule{options.Rate * float64(count) * share, options.BurstSize, float64(index) / float64(count)}
	}
	return schedules
}

// getStartSeconds returns the start of a transaction, counted from the start of the load.
func (s schedule) getStartSeconds(sequence int) float64 {
	return (float64(sequence/s.burstSize) + s.phase) * float64(s.burstSize) / s.rate
}

// sleepUntil returns at deadline or soon after ctx ends. It avoids the runtime's
// timers, which fire up to 1 ms late in an idle process and would add that to the latency.
// Like a parked goroutine, and unlike unix.Nanosleep, it leaves its processor to the others.
func sleepUntil(ctx context.Context, deadline time.Time) {
	const cancellationInterval = 100 * time.Millisecond
	for remaining := time.Until(deadline); remaining > 0 && ctx.Err() == nil; remaining = time.Until(deadline) {
		// By default the kernel may also wake the thread 50 us late. The call fails only for an unknown option.
		_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, 1, 0)
		blocking.Sleep(min(remaining, cancellationInterval))
	}
}

// computeZipfWeights returns the cumulative weights of ranks 1 to count.
func computeZipfWeights(count int, exponent float64) []float64 {
	weights := make([]float64, count)
	sum := 0.0
	for rank := range weights {
		sum += math.Pow(float64(rank+1), -exponent)
		weights[rank] = sum
	}
	return weights
}
