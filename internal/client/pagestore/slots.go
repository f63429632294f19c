package pagestore

// slotArray allocates the blocks of a Buffer. It prefers memory, and closes the file once that has no
// block in use: readers that always overlap must not keep the file of one large commit forever.
type slotArray struct {
	buffer *Buffer
	// slotCount includes the free slots.
	slotCount                       uint32
	freeMemorySlots, freeSpillSlots []uint32
}

func getSlotOffset(slot uint32) int64 { return int64(slot) * blockSize }

func popSlot(slots *[]uint32) (slot uint32) {
	last := len(*slots) - 1
	slot, *slots = (*slots)[last], (*slots)[:last]
	return slot
}

func (a *slotArray) storeBlock(content []byte) (slot uint32, err error) {
	switch {
	case len(a.freeMemorySlots) > 0:
		slot = popSlot(&a.freeMemorySlots)
	case len(a.freeSpillSlots) > 0:
		slot = popSlot(&a.freeSpillSlots)
	default:
		slot = a.slotCount
		a.slotCount++
	}
	if err = a.buffer.WriteBytes(content, getSlotOffset(slot)); err != nil {
		a.freeSlot(slot)
	}
	return slot, err
}

func (a *slotArray) freeSlot(slot uint32) {
	if a.buffer.isInMemory(getSlotOffset(slot)) {
		a.freeMemorySlots = append(a.freeMemorySlots, slot)
		return
	}
	a.freeSpillSlots = append(a.freeSpillSlots, slot)
	if memorySlotCount := uint32(len(a.buffer.chunks) * chunkSize / blockSize); memorySlotCount+uint32(len(a.freeSpillSlots)) == a.slotCount {
		a.buffer.closeSpill()
		a.slotCount, a.freeSpillSlots = memorySlotCount, nil
	}
}

func (a *slotArray) freeAllSlots() {
	a.buffer.Reset()
	a.slotCount, a.freeMemorySlots, a.freeSpillSlots = 0, a.freeMemorySlots[:0], nil
}
