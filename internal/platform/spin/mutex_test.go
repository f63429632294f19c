package spin

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMutexExcludesWhileHolderIsDescheduled(t *testing.T) {
	const incrementCount = 50
	goroutineCount := 2*runtime.GOMAXPROCS(0) + 1
	var mutex Mutex
	var goroutines sync.WaitGroup
	total := 0
	for range goroutineCount {
		goroutines.Go(func() {
			for range incrementCount {
				mutex.Lock()
				value := total
				runtime.Gosched()
				total = value + 1
				mutex.Unlock()
			}
		})
	}
	goroutines.Wait()
	require.Equal(t, goroutineCount*incrementCount, total)
}
