package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrDiscardedRead is the violation of CheckReads.
var ErrDiscardedRead = errors.New("reader saw a commit that was discarded (P3)")

// CheckReads returns an error if an owner has found that one of readStates, which readers without a lease have seen, is not committed.
func CheckReads(opens []*Open, readStates []State) error {
	var undecided []State
	for _, session := range slices.SortedFunc(slices.Values(opens), func(a, b *Open) int { return cmp.Compare(a.Epoch, b.Epoch) }) {
		if session.Epoch == 0 || session.Initial == Unread {
			continue
		}
		discarded := slices.DeleteFunc(undecided, func(state State) bool { return state == session.Initial })
		undecided = nil
		for _, commit := range session.Commits {
			switch commit.Outcome {
			case Unknown:
				undecided = append(undecided, commit.State)
			case Rejected:
				discarded = append(discarded, commit.State)
			case Acknowledged:
			}
		}
		if index := slices.IndexFunc(discarded, func(state State) bool { return slices.Contains(readStates, state) }); index >= 0 {
			return fmt.Errorf("%w: state %d, by session %+v", ErrDiscardedRead, discarded[index], *session)
		}
	}
	return nil
}
