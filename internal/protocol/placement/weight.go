package placement

import "math"

const (
	// weightUnit is the disk size in bytes that gives a default weight of 1.
	weightUnit = 1 << 30
	// weightHysteresisDivisor gives the fraction by which a disk's size must change before its weight does.
	// ZFS and Btrfs report a size that varies with their content, and each new weight is a new map version.
	weightHysteresisDivisor = 32
)

// ChooseWeight returns the Weight of a node that has had the weight current: configured, or else the size of its disk in GiB.
func ChooseWeight(configured uint32, diskCapacity uint64, current uint32) uint32 {
	if configured != 0 {
		return configured
	}
	weight := uint32(min(max(1, diskCapacity/weightUnit), math.MaxUint32))
	if max(weight, current)-min(weight, current) <= current/weightHysteresisDivisor {
		return current
	}
	return weight
}
