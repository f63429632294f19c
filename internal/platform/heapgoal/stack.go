package heapgoal

// GrowStack gives a new goroutine a stack of 32 KiB while that is cheap to copy. Deep calls would copy it four times, each with all its frames.
//
//go:noinline
func GrowStack() { reserveFrame(false) }

//go:noinline
func reserveFrame(usesFrame bool) {
	if usesFrame {
		var frame [16 << 10]byte
		keepFrame(frame[:])
	}
}

//go:noinline
func keepFrame([]byte) {}
