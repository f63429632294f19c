package placement

import (
	"cmp"
	"math"
	"slices"
)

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

// GetDiskSize returns DiskSize, or else the size that a default Weight implies, or 0. configuredWeight is that of the node's configuration.
func (n *Node) GetDiskSize(configuredWeight uint32) uint64 {
	// A weight of 1 also stands for every smaller disk.
	if n.DiskSize == 0 && configuredWeight == 0 && n.Weight > 1 {
		return uint64(n.Weight) * weightUnit
	}
	return n.DiskSize
}

// computeScales returns, for each NodeID, the mean weight of the active nodes divided by that of the node. Weights within the
// planner's tolerance count as equal, so that disks of nearly one size cause no moves. An unknown weight counts as the median.
func computeScales(m *Map) []float64 {
	scales := slices.Repeat([]float64{1}, len(m.Nodes)+1)
	var weights []uint32
	for index := range m.Nodes {
		if node := &m.Nodes[index]; node.State == NodeActive && node.Weight != 0 {
			weights = append(weights, node.Weight)
		}
	}
	if len(weights) == 0 {
		return scales
	}
	slices.Sort(weights)
	rounded, lowest, sum := map[uint32]float64{}, weights[0], 0.0
	for _, weight := range weights {
		if weight-lowest > lowest/toleranceDivisor {
			lowest = weight
		}
		rounded[weight] = float64(lowest)
		sum += float64(lowest)
	}
	for index := range m.Nodes {
		scales[index+1] = sum / float64(len(weights)) / cmp.Or(rounded[m.Nodes[index].Weight], rounded[weights[len(weights)/2]])
	}
	return scales
}
