package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLazyTimeoutEndsAsAContextWithTimeoutDoes(t *testing.T) {
	for cause, expected := range map[string]error{"timeout": context.DeadlineExceeded, "cancel": context.Canceled, "parent": context.Canceled} {
		for _, isStarted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				parent, cancelParent := WithLazyTimeout(t.Context(), time.Hour)
				defer cancelParent()
				ctx, cancel := WithLazyTimeout(parent, time.Second)
				defer cancel()
				if isStarted {
					ctx.Done()
				}
				require.NoError(t, ctx.Err())
				map[string]func(){"timeout": func() { time.Sleep(time.Second) }, "cancel": cancel, "parent": cancelParent}[cause]()
				synctest.Wait()
				require.ErrorIs(t, ctx.Err(), expected, cause)
				<-ctx.Done()
				require.ErrorIs(t, context.Cause(ctx), expected, cause)
			})
		}
	}
}
