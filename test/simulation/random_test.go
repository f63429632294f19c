package simulation

import (
	"math/rand/v2"
	"time"
)

// generator is a random source for one goroutine.
type generator struct{ *rand.Rand }

func (g generator) forkGenerator() generator {
	return generator{rand.New(rand.NewPCG(g.Uint64(), g.Uint64()))}
}

func (g generator) drawBool(probability float64) bool { return g.Float64() < probability }

// drawSkewed returns a value below limit. It is halved up to halvingCount times, so small values are common.
func (g generator) drawSkewed(limit, halvingCount int) int {
	return g.IntN(max(limit, 1)) >> g.IntN(halvingCount+1)
}

// drawDuration is drawSkewed in the unit of network delays, so that events coincide.
func (g generator) drawDuration(limit time.Duration, halvingCount int) time.Duration {
	return time.Duration(g.drawSkewed(int(limit), halvingCount)).Truncate(100 * time.Microsecond)
}

func drawElement[T any](g generator, elements ...T) T { return elements[g.IntN(len(elements))] }
