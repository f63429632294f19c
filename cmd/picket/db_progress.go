package main

import (
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/pumice-fleetworks/picket/internal/admin/catalog"
)

const (
	progressStepCount = 1000
	progressInterval  = 100 * time.Millisecond
)

// startProgress draws a bar until stop is called, if standard error is a terminal.
func startProgress(label string) (progress *catalog.Progress, stop func()) {
	progress = &catalog.Progress{}
	container := mpb.New(mpb.WithOutput(os.Stderr), mpb.WithRefreshRate(progressInterval))
	bar := container.AddBar(progressStepCount,
		mpb.PrependDecorators(decor.Name(label), decor.Percentage(decor.WCSyncSpace)),
		mpb.AppendDecorators(decor.Elapsed(decor.ET_STYLE_GO)))
	go func() {
		for ; !bar.Aborted(); time.Sleep(progressInterval) {
			// The last step stands for the final flush, which Progress does not count.
			bar.SetCurrent(int64(progress.GetFraction() * (progressStepCount - 1)))
		}
	}()
	return progress, func() {
		bar.Abort(true)
		container.Wait()
	}
}

func formatThroughput(size int64, duration time.Duration) string {
	return fmt.Sprintf("%s in %.1f s (%s/s)", humanize.IBytes(uint64(size)), duration.Seconds(), humanize.IBytes(uint64(float64(size)/duration.Seconds())))
}
