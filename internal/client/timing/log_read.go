package timing

import "time"

// Reads of a commit log.
const (
	// LogHedgeDelay is the shortest wait for a member's log page, after which a reader without a seal asks the other members.
	LogHedgeDelay = 100 * time.Millisecond
	// LogAvoidanceDuration is how long reads then prefer those. It covers all attempts of an operation.
	LogAvoidanceDuration = OperationTimeout
)
