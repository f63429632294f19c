package engine

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// By default a process logs logBurst records at once, and then one for each logInterval.
const (
	logBurst    = 10
	logInterval = 5 * time.Second
)

var (
	// GetLogger returns the logger of the process.
	GetLogger = sync.OnceValue(createLogger)
	// getLockLogger has a rate limit of its own, so that routine refusals with lock_timeout=0 suppress no other warning.
	getLockLogger = sync.OnceValue(createLogger)
)

// createLogger logs to stderr: everything from the level that $PICKET_LOG names, nothing if that is "off", and otherwise warnings at a bounded rate.
func createLogger() *slog.Logger {
	setting := host.GetVariable("PICKET_LOG")
	if strings.EqualFold(setting, "off") {
		return slog.New(slog.DiscardHandler)
	}
	var level slog.Level
	if level.UnmarshalText([]byte(setting)) == nil {
		return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
	}
	output := slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})
	return slog.New(newLimitedHandler(output)).With("library", "picket")
}

// limitedHandler drops the records above the default rate, and adds their number to the next one that it passes on.
type limitedHandler struct {
	slog.Handler
	limiter      *rate.Limiter
	droppedCount *atomic.Uint64
}

func newLimitedHandler(output slog.Handler) slog.Handler {
	return limitedHandler{output, rate.NewLimiter(rate.Every(logInterval), logBurst), new(atomic.Uint64)}
}

// Handle implements slog.Handler.
func (h limitedHandler) Handle(ctx context.Context, record slog.Record) error {
	if !h.limiter.Allow() {
		h.droppedCount.Add(1)
		return nil
	}
	if count := h.droppedCount.Swap(0); count > 0 {
		record.Add("dropped_messages", count)
	}
	return h.Handler.Handle(ctx, record)
}

// WithAttrs implements slog.Handler.
func (h limitedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	h.Handler = h.Handler.WithAttrs(attributes)
	return h
}

// WithGroup implements slog.Handler.
func (h limitedHandler) WithGroup(name string) slog.Handler {
	h.Handler = h.Handler.WithGroup(name)
	return h
}
