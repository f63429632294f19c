// Package panics turns panics into errors. The client runs inside an application,
// which a panic on any of the client's goroutines would otherwise end. Servers
// do not use it: their restart is safer than their continuation.
package panics

import (
	"fmt"
	"runtime/debug"
)

// Recover ends a panic and passes it to handle. The caller must defer it directly.
func Recover(handle func(error)) {
	if value := recover(); value != nil {
		handle(describePanic(value))
	}
}

// Capture ends a panic and stores it in *result. The caller must defer it directly.
func Capture(result *error) {
	if value := recover(); value != nil {
		*result = describePanic(value)
	}
}

func describePanic(value any) error {
	return fmt.Errorf("panic: %v\n%s", value, debug.Stack())
}
