// Package xtrace is a temporary trace of the commit path, with switches that change during a run.
package xtrace

import (
	"encoding/json"
	"fmt"
	"golang.org/x/sys/unix"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"
	"unsafe"
)

type Variant struct{ K, Spin, Stall, Quiet, Yield, Score, Frames, Lead, Prio, Par, Slice, Huge, NoGC, Trace int }

var defaults = Variant{K: 4, Spin: 30, Stall: 2000, Quiet: 1, Yield: 1, Score: 500, Frames: 4}
var V = defaults
var sink = new([64]byte)

func init() {
	go func() {
		last := ""
		for range time.Tick(100 * time.Millisecond) {
			text, _ := os.ReadFile(os.Getenv("VARIANT_PATH"))
			if len(text) == 0 || string(text) == last {
				continue
			}
			last = string(text)
			v := defaults
			_ = json.Unmarshal(text, &v)
			old := V
			V = v
			if v.Slice != old.Slice {
				tasks, _ := os.ReadDir("/proc/self/task")
				for _, t := range tasks {
					status, _ := os.ReadFile("/proc/self/task/" + t.Name() + "/status")
					if id, _ := strconv.Atoi(t.Name()); !strings.Contains(string(status), "SigBlk:\t0000000000000000") {
						_ = unix.SchedSetAttr(id, &unix.SchedAttr{Runtime: uint64(v.Slice) * 1000}, 0)
					}
				}
			}
			if v.NoGC == 1 {
				debug.SetGCPercent(-1)
			}
			if v.Huge > old.Huge {
				sink = new([64]byte)
				a := uintptr(unsafe.Pointer(sink))
				maps, _ := os.ReadFile("/proc/self/maps")
				for _, line := range strings.Split(string(maps), "\n") {
					var s, e uintptr
					fmt.Sscanf(line, "%x-%x", &s, &e)
					if s>>34 == a>>34 && strings.Contains(line, "rw-p") {
						unix.Syscall(unix.SYS_MADVISE, s, e-s, unix.MADV_HUGEPAGE)
						unix.Syscall(unix.SYS_MADVISE, s, e-s, unix.MADV_COLLAPSE)
					}
				}
			}
		}
	}()
}
