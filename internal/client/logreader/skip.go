package logreader

import "github.com/pumice-fleetworks/picket/internal/protocol/wire"

// EndsWithSkip reports whether an owner has been interrupted while it skipped LSNs. The next owner completes that.
func (r *Recovery) EndsWithSkip() bool {
	return len(r.Records) > 0 && wire.GetRecordKind(r.Records[len(r.Records)-1].Payload) == wire.RecordSkip
}
