package wal

import "sync/atomic"

// PositionMirror is a copy of a log's Position. It has no pointers, so it can be in memory that outlives the process.
type PositionMirror struct {
	incarnation, end atomic.Uint64
}

// GetPosition returns a position that includes every entry that the log has reported as durable.
func (m *PositionMirror) GetPosition() Position { return Position{m.incarnation.Load(), m.end.Load()} }

// SetPosition stores position. A log only raises both fields, so a crash between the stores leaves a position between the old and the new one.
func (m *PositionMirror) SetPosition(position Position) {
	m.end.Store(position.End)
	m.incarnation.Store(position.Incarnation)
}

// SetMirror makes the log store its position in mirror now, and after each flush before any waiter learns of that.
func (l *Log) SetMirror(mirror *PositionMirror) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.mirror = mirror
	l.updateMirrorLocked()
}

func (l *Log) updateMirrorLocked() {
	if l.mirror != nil {
		l.mirror.SetPosition(completePosition(l.position, l.durableEnd))
	}
}
