package acceptor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestCheckDeadline(t *testing.T) {
	for deadline, expected := range map[wire.NodeTime]wire.Status{
		{BootID: 1, Time: 101}: wire.StatusOK,
		{BootID: 1, Time: 100}: wire.StatusDeadlineExpired,
		{BootID: 2, Time: 101}: wire.StatusDeadlineExpired,
	} {
		t.Run(fmt.Sprint(deadline), func(t *testing.T) {
			requireStatus(t, expected, CheckDeadline(deadline, wire.NodeTime{BootID: 1, Time: 100}))
		})
	}
}

func TestCheckReading(t *testing.T) {
	for name, test := range map[string]struct {
		bootID                   uint64
		readingTime, catchUpTime time.Duration
		expected                 wire.Status
	}{
		"below the maximum age":   {1, 91, 0, wire.StatusOK},
		"at the maximum age":      {1, 90, 0, wire.StatusStaleReading},
		"of another process":      {2, 99, 0, wire.StatusStaleReading},
		"at the catch-up":         {1, 95, 95, wire.StatusStaleReading},
		"just after the catch-up": {1, 96, 95, wire.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			var member Member
			member.FinishCatchUp(1, test.catchUpTime)
			reading := wire.NodeTime{BootID: test.bootID, Time: test.readingTime}
			requireStatus(t, test.expected, member.CheckReading(reading, wire.NodeTime{BootID: 1, Time: 100}, 10))
		})
	}
}

func TestEmptyLogIsForgottenAfterRetention(t *testing.T) {
	var log EmptyLog
	for _, step := range []struct {
		epoch, trimLSN uint64
		now            time.Duration
		expected       bool
	}{
		{0, 0, 100, false}, {0, 0, 159, false}, {0, 0, 160, true},
		{1, 0, 170, false}, {1, 5, 230, false}, {1, 5, 289, false}, {1, 5, 290, true},
	} {
		require.Equal(t, step.expected, log.ObserveState(step.epoch, step.trimLSN, step.now, GetRetention(10)), "step %+v", step)
	}
}
