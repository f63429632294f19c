//go:build (amd64 || arm64) && !go1.27 && !nolinkname

package eventloop

func getScheduler() *scheduler
