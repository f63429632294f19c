package disk

import (
	"errors"
	"io"
	"sync"
)

// Read is an asynchronous File.ReadAt. It and its Buffer belong to the ReadQueue until Poll returns it,
// and its File must stay open until then.
type Read struct {
	File   File
	Buffer []byte
	Offset int64
	// Owner is for the caller.
	Owner any

	// Size is the number of bytes that were read. The end of the file is no error.
	Size int
	Err  error
}

func (r *Read) setResult(size int, err error) {
	if r.Size, r.Err = size, err; errors.Is(err, io.EOF) {
		r.Err = nil
	}
}

// ReadQueue runs any number of reads at once, and finishes them in any order. It is not safe for concurrent use.
type ReadQueue interface {
	// AddRead leaves read to the next Poll.
	AddRead(read *Read)
	// Poll starts the added reads, and appends the finished ones to finished. It does not wait for the disk.
	Poll(finished []*Read) []*Read
	// Wait returns when the next Poll may find a finished read. It needs a started read that Poll has not returned.
	Wait()
	// GetDescriptor returns a descriptor that is readable while Poll would find a finished read.
	// A queue that returns -1 calls the notify function of FileSystem.OpenReadQueue instead.
	GetDescriptor() int
	// Close requires that Poll has returned every read.
	Close()
}

// maxWorkerCount bounds the threads that a stalled disk can block for one portableQueue.
const maxWorkerCount = 64

// portableQueue is the ReadQueue that needs only File. Each read that misses the page cache takes a goroutine.
type portableQueue struct {
	notify func()
	added  []*Read

	mutex       sync.Mutex
	hasFinished sync.Cond
	// missed has the reads that wait for a worker.
	missed, finished []*Read
	workerCount      int
}

// NewPortableReadQueue implements FileSystem.OpenReadQueue for any file system.
// Without notify, Poll itself waits for the last read, which saves a lone read its goroutine.
func NewPortableReadQueue(notify func()) ReadQueue {
	q := &portableQueue{notify: notify}
	q.hasFinished.L = &q.mutex
	return q
}

func (q *portableQueue) AddRead(read *Read) { q.added = append(q.added, read) }

func (q *portableQueue) Poll(finished []*Read) []*Read {
	for index, read := range q.added {
		if q.notify == nil && index == len(q.added)-1 {
			read.setResult(read.File.ReadAt(read.Buffer, read.Offset))
			finished = append(finished, read)
		} else if read.Size, read.Err = read.File.ReadCachedAt(read.Buffer, read.Offset); read.Err == nil {
			finished = append(finished, read)
		} else {
			q.delegateRead(read)
		}
	}
	q.added = q.added[:0]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	finished, q.finished = append(finished, q.finished...), q.finished[:0]
	return finished
}

func (q *portableQueue) delegateRead(read *Read) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.workerCount == maxWorkerCount {
		q.missed = append(q.missed, read)
		return
	}
	q.workerCount++
	go func() {
		for ; read != nil; read = q.finishRead(read) {
			read.setResult(read.File.ReadAt(read.Buffer, read.Offset))
		}
	}()
}

// finishRead returns the worker's next read, or nil if it must end.
func (q *portableQueue) finishRead(read *Read) (next *Read) {
	q.mutex.Lock()
	q.finished = append(q.finished, read)
	isFirst := len(q.finished) == 1
	if len(q.missed) == 0 {
		q.workerCount--
	} else {
		next, q.missed = q.missed[0], q.missed[1:]
	}
	q.mutex.Unlock()
	if isFirst {
		q.hasFinished.Signal()
	}
	if isFirst && q.notify != nil {
		q.notify()
	}
	return next
}

func (q *portableQueue) Wait() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.finished) == 0 {
		q.hasFinished.Wait()
	}
}

func (*portableQueue) GetDescriptor() int { return -1 }

func (*portableQueue) Close() {}
