package transport

import (
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	// maxTransferSize bounds the bytes of one system call, so that streams take turns.
	maxTransferSize = 256 << 10
	// A sender delegates a queue above maxInlineSize to the poller, so that the
	// copies of a large message for several servers are encrypted in parallel.
	maxInlineSize = 64 << 10
	// maxInlineWrites bounds the time that a sender spends on the frames of other senders.
	maxInlineWrites = 3
	// inputEvents reports the end of a connection before the input that precedes it is read.
	inputEvents = unix.EPOLLIN | unix.EPOLLRDHUP
)

// streamOwner is the client's or the server's state of a connection.
type streamOwner interface {
	// handleFrame is called with readMutex held. An error closes the stream.
	handleFrame(frame) error
	// createOutgoingPayload returns an empty value of the type that this side sends.
	createOutgoingPayload() codec.Value
	// handleReadError is called with readMutex held, before err closes the stream.
	handleReadError(err error)
	// isSaturated reports whether reading must pause. It must not take a lock.
	// Whoever makes it false must then call flushFrames.
	isSaturated() bool
	// handleClose is called once, without the stream's lock.
	handleClose(err error)
}

// stream exchanges frames over a link without ever blocking. Frames can be
// queued before the link is attached.
type stream struct {
	owner   streamOwner
	buffers *bufferPool
	// queuedSize is the number of plaintext bytes that have not been encrypted yet.
	queuedSize atomic.Int64
	// progressCount increases when the peer sends data or drains a full socket buffer.
	progressCount atomic.Uint64
	// awaitsBatchEnd is set while the poller is certain to call flushFrames, and prefers to choose the thread.
	awaitsBatchEnd atomic.Bool
	// isDisconnected is set once either side has closed the connection. Input may still be unread.
	isDisconnected atomic.Bool
	// announced is the last result of RevocationList.Encode that was sent.
	announced atomic.Pointer[[]byte]
	// readMutex guards reader and peerHistory. The poller or one of its helpers holds it, or a caller that has borrowed the input.
	readMutex sync.Mutex
	reader    frameReader
	// peerHistory is the other end's last announcement, or nil.
	peerHistory *placement.History

	mutex sync.Mutex
	link
	poller *poller
	// sentHistory is that of the last queued frame.
	sentHistory *placement.History
	// events is the set that the poller reports for the socket.
	events uint32
	// queue holds whole frames. The first queueOffset bytes of queue[0] have been encrypted.
	queue       []*[]byte
	queueOffset int
	// At most one of isWriting (a sender writes) and isDelegated (the poller writes) is set.
	isWriting   bool
	isDelegated bool
	// hasUnsentOutput means that the socket buffer did not accept all of the ciphertext.
	hasUnsentOutput bool
	// discardsOutput is set by a failed write. Reading continues until the
	// input that has already arrived is consumed.
	discardsOutput bool
	isPaused       bool
	isBorrowed     bool
	isClosed       bool
}

// attachLink starts reading from connection. After an error the caller still owns connection.
func (s *stream) attachLink(connection link, assigned *poller) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	descriptor := connection.socket.descriptor
	if err := assigned.epoll.changeEvents(descriptor, 0, inputEvents); err != nil {
		return err
	}
	s.link, s.poller, s.events = connection, assigned, inputEvents
	for _, buffer := range s.queue {
		s.queuedSize.Add(-int64(len(*buffer)))
		s.convertFramesLocked(buffer)
		s.queuedSize.Add(int64(len(*buffer)))
	}
	assigned.addStream(descriptor, s)
	// The handshake may have read beyond its last message.
	assigned.scheduleStream(s)
	return nil
}

// queueFrame takes ownership of buffer, which is from s.buffers. The frame is sent under history, which may be nil.
func (s *stream) queueFrame(buffer *[]byte, history *placement.History) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.announceHistoryLocked(history)
	s.queueFrameLocked(buffer)
}

func (s *stream) queueFrameLocked(buffer *[]byte) {
	if s.discardsOutput {
		s.buffers.putBuffer(buffer)
		return
	}
	s.convertFramesLocked(buffer)
	s.queuedSize.Add(int64(len(*buffer)))
	if len(s.queue) > 0 {
		if last := s.queue[len(s.queue)-1]; len(*last)+len(*buffer) <= cap(*last) {
			*last = append(*last, *buffer...)
			s.buffers.putBuffer(buffer)
			return
		}
	}
	s.queue = append(s.queue, buffer)
}

// flushFrames writes the queue on the caller's thread, unless another thread
// is writing and will include it.
func (s *stream) flushFrames() {
	if scheduled := s.writeInline(); scheduled != nil {
		// Delegating would take two system calls under the mutex, while senders wait for it.
		scheduled.epoll.interruptWait()
	}
}

// writeInline returns the poller to wake if it has left frames to that.
func (s *stream) writeInline() (scheduled *poller) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.poller == nil {
		return nil
	}
	if !s.isWriting && !s.isDelegated {
		s.isWriting = true
		for count := 0; count < maxInlineWrites && len(s.queue) > 0 && !s.needsDelegationLocked(); count++ {
			s.writeOnceLocked()
		}
		s.isWriting, s.isDelegated = false, s.needsDelegationLocked()
		if !s.isDelegated && len(s.queue) > 0 {
			scheduled = s.poller
			scheduled.enqueueStream(s)
		}
	}
	s.updateEventsLocked()
	return scheduled
}

func (s *stream) needsDelegationLocked() bool {
	return s.hasUnsentOutput || s.queuedSize.Load() > maxInlineSize
}

// continueWriting is called by the poller when the socket is writable.
func (s *stream) continueWriting() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDelegated || s.isClosed {
		return
	}
	if s.hasUnsentOutput {
		s.progressCount.Add(1)
	}
	s.writeOnceLocked()
	s.isDelegated = len(s.queue) > 0 || s.hasUnsentOutput
	s.updateEventsLocked()
}

// writeOnceLocked makes one write system call, during which it releases the
// mutex. Other senders only append to the queue meanwhile.
func (s *stream) writeOnceLocked() {
	var plaintext []byte
	if !s.hasUnsentOutput {
		plaintext = (*s.queue[0])[s.queueOffset:]
		plaintext = plaintext[:min(len(plaintext), maxTransferSize)]
	}
	err := s.sendUnlocked(plaintext)
	s.hasUnsentOutput = errors.Is(err, errWouldBlock)
	if s.discardsOutput || (err != nil && !s.hasUnsentOutput) {
		s.discardOutputLocked()
		s.socket.shutDown()
		return
	}
	s.queuedSize.Add(-int64(len(plaintext)))
	if s.queueOffset += len(plaintext); len(s.queue) > 0 && s.queueOffset == len(*s.queue[0]) {
		s.buffers.putBuffer(s.queue[0])
		s.queue, s.queueOffset = slices.Delete(s.queue, 0, 1), 0
	}
}

// sendUnlocked retakes the mutex even after a panic, because a deferred Unlock of an unlocked mutex is fatal.
func (s *stream) sendUnlocked(plaintext []byte) error {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	if _, err := s.session.Write(plaintext); err != nil {
		return err
	}
	return s.socket.sendOutput()
}

// discardOutputLocked does not recycle the buffers, since a writer may be reading the first.
func (s *stream) discardOutputLocked() {
	s.discardsOutput, s.hasUnsentOutput, s.queue = true, false, nil
	s.queuedSize.Store(0)
}

// updateEventsLocked resumes reading if possible, and tells the poller which events to report.
func (s *stream) updateEventsLocked() {
	if s.isClosed {
		return
	}
	if s.isPaused && !s.owner.isSaturated() {
		s.isPaused = false
		s.poller.scheduleStream(s)
	}
	var events uint32
	if !s.isPaused && !s.isBorrowed {
		events |= inputEvents
	}
	if s.isDelegated {
		events |= unix.EPOLLOUT
	}
	if err := s.poller.epoll.changeEvents(s.socket.descriptor, s.events, events); err != nil {
		go s.closeStream(err)
		return
	}
	s.events = events
}

// readFrames handles the frames that at most one read system call completes.
// The poller reports the socket again if more is available, which saves the
// system call that would find it empty.
func (s *stream) readFrames(ciphertext, scratch []byte) (frameCount int32) {
	hasReceived := false
	for !s.owner.isSaturated() {
		next, err := s.reader.readFrame(s.session, scratch)
		switch {
		case err == nil:
			frameCount++
			err = s.receiveFrame(next)
		case errors.Is(err, errWouldBlock) && !hasReceived:
			hasReceived = true
			if err = s.socket.receiveInput(ciphertext); err == nil {
				s.progressCount.Add(1)
			}
		case errors.Is(err, errAwaitsMemory):
			continue
		}
		if err != nil {
			s.socket.input = nil
			if !errors.Is(err, errWouldBlock) {
				s.owner.handleReadError(err)
				s.closeStream(err)
			}
			return frameCount
		}
	}
	if hasReceived {
		s.socket.input = slices.Clone(s.socket.input)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPaused = true
	s.updateEventsLocked()
	return frameCount
}

// closeStream releases the link and calls handleClose. Only its first call has an effect.
func (s *stream) closeStream(err error) {
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return
	}
	s.isClosed = true
	s.isDisconnected.Store(true)
	s.discardOutputLocked()
	s.mutex.Unlock()
	// The rest can block, so it runs without the mutex. The link, poller and events of a closed stream never change.
	if s.poller != nil {
		// If the removal fails, closing the descriptor removes it.
		_ = s.poller.epoll.changeEvents(s.socket.descriptor, s.events, 0)
		s.poller.removeStream(s.socket.descriptor)
		s.socket.closeDescriptor()
	}
	s.owner.handleClose(err)
}
