package engine

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestHandlesStayValidWhileTableGrows(t *testing.T) {
	const goroutineCount = 8
	var table handleTable[int]
	var goroutines sync.WaitGroup
	for range goroutineCount {
		goroutines.Go(func() {
			for value := range 1000 {
				handle := table.addValue(&value)
				assert.Same(t, &value, table.getValue(handle))
				assert.Less(t, handle, uint32(goroutineCount))
				table.removeValue(handle)
			}
		})
	}
	goroutines.Wait()
}
