package history

import (
	"errors"
	"testing"
)

// createSession returns a session whose open spans the instants 10*epoch and 10*epoch+1.
func createSession(epoch uint64, initial State, commits ...Commit) *Open {
	start := Instant(10 * epoch)
	return &Open{Interval: Interval{start, start + 1}, Creates: epoch == 1, Epoch: epoch, Initial: initial, Commits: commits}
}

func TestCheck(t *testing.T) {
	acknowledged, unknown := Commit{12, 1, Acknowledged}, Commit{13, 2, Unknown}
	deleted := Commit{13, Absent, Acknowledged}
	writer := createSession(1, Empty, acknowledged, unknown)
	deleter := createSession(1, Empty, acknowledged, deleted)
	leaseHolder := &Open{Interval: Interval{10, 11}, Creates: true, Epoch: 1, LastLeaseCheck: 22}
	notFound := &Open{Interval: Interval{15, 16}, IsNotFound: true}
	for _, testCase := range []struct {
		name     string
		opens    []*Open
		expected error
	}{
		{"unknown commit is absent", []*Open{writer, createSession(2, 1)}, nil},
		{"unknown commit is present", []*Open{writer, createSession(2, Unread), createSession(3, 2)}, nil},
		{"acknowledged commit is lost", []*Open{writer, createSession(2, Empty)}, ErrWrongState},
		{"absent commit reappears", []*Open{writer, createSession(2, 1), createSession(3, 2)}, ErrWrongState},
		{"present commit disappears", []*Open{writer, createSession(2, 2), createSession(3, 1)}, ErrWrongState},
		{"rejected commit appears", []*Open{createSession(1, Empty, Commit{12, 1, Rejected}), createSession(2, 1)}, ErrWrongState},
		{"fenced commit appears", []*Open{createSession(1, Empty, Commit{22, 1, Unknown}), createSession(2, Unread), createSession(3, 1)}, ErrWrongState},
		{"fenced commit succeeds", []*Open{createSession(1, Empty, Commit{22, 1, Acknowledged}), createSession(2, Unread)}, ErrFencedCommit},
		{"commit follows an unknown outcome", []*Open{createSession(1, Empty, unknown, Commit{14, 3, Acknowledged})}, ErrIgnoredError},
		{"epoch is granted twice", []*Open{writer, createSession(1, 1)}, ErrEpochOrder},
		{"epoch decreases", []*Open{writer, {Interval: Interval{1, 2}, Epoch: 2}}, ErrEpochOrder},
		{"leases overlap", []*Open{leaseHolder, createSession(2, Empty)}, ErrSharedLease},
		{"deleted database is not found", []*Open{deleter, notFound}, nil},
		{"existing database is not found", []*Open{writer, notFound}, ErrFalseNotFound},
		{"deleted content returns", []*Open{deleter, createSession(2, 1)}, ErrWrongState},
		{"deleted database opens", []*Open{deleter, createSession(2, Empty)}, ErrWrongState},
		{"failed open creates the database", []*Open{deleter, {Interval: Interval{15, 16}, Creates: true}, createSession(2, Empty)}, nil},
	} {
		if err := Check(testCase.opens, true); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: Check() = %v, expected %v", testCase.name, err, testCase.expected)
		}
	}
	if err := Check([]*Open{leaseHolder, createSession(2, Empty)}, false); err != nil {
		t.Errorf("leases overlap under clock faults: Check() = %v, expected nil", err)
	}
}
