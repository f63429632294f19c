package wire

import (
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/durable"
	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// Status is the outcome of a request. Each status other than StatusOK is also
// an error, so servers return fmt.Errorf("%w: ...", status) and clients test
// with errors.Is.
type Status uint8

// The statuses. Their values are part of the wire format.
const (
	StatusOK Status = iota
	StatusInternal
	StatusInvalid
	StatusDenied
	StatusOverloaded
	StatusNotReady
	StatusStaleGeneration
	StatusStaleEpoch
	StatusLeaseHeld
	StatusLeaseExpired
	StatusDeadlineExpired
	StatusNotFound
	StatusShardBehind
	StatusShardAhead
	StatusOutOfSequence
	StatusCorrupt
	StatusDiskFull
	StatusNotLeader
	StatusBlank
	StatusConflict
	StatusStaleReading
	StatusPinLost
	StatusLostHistory
	StatusAborted
	StatusSizeLimit
	StatusEvicted
)

var statusDescriptions = [...]string{
	StatusOK:              "ok",
	StatusInternal:        "internal server error",
	StatusInvalid:         "invalid request",
	StatusDenied:          "permission denied",
	StatusOverloaded:      "server is overloaded",
	StatusNotReady:        "node has not caught up",
	StatusStaleGeneration: "placement group has a newer generation",
	StatusStaleEpoch:      "epoch is fenced",
	StatusLeaseHeld:       "another owner holds the lease",
	StatusLeaseExpired:    "lease has expired on the node",
	StatusDeadlineExpired: "lease deadline of the request has passed",
	StatusNotFound:        "object not found",
	StatusShardBehind:     "shard replica is older than required",
	StatusShardAhead:      "shard replica has begun a newer version",
	StatusOutOfSequence:   "shard part does not follow the previous part",
	StatusCorrupt:         "stored data is corrupt or missing",
	StatusDiskFull:        "disk is full",
	StatusNotLeader:       "monitor is not the leader",
	StatusBlank:           "member has no copy",
	StatusConflict:        "another record has that LSN",
	StatusStaleReading:    "clock reading of the request is too old",
	StatusPinLost:         "pin has expired or was lost",
	StatusLostHistory:     "the cluster was restored without this node",
	StatusAborted:         "recovery was interrupted",
	StatusSizeLimit:       "size limit exceeded",
	StatusEvicted:         "the owner is evicted",
}

func (s Status) Error() string {
	if int(s) < len(statusDescriptions) {
		return statusDescriptions[s]
	}
	return fmt.Sprintf("unknown status %d", uint8(s))
}

// GetStatus returns the status that err wraps: StatusOK for nil, and
// StatusInternal for an error without one.
func GetStatus(err error) Status {
	if err == nil {
		return StatusOK
	}
	if status, isStatus := errors.AsType[Status](err); isStatus {
		return status
	}
	return StatusInternal
}

// NodeTime is a point on the clock of one process of a storage node.
type NodeTime struct {
	BootID uint64
	Time   time.Duration
}

// CodeFields implements codec.Value.
func (t *NodeTime) CodeFields(c *codec.Codec) {
	codec.CodeFixed64(c, &t.BootID)
	codec.CodeInteger(c, &t.Time)
}

// Reply answers one request.
type Reply struct {
	Status Status
	// Detail is the error message if Status is not StatusOK.
	Detail string
	// Clock is a storage node's clock at some time before it sent the reply.
	Clock NodeTime
	// MapVersion is the version of the server's cluster map.
	MapVersion uint64
	// RecordRate is the number of records per second that a storage node has recently appended.
	RecordRate uint32
	// IsDiskFull says that a storage node's commit log cannot grow.
	IsDiskFull bool
	// HasBackupService says that a storage node would list one for ListBackupServices.
	HasBackupService bool
	// Body is nil for a request that only needs a status.
	Body Message
}

// CodeFields implements codec.Value.
func (r *Reply) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &r.Status)
	codec.CodeString(c, &r.Detail)
	r.Clock.CodeFields(c)
	codec.CodeInteger(c, &r.MapVersion)
	codec.CodeInteger(c, &r.RecordRate)
	codec.CodeBool(c, &r.IsDiskFull)
	if c.HasVersion(version4) {
		codec.CodeBool(c, &r.HasBackupService)
	}
	codeMessage(c, &r.Body)
}

// NewReply returns the reply that carries err, or body if err is nil.
func NewReply(body Message, err error) Reply {
	if err != nil {
		return Reply{Status: GetStatus(err), Detail: err.Error()}
	}
	return Reply{Body: body}
}

type remoteError struct {
	status Status
	detail string
}

func (e *remoteError) Error() string { return e.detail }
func (e *remoteError) Unwrap() error { return e.status }

// GetError returns nil for StatusOK, and otherwise an error that wraps the status.
func (r *Reply) GetError() error {
	if r.Status == StatusOK {
		return nil
	}
	return &remoteError{r.Status, r.Detail}
}

// GetBody returns the body of a successful reply, which must have type T.
func GetBody[T Message](reply *Reply) (T, error) {
	body, isExpected := reply.Body.(T)
	if err := reply.GetError(); err != nil {
		return body, err
	}
	if !isExpected {
		return body, fmt.Errorf("%w: reply body is %T, expected %T", codec.ErrMalformed, reply.Body, body)
	}
	return body, nil
}

// IsDiskFullError reports whether err is StatusDiskFull, or the error of a full file system or an exhausted quota.
func IsDiskFullError(err error) bool {
	return errors.Is(err, StatusDiskFull) || durable.IsDiskFullError(err)
}
