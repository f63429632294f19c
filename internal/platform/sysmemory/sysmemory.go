// Package sysmemory reads how much memory the machine and the cgroups of this process allow.
package sysmemory

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Status has sizes in bytes, each the least of the machine and the cgroups. AvailableSize includes the page cache.
type Status struct {
	TotalSize, AvailableSize int64
}

// cgroupFiles names the files of one version of the memory controller.
type cgroupFiles struct {
	mountDirectory, usageFile, statPrefix string
	limitFiles                            []string
}

var (
	version1Files = cgroupFiles{"sys/fs/cgroup/memory", "memory.usage_in_bytes", "total_", []string{"memory.limit_in_bytes"}}
	version2Files = cgroupFiles{"sys/fs/cgroup", "memory.current", "", []string{"memory.max", "memory.high"}}
)

// ReadStatus ignores the files that it cannot read. Without /proc, it counts only free memory as available.
func ReadStatus() Status {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // It fails only for an invalid address.
	return readStatus(os.DirFS("/"), Status{int64(info.Totalram) * int64(info.Unit), int64(info.Freeram) * int64(info.Unit)})
}

func readStatus(root fs.FS, status Status) Status {
	if availableKiB := findValue(readText(root, "proc/meminfo"), "MemAvailable:"); availableKiB > 0 {
		status.AvailableSize = availableKiB << 10
	}
	machineSize := status.TotalSize
	for line := range strings.Lines(readText(root, "proc/self/cgroup")) {
		_, membership, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(membership, ":")
		files := version2Files
		if slices.Contains(strings.Split(controllers, ","), "memory") {
			files = version1Files
		} else if controllers != "" {
			continue
		}
		// Each ancestor's limit applies, and a container may have its own cgroup mounted as the root.
		for group = path.Join("/", group); ; group = path.Dir(group) {
			files.applyLimits(root, path.Join(files.mountDirectory, group), machineSize, &status)
			if group == "/" {
				break
			}
		}
	}
	return status
}

func (f cgroupFiles) applyLimits(root fs.FS, directory string, machineSize int64, status *Status) {
	for _, limitFile := range f.limitFiles {
		limit := findValue(readText(root, path.Join(directory, limitFile)), "")
		if limit <= 0 || limit >= machineSize {
			continue
		}
		stat := readText(root, path.Join(directory, "memory.stat"))
		pageCacheSize := findValue(stat, f.statPrefix+"inactive_file ") + findValue(stat, f.statPrefix+"active_file ")
		usedSize := findValue(readText(root, path.Join(directory, f.usageFile)), "") - pageCacheSize
		*status = Status{min(status.TotalSize, limit), min(status.AvailableSize, max(limit-usedSize, 0))}
	}
}

func readText(root fs.FS, name string) string {
	content, _ := fs.ReadFile(root, name) // A missing file has no values.
	return string(content)
}

// findValue returns the number after prefix in the first line that starts with it, or 0 if there is none.
func findValue(text, prefix string) int64 {
	for line := range strings.Lines(text) {
		if rest, isFound := strings.CutPrefix(line, prefix); isFound {
			number, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
			value, _ := strconv.ParseInt(number, 10, 64) // "max" gives 0.
			return value
		}
	}
	return 0
}
