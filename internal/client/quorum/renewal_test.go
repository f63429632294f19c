package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyManyIdleLeasesAreRenewedLessOften(t *testing.T) {
	sessions := make([]*Session, minIdleSessionCount)
	for index := range sessions {
		sessions[index] = &Session{}
	}
	var schedule renewalSchedule
	getNextInterval := func(sessions []*Session) time.Duration {
		schedule.startRound(time.Now(), sessions, 15*time.Second)
		return schedule.interval
	}
	sessions[0].committed.LSN = 1
	require.Equal(t, 3*time.Second, getNextInterval(sessions))
	require.Equal(t, 5*time.Second, getNextInterval(sessions))
	sessions[1].committed.LSN = 1
	require.Equal(t, 3*time.Second, getNextInterval(sessions))
	require.Equal(t, 3*time.Second, getNextInterval(sessions[:2]))
}
