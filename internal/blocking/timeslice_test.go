//go:build (amd64 || arm64) && !go1.27

package blocking

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func getScheduleTick() uint32 {
	pinProcessor()
	defer unpinProcessor()
	return getThread().processor.scheduleTick
}

func TestScheduleTickIsThatOfRuntime(t *testing.T) {
	require.True(t, hasKnownLayout, "the layout of m or p differs in %s", runtime.Version())
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const callCount = 1000
	for name, call := range map[string]func(){"Gosched": runtime.Gosched, "Sleep": func() { Sleep(0) }} {
		initialTick := getScheduleTick()
		for range callCount {
			call()
		}
		require.GreaterOrEqual(t, getScheduleTick()-initialTick, uint32(callCount), "ticks of %s", name)
	}
}
