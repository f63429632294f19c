//go:build amd64 || arm64

package prefetch

func loadCacheLines(start, end uintptr)
