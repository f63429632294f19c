package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/blocking"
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

// schedule gives the start times of one database's transactions.
type schedule struct {
	rate      float64
	burstSize int
	isPoisson bool
	// phase in [0, 1) keeps the databases from starting their transactions at the same time.
	phase float64

	transactionCount int
	// periodCount is the start of the latest burst, in mean periods.
	periodCount float64
}

// ComputeRates returns each database's transactions per second. Database i is in process i % ProcessCount, and has rank i / ProcessCount there.
func (o *Options) ComputeRates() []float64 {
	rates, totalWeight := make([]float64, o.DatabaseCount), 0.0
	for index := range rates {
		rates[index] = math.Pow(float64(index/o.ProcessCount+1), -o.DatabaseSkew) * math.Pow(float64(index%o.ProcessCount+1), -o.ProcessSkew)
		totalWeight += rates[index]
	}
	for index, weight := range rates {
		rates[index] = o.Rate * float64(o.DatabaseCount) * weight / totalWeight
	}
	return rates
}

// createSchedules returns those of one process.
func createSchedules(options *Options, processIndex int) (schedules []schedule) {
	rates := options.ComputeRates()
	for index := processIndex; index < len(rates); index += options.ProcessCount {
		schedules = append(schedules, schedule{
			rate: rates[index], burstSize: options.BurstSize, isPoisson: options.IsPoisson, phase: float64(index) / float64(len(rates)),
		})
	}
	return schedules
}

// drawStartSeconds returns the start of the next transaction, counted from the start of the load.
func (s *schedule) drawStartSeconds(random *rand.Rand) float64 {
	switch {
	case !s.isPoisson:
		s.periodCount = float64(s.transactionCount/s.burstSize) + s.phase
	case s.transactionCount%s.burstSize == 0:
		s.periodCount += random.ExpFloat64()
	}
	s.transactionCount++
	return s.periodCount * float64(s.burstSize) / s.rate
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
