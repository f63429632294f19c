package recorder

import (
	"context"
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/test/fault/history"
)

// CommitAcrossOutage opens a new database that has no other writer, calls startOutage, and starts a commit.
// The session then reads until it succeeds. The random writers may all be paused or closed at that time.
func (r *Recorder) CommitAcrossOutage(ctx context.Context, startOutage func()) (waitForRead func() error, err error) {
	own := database{fmt.Sprintf("%s-%x", r.options.DatabasePrefix, generateID()), smallRowCount}
	p, err := startProcess(r, []database{own}, "share=process")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	s := &session{writer: p.writers[0], id: generateID()}
	for ctx.Err() == nil && (!s.openDatabase() || !s.readHead(history.Read, 0)) {
		s.closeDatabase()
		s = &session{writer: s.writer, id: generateID()}
	}
	startOutage()
	result := make(chan error, 1)
	go func() {
		defer cancel()
		isUsable := s.executeTransaction(s.newCommitEvent(0)) || s.recoverFromError(0)
		for !isUsable && !p.hasEnded.Load() && clock.Sleep(ctx, openRetryDelay) == nil {
			isUsable = s.readHead(history.Read, 0)
		}
		s.closeDatabase()
		p.endProcess()
		result <- errors.Join(ctx.Err(), r.auditDatabase(ctx, own))
	}()
	return func() error { return <-result }, nil
}
