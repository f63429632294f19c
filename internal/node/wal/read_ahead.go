package wal

import "github.com/pumice-fleetworks/picket/internal/platform/disk"

// readAheadChunkCount is the number of reads that a replay keeps in flight.
const readAheadChunkCount = 8

// readAhead reads the chunks that follow a scanner's position, so that the disk works during the replay of the earlier ones.
type readAhead struct {
	// chunks are consecutive.
	chunks []*readAheadChunk
	// end is the position after the last chunk.
	end uint64
}

type readAheadChunk struct {
	start uint64
	data  []byte
	// data and err are valid once done is closed.
	done chan struct{}
	err  error
}

// readAt fills data from position, which must not be below that of an earlier call.
func (r *readAhead) readAt(l *Log, data []byte, position uint64) error {
	var spares [][]byte
	for len(r.chunks) > 0 && r.chunks[0].start+uint64(len(r.chunks[0].data)) <= position {
		<-r.chunks[0].done
		spares, r.chunks = append(spares, r.chunks[0].data), r.chunks[1:]
	}
	chunkSize, dataEnd := min(maxScanWindowSize, l.segmentSize), position+uint64(len(data))
	limit := min(dataEnd+readAheadChunkCount*chunkSize, l.getPreparedEndLocked())
	for r.end = max(r.end, position); r.end < limit; {
		if len(spares) == 0 {
			spares = append(spares, disk.AllocateAligned(int(chunkSize)))
		}
		chunk := &readAheadChunk{start: r.end, data: spares[0][:min(chunkSize, l.getPreparedEndLocked()-r.end)], done: make(chan struct{})}
		extents := l.appendExtentsLocked(nil, chunk.start, chunk.data)
		go func() {
			defer close(chunk.done)
			chunk.err = readExtents(extents)
		}()
		spares, r.chunks, r.end = spares[1:], append(r.chunks, chunk), r.end+uint64(len(chunk.data))
	}
	for _, chunk := range r.chunks {
		if len(data) == 0 {
			break
		}
		if <-chunk.done; chunk.err != nil {
			return chunk.err
		}
		size := copy(data, chunk.data[position-chunk.start:])
		data, position = data[size:], position+uint64(size)
	}
	return nil
}

// discardChunks waits for the reads in flight. Any position may follow.
func (r *readAhead) discardChunks() {
	for _, chunk := range r.chunks {
		<-chunk.done
	}
	*r = readAhead{}
}
