package history

import (
	"errors"
	"testing"
)

func TestCheckReads(t *testing.T) {
	writer := createSession(1, Empty, Commit{12, 1, Acknowledged}, Commit{13, 2, Rejected}, Commit{14, 3, Unknown})
	for _, testCase := range []struct {
		name      string
		opens     []*Open
		readState State
		expected  error
	}{
		{"acknowledged commit", []*Open{writer, createSession(2, 3)}, 1, nil},
		{"rejected commit", []*Open{writer}, 2, ErrDiscardedRead},
		{"undecided commit", []*Open{writer, createSession(2, Unread), {}}, 3, nil},
		{"adopted commit", []*Open{writer, createSession(2, 3, Commit{22, 4, Acknowledged}), createSession(3, 4)}, 3, nil},
		{"discarded commit", []*Open{writer, createSession(2, 1)}, 3, ErrDiscardedRead},
		{"discarded after an unread open", []*Open{createSession(3, 1), createSession(2, Unread), writer}, 3, ErrDiscardedRead},
	} {
		if err := CheckReads(testCase.opens, []State{testCase.readState}); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: CheckReads() = %v, expected %v", testCase.name, err, testCase.expected)
		}
	}
}
