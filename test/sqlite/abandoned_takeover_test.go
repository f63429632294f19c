package sqlite_test

import (
	"context"
	"errors"
	"net/url"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// checkOpenHasEnded fails while a goroutine with the profiler label called label is within an open of the driver.
func checkOpenHasEnded(label string) error {
	var profile strings.Builder
	if err := pprof.Lookup("goroutine").WriteTo(&profile, 1); err != nil {
		return err
	}
	for stack := range strings.SplitSeq(profile.String(), "\n\n") {
		if strings.Contains(stack, `"`+label+`"`) && strings.Contains(stack, "startOpen") {
			return errors.New("the abandoned open is running")
		}
	}
	return nil
}

// The owner's transaction outlasts the context of an open with share=host. The test sets the agent's environment, so it runs alone.
func TestAbandonedOpenStopsItsTakeover(t *testing.T) {
	cluster := startCluster(t)
	for _, variable := range cluster.NewHost().Environment {
		key, value, _ := strings.Cut(variable, "=")
		t.Setenv(key, value)
	}
	abandonOpen := func(name string, createContext func() (context.Context, context.CancelFunc)) *connection {
		owner := openConnection(t, cluster, name)
		owner.executeStatements(createItems, "BEGIN", insertItem)
		connector, err := new(picket.Driver).OpenConnector(name + "?share=host&takeover=1&lock_timeout=10m&config=" + url.QueryEscape(cluster.ClientConfigPath))
		require.NoError(t, err)
		ctx, cancel := createContext()
		defer cancel()
		pprof.Do(ctx, pprof.Labels("open", name), func(ctx context.Context) { _, err = connector.Connect(ctx) })
		require.Error(t, err)
		require.ErrorIs(t, err, ctx.Err())
		return owner
	}
	owner := abandonOpen("deadline", func() (context.Context, context.CancelFunc) {
		return context.WithTimeout(t.Context(), 500*time.Millisecond)
	})
	harness.WaitUntil(t, harness.DefaultTimeout, func() error { return checkOpenHasEnded("deadline") })
	owner.executeStatements("COMMIT", insertItem)

	owner = abandonOpen("cancellation", func() (context.Context, context.CancelFunc) {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(100*time.Millisecond, cancel)
		return ctx, cancel
	})
	harness.WaitUntil(t, harness.DefaultTimeout, func() error { return checkOpenHasEnded("cancellation") })
	owner.executeStatements("COMMIT", insertItem)
}
