package wire

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// CheckRefusals wraps codec.ErrMalformed if reply refuses a record that its request of recordCount records did not have.
func CheckRefusals(reply *Reply, recordCount int) error {
	if result, isResult := reply.Body.(*AppendResult); isResult {
		for _, refusal := range result.Refusals {
			if int64(refusal.Index) >= int64(recordCount) {
				return fmt.Errorf("%w: the acknowledgement refuses the record at index %d, expected less than %d", codec.ErrMalformed, refusal.Index, recordCount)
			}
		}
	}
	return nil
}
