package node

import (
	"log/slog"
	"os"

	"github.com/zeebo/xxh3"
)

// readMachineID returns placement.Node.MachineID, or 0 if the kernel does not tell. Unlike /etc/machine-id, the
// kernel's boot ID is the same in all containers of a machine, and differs between machines with one disk image.
func readMachineID(logger *slog.Logger) uint64 {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		logger.Warn("cannot read the kernel's boot ID; only the configuration identifies this node's host", "error", err)
		return 0
	}
	return xxh3.Hash(bootID)
}
