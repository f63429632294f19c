//go:build (amd64 || arm64) && !go1.27

package blocking

import _ "unsafe" // For go:linkname.

// thread and processor mirror the start of the types m and p of Go 1.26's runtime.
type thread struct {
	_         [208]byte
	processor *processor
}

type processor struct {
	id           int32
	_            [12]byte
	scheduleTick uint32
	_            [28]byte
	thread       *thread
}

//go:linkname getThread runtime.getm
func getThread() *thread

//go:linkname pinProcessor runtime.procPin
func pinProcessor() (id int)

//go:linkname unpinProcessor runtime.procUnpin
func unpinProcessor()

// hasKnownLayout guards against a patch release that moves a field.
var hasKnownLayout = checkLayout()

func checkLayout() bool {
	id := pinProcessor()
	defer unpinProcessor()
	current := getThread()
	return current.processor != nil && current.processor.thread == current && int(current.processor.id) == id
}

// restartTimeSlice counts the acquisition of a processor as a scheduling event, which the runtime
// omits. It would take all the threads that use a processor in turn for one goroutine, and preempt
// one every 10 ms. For a callback from C that costs two thread handoffs; see journal/go-scheduler.md.
//
//go:norace
func restartTimeSlice() {
	if hasKnownLayout {
		pinProcessor()
		getThread().processor.scheduleTick++
		unpinProcessor()
	}
}
