//go:build !(amd64 || arm64) || go1.27

package blocking

// restartTimeSlice does nothing for a runtime whose layout timeslice.go does not describe. That only costs time.
func restartTimeSlice() {}
