package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckCommands(t *testing.T) {
	suspend, resume := Command{Interval{10, 20}, Suspend, true}, Command{Interval{30, 40}, Resume, true}
	failedResume := Command{Interval{30, 40}, Resume, false}
	for name, test := range map[string]struct {
		commands []Command
		open     Open
		access   Access
		expected error
	}{
		"commit during an eviction":     {commands: []Command{suspend}, open: Open{Epoch: 1, Commits: []Commit{{19, 1, Acknowledged}}}},
		"commit after an eviction":      {commands: []Command{suspend}, open: Open{Epoch: 1, Commits: []Commit{{21, 1, Acknowledged}}}, expected: ErrEvictedOwner},
		"lease after an eviction":       {commands: []Command{suspend}, open: Open{Epoch: 1, LastLeaseCheck: 21}, expected: ErrEvictedOwner},
		"lease after a resumption":      {commands: []Command{resume}, open: Open{Epoch: 1, LastLeaseCheck: 41}},
		"access during the suspend":     {commands: []Command{suspend}, access: Access{Interval{19, 25}, false}},
		"access while suspended":        {commands: []Command{suspend, resume}, access: Access{Interval{21, 29}, false}, expected: ErrSuspendedAccess},
		"access after a failed resume":  {commands: []Command{suspend, failedResume}, access: Access{Interval{41, 42}, false}},
		"refusal after a failed resume": {commands: []Command{suspend, failedResume}, access: Access{Interval{41, 42}, true}},
		"refusal before the suspension": {commands: []Command{suspend}, access: Access{Interval{1, 9}, true}, expected: ErrFalseSuspension},
		"refusal after the resumption":  {commands: []Command{suspend, resume}, access: Access{Interval{41, 42}, true}, expected: ErrFalseSuspension},
	} {
		require.ErrorIs(t, CheckCommands(test.commands, []*Open{&test.open}, []Access{test.access}, true), test.expected, name)
	}
}
