// Package channels has the non-blocking channel operations that the language lacks, and a free list built on them.
package channels

// TrySend sends value unless that would block, and reports whether it did.
func TrySend[T any](channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	default:
		return false
	}
}

// Notify wakes the receiver of a channel of capacity 1. Notifications that it has not received yet count as one.
func Notify(channel chan<- struct{}) { TrySend(channel, struct{}{}) }
