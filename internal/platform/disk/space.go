package disk

// maxReservedSpace bounds the result of GetReservedSpace.
const maxReservedSpace = 1 << 30

// GetReservedSpace returns the bytes of a disk that shards leave to logs, fences and deletes.
func GetReservedSpace(capacity uint64) uint64 { return min(capacity/16, maxReservedSpace) }
