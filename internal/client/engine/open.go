package engine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/client/engineabi"
	"github.com/pumice-fleetworks/picket/internal/client/quorum"
)

// errRoleUnknown asks the glue to repeat the request with the database's role.
var errRoleUnknown = errors.New("the open depends on whether the database is attached")

var errInheritedVFS = errors.New("ATTACH and VACUUM INTO create a database only with their own vfs parameter")

// uriNameEscaper encodes a name for a URI in a SQL string literal.
var uriNameEscaper = strings.NewReplacer("%", "%25", "?", "%3F", "#", "%23", "'", "%27")

// addSpellings adds to err the two URIs that a name without a vfs parameter can mean.
func addSpellings(err error, name string) error {
	return fmt.Errorf("%w; write 'file:%[2]s?vfs=unix' for a local file, or 'file:%[2]s?vfs=picket' for a Picket database",
		err, uriNameEscaper.Replace(name))
}

// openError is an error of OpOpen. It is the process's last error already, and has result codes of its own.
type openError struct{ error }

func (s *Session) decodeOpenRequest(c Call) OpenRequest {
	fields := strings.Split(string(c.Payload), "\x00")
	request := OpenRequest{
		Name: fields[0], Parameters: url.Values{}, Creates: c.Argument&engineabi.OpenCreates != 0,
		IsReadOnly: c.Argument&engineabi.OpenReadOnly != 0, isInDestructor: c.Argument&engineabi.OpenInDestructor != 0,
	}
	for fields = fields[1:]; len(fields) >= 2; fields = fields[2:] {
		request.Parameters.Add(fields[0], fields[1])
	}
	if s.worker != nil {
		request.manager, request.worker = s.worker.manager, s.worker
	}
	return request
}

func (s *Session) openFile(c Call) error {
	open := s.openNewFile
	if c.Argument&engineabi.OpenAgain != 0 {
		open = s.reopenFile
	}
	f, err := open(c)
	if errors.Is(err, context.Canceled) && s.getContext().Err() != nil {
		err = errSessionEnded
	}
	if err != nil {
		return openError{err}
	}
	if f.sharedState != nil {
		f.worker, f.closed = s.worker, make(chan struct{})
		f.exportState()
	}
	c.Result = int64(s.files.addValue(f))
	return nil
}

func (s *Session) openNewFile(c Call) (*file, error) {
	request := s.decodeOpenRequest(c)
	database, err := s.acquireForFile(request, c)
	if err != nil {
		return nil, err
	}
	f, err := createFile(database, request, c.State)
	if err == nil && request.usesTakeover() {
		if err := f.addClaim(s.worker); err != nil {
			return nil, request.recordError(errors.Join(err, f.close()))
		}
	}
	return f, err
}

// createFile takes over the reference to database. sharedState is nil except for a worker.
func createFile(database *Database, request OpenRequest, sharedState *engineabi.FileState) (f *file, err error) {
	f = &file{database: database, sharedState: sharedState, allowsReacquisition: request.allowsReacquisition()}
	f.state.UsesGroupCommit = request.Parameters.Get(groupCommitParameter) == "1" && !database.isReader
	f.state.UsesRunAhead = request.Parameters.Get(runAheadParameter) != "0"
	if sharedState != nil {
		sharedState.Claims = engineabi.Claims{}
		f.claims, f.token = &sharedState.Claims, rand.Uint64()
		f.claims.Token.Store(f.token)
	}
	if request.allowsReacquisition() {
		err = database.trackSchema()
	}
	if err == nil {
		err = database.addConnection(f)
	}
	if err != nil {
		err = database.explainClose(err)
		return nil, request.recordError(errors.Join(err, database.Release()))
	}
	return f, nil
}

// acquireForFile is Acquire for an xOpen.
func (s *Session) acquireForFile(request OpenRequest, c Call) (*Database, error) {
	if request.Parameters.Has("vfs") || !request.Creates || request.isReader() || c.Argument&engineabi.OpenAsMain != 0 {
		return s.acquireCancelable(request)
	}
	if c.Argument&engineabi.OpenAsAttached == 0 {
		return s.acquireNonEmpty(request)
	}
	err := request.recordError(addSpellings(errInheritedVFS, request.Name))
	if c.Argument&engineabi.OpenHasMain != 0 {
		s.files.getValue(c.Handle).lastError = err
	}
	return nil, err
}

// acquireNonEmpty returns errRoleUnknown for a missing or empty database, either of which VACUUM INTO would fill.
func (s *Session) acquireNonEmpty(request OpenRequest) (*Database, error) {
	request.Creates = false
	database, err := processRegistry.acquireDatabase(s.getContext(), request)
	switch {
	case errors.Is(err, quorum.ErrNotFound):
		return nil, errRoleUnknown
	case err != nil && GetOpenResultCode(err) == engineabi.SQLiteCantOpen:
		return nil, request.recordError(addSpellings(err, request.Name))
	case err != nil:
		return nil, request.recordError(err)
	case database.volume.GetSize() == 0:
		_ = database.Release() // The next open waits for a lease that was not released.
		return nil, errRoleUnknown
	default:
		return database, nil
	}
}
