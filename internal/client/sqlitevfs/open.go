package sqlitevfs

/*
#include "glue.h"

static const char *get_uri_key(picket_open_request *request, int index) {
    return request->sqlite->uri_key(request->name, index);
}

static const char *get_uri_value(picket_open_request *request, const char *key) {
    return request->sqlite->uri_parameter(request->name, key);
}
*/
import "C"

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
)

// errRoleUnknown asks open.c to repeat the request with the database's role.
var errRoleUnknown = errors.New("the open depends on whether the database is attached")

var errInheritedVFS = errors.New("ATTACH and VACUUM INTO create a database only with their own vfs parameter")

// uriNameEscaper encodes a name for a URI in a SQL string literal.
var uriNameEscaper = strings.NewReplacer("%", "%25", "?", "%3F", "#", "%23", "'", "%27")

// addSpellings adds to err the two URIs that a name without a vfs parameter can mean.
func addSpellings(err error, name string) error {
	return fmt.Errorf("%w; write 'file:%[2]s?vfs=unix' for a local file, or 'file:%[2]s?vfs=picket' for a Picket database",
		err, uriNameEscaper.Replace(name))
}

func convertRequest(source *C.picket_open_request) OpenRequest {
	name, _, _ := strings.Cut(C.GoString(source.name), string(rune(C.NAME_SUFFIX_SEPARATOR)))
	request := OpenRequest{Name: name, Parameters: url.Values{}, Creates: source.flags&C.ABI_OPEN_CREATE != 0}
	request.IsReadOnly, request.isInDestructor = source.flags&C.ABI_OPEN_READWRITE == 0, bool(source.is_in_destructor)
	for index := C.int(0); ; index++ {
		key := C.get_uri_key(source, index)
		if key == nil {
			return request
		}
		request.Parameters.Add(C.GoString(key), C.GoString(C.get_uri_value(source, key)))
	}
}

// acquireForFile is Acquire for an xOpen.
func acquireForFile(source *C.picket_open_request) (*Database, error) {
	request := convertRequest(source)
	if request.Parameters.Has("vfs") || !request.Creates || request.isReader() || source.role == C.ROLE_MAIN {
		return Acquire(context.Background(), request)
	}
	if source.role == C.ROLE_UNKNOWN {
		return acquireNonEmpty(request)
	}
	err := request.recordError(addSpellings(errInheritedVFS, request.Name))
	if source.main_handle != nil {
		openFiles.getValue(uintptr(*source.main_handle)).lastError = err
	}
	return nil, err
}

// acquireNonEmpty returns errRoleUnknown for a missing or empty database, either of which VACUUM INTO would fill.
func acquireNonEmpty(request OpenRequest) (*Database, error) {
	request.Creates = false
	database, err := processRegistry.acquireDatabase(context.Background(), request)
	switch {
	case errors.Is(err, quorum.ErrNotFound):
		return nil, errRoleUnknown
	case err != nil && GetOpenResultCode(err) == C.ABI_CANTOPEN:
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
