package wire

// maxReaderBarrierCount bounds the work of FollowsByReaderBarriers.
const maxReaderBarrierCount = 64

// BuildReaderBarrier returns the record with which a member finishes an abandoned takeover on behalf of a reader.
// It depends on previous alone, and has no origin epoch. An owner thus tells it from another owner's barrier by its position.
func BuildReaderBarrier(previous Position) Record {
	barrier := Record{Position: Position{LSN: previous.LSN + 1, Size: previous.Size, Exists: previous.Exists}, PreviousChecksum: previous.Checksum}
	barrier.Checksum = barrier.ComputeChecksum()
	return barrier
}

// FollowsByReaderBarriers reports whether position is base, or only results of BuildReaderBarrier lead from base to it.
func FollowsByReaderBarriers(position, base Position) bool {
	for count := 0; base.LSN < position.LSN && count < maxReaderBarrierCount; count++ {
		base = BuildReaderBarrier(base).Position
	}
	return position == base
}
