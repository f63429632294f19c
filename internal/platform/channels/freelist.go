package channels

// FreeList keeps as many unused buffers as its capacity. It is for large buffers in the client. A sync.Pool
// hides one in each processor, and so mostly misses on a large machine; see journal/client-cache.md.
type FreeList chan *[]byte

// GetBuffer returns an empty buffer. A new one has initialCapacity.
func (l FreeList) GetBuffer(initialCapacity int) *[]byte {
	select {
	case buffer := <-l:
		*buffer = (*buffer)[:0]
		return buffer
	default:
		return new(make([]byte, 0, initialCapacity))
	}
}

// PutBuffer keeps buffer for GetBuffer, unless the list is full.
func (l FreeList) PutBuffer(buffer *[]byte) { TrySend(l, buffer) }
