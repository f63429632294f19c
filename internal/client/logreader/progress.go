package logreader

import (
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Progress is what the attempts of one open have read of a log, so that no attempt repeats the work of another. It is for one goroutine.
type Progress struct {
	// ReportsEveryTakeover makes FollowLog report an abandoned takeover even if it could omit the last record.
	ReportsEveryTakeover bool
	// RemainingUnknownLease is that of the last majority of the home group that has answered a reader without a seal.
	RemainingUnknownLease time.Duration

	loader *Loader
	name   string
	// prefetched is the result of PrefetchLog, or nil.
	prefetched *Recovery
	// payloads stays valid across epochs and owners, because a position has the checksum of its payload.
	payloads map[wire.Position][]byte
}

// NewProgress returns an empty progress for the database called name.
func (l *Loader) NewProgress(name string) *Progress {
	return &Progress{loader: l, name: name, payloads: map[wire.Position][]byte{}}
}

// ResumeProgress returns the progress that a failed open of the database called name has retained, or else an empty one.
func (l *Loader) ResumeProgress(name string) *Progress {
	progress := l.NewProgress(name)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous := l.retained[name]; previous != nil {
		// The timer of RetainProgress still refers to previous.
		progress.payloads, previous.payloads = previous.payloads, nil
		delete(l.retained, name)
	}
	return progress
}

// RetainProgress passes p to an open that starts within timing.RecoveryRetention. The caller must not use p again.
func (l *Loader) RetainProgress(p *Progress) {
	if len(p.payloads) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.retained == nil {
		l.retained = map[string]*Progress{}
	}
	l.retained[p.name], p.prefetched = p, nil
	time.AfterFunc(timing.RecoveryRetention, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.retained[p.name] == p {
			delete(l.retained, p.name)
		}
	})
}

func (p *Progress) restorePayloads(entries []wire.LogEntry) {
	for index := range entries {
		if record := &entries[index].Record; record.Payload == nil {
			record.Payload = p.payloads[record.Position]
		}
	}
}

func (p *Progress) savePayloads(entries []wire.LogEntry) {
	for index := range entries {
		if record := &entries[index].Record; record.Payload != nil {
			p.payloads[record.Position] = record.Payload
		}
	}
}
