package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/history"
)

// transaction applies each change to a volume.Transaction and to the model.
// After its first error it does nothing, and commit returns that error.
type transaction struct {
	session *session
	actual  *volume.Transaction
	content []byte
	err     error
}

func (s *session) beginTransaction() *transaction {
	return &transaction{session: s, actual: s.volume.Begin(), content: slices.Clone(s.content)}
}

func (t *transaction) runStep(description string, step func() error) {
	if t.err == nil {
		t.err = t.session.runOperation(description, step)
	}
}

func (t *transaction) writeBytes(data []byte, offset int) {
	if len(data) == 0 {
		return
	}
	t.content = resizeContent(t.content, max(len(t.content), offset+len(data)))
	copy(t.content[offset:], data)
	t.runStep("write", func() error {
		_, err := t.actual.WriteAt(data, int64(offset))
		return err
	})
}

func (t *transaction) truncateContent(size int) {
	t.content = resizeContent(t.content, size)
	t.runStep("truncate", func() error { return t.actual.Truncate(int64(size)) })
}

func (t *transaction) verifyRange(offset, size int) {
	t.runStep("read own writes", func() error { return compareRange(t.actual, offset, size, t.content) })
}

// commitWrites writes the header of a new state and commits. readConcurrently, if it
// is not nil, runs during the commit and receives the new content.
func (t *transaction) commitWrites(readConcurrently func(content []byte)) error {
	defer t.actual.Rollback()
	s := t.session
	t.content = resizeContent(t.content, max(len(t.content), headerSize))
	state := s.model.addState(t.content)
	if t.writeBytes(t.content[:headerSize], 0); t.err != nil {
		s.model.removeState(state)
		return t.err
	}
	if readConcurrently != nil {
		isDone := make(chan struct{})
		defer func() { <-isDone }()
		go func() {
			defer close(isDone)
			readConcurrently(t.content)
		}()
	}
	return s.commitState(state, t.content, t.actual.Commit)
}

// commitState records the outcome of runCommit, which gives the database the content of state.
func (s *session) commitState(state history.State, content []byte, runCommit func() error) error {
	c := s.client.cluster
	commit := history.Commit{Start: c.takeInstant(), State: state}
	s.model.noteAttempt(state, content)
	c.losses.addAttempt(s, state)
	err := s.runOperation("commit", runCommit)
	switch {
	case err == nil:
		commit.Outcome = history.Acknowledged
		s.adoptState(state, content)
	case errors.Is(err, quorum.ErrUnknownOutcome):
		s.unsettled = cmp.Or(s.unsettled, &unsettledCommit{len(s.record.Commits), content})
		c.addCount("unknown commits", 1)
	case errors.Is(err, quorum.ErrUnavailable) && !errors.Is(err, quorum.ErrFailed), errors.Is(err, wire.StatusSizeLimit):
		commit.Outcome = history.Rejected
		c.addCount("rejected commits", 1)
	default:
		c.addCount("unknown commits", 1)
	}
	s.model.noteOutcome(commit)
	s.record.Commits = append(s.record.Commits, commit)
	return err
}

// adoptState follows the volume's statement that the commit of state is stored, and checks its copies.
func (s *session) adoptState(state history.State, content []byte) {
	c := s.client.cluster
	if s.state != s.record.Initial && s.state != history.Empty && !c.HasIncidents {
		s.model.removeState(s.state)
	}
	s.state, s.content = state, content
	c.recordPosition(s.model.name, s.volume, content)
	lsn := s.volume.GetStatus().LSN
	s.client.logger.Info("committed "+s.model.name, "state", state, "lsn", lsn, "size", len(s.content))
	if c.addCount("commits", 1); c.HasIncidents {
		c.losses.acknowledgeAttempt(s, state)
		return
	}
	key := recordKey{s.client.name, s.model.name, lsn}
	c.checkSuccess("commit of "+s.client.name, c.checkCopies(key))
	s.model.addCommit(committedRecord{lsn, c.observer.listChunks(key), c.observer.getLogGroup(key)})
}

type unsettledCommit struct {
	// index is in the session's history.
	index   int
	content []byte
}

// settleCommit holds the volume to its answer as strictly as to the result of a commit.
func (s *session) settleCommit() (isStored bool, err error) {
	if err := s.runOperation("settle", func() (err error) {
		isStored, err = s.volume.SettleCommit()
		return err
	}); err != nil || s.unsettled == nil { // The intent of a bulk load is not in the history.
		return false, err
	}
	commit := &s.record.Commits[s.unsettled.index]
	if commit.Outcome = history.Rejected; isStored {
		commit.Outcome = history.Acknowledged
		s.adoptState(commit.State, s.unsettled.content)
	}
	s.client.cluster.addCount(fmt.Sprintf("settled commits (stored: %t)", isStored), 1)
	s.unsettled = nil
	return isStored, nil
}
