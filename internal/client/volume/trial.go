package volume

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

var (
	trialVariants = strings.Fields(os.Getenv("PICKET_VARIANTS"))
	trialMutex    sync.Mutex
	trialTimes    [2][1024][]time.Duration
)

// StartTrial draws a variant.
func StartTrial() (int, time.Time) {
	if len(trialVariants) == 0 {
		return Variant, time.Time{}
	}
	variant, _ := strconv.Atoi(trialVariants[rand.N(len(trialVariants))])
	return variant, time.Now()
}

// FinishTrial logs the median time per block of a phase.
func FinishTrial(phase, variant int, start time.Time, blockCount int) {
	if start.IsZero() || blockCount == 0 {
		return
	}
	elapsed := time.Since(start) / time.Duration(blockCount)
	trialMutex.Lock()
	defer trialMutex.Unlock()
	times := &trialTimes[phase][variant]
	if *times = append(*times, elapsed); len(*times) >= 5000 || blockCount > 200 && len(*times) > 150 {
		slices.Sort(*times)
		log, _ := os.OpenFile(os.Getenv("PICKET_TRIAL_LOG"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
		fmt.Fprintln(log, phase, variant, int((*times)[len(*times)/2]))
		log.Close()
		*times = (*times)[:0]
	}
}
