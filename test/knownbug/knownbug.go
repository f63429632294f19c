// Package knownbug marks the tests that show a bug of docs/known-issues.md.
package knownbug

import "testing"

// ExpectFailure takes the result of a check of the correct behaviour, which the bug called description breaks.
// It fails the test if violation is nil, so that a fixed bug cannot stay listed.
//
// The test asserts its set-up as usual, and passes only the broken promise here.
func ExpectFailure(t testing.TB, description string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("the known bug %q no longer shows: assert the correct behaviour, and remove the bug from docs/known-issues.md", description)
		return
	}
	t.Logf("expected failure %q: %v", description, violation)
}
