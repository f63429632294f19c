// Package fault tests the promises of docs/guarantees.md on real processes, through the loadable extension.
//
// TestPromisesUnderFaults records a history while it injects every kind of fault, and
// checks it. The other tests cover damaged files, full disks and repair.
package fault
