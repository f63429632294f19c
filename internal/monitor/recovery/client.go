package recovery

import (
	"context"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// AwaitReport repeats request until its attempt has ended. After an election, the new leader starts another attempt, or reports the committed one.
func AwaitReport(
	ctx context.Context, request *wire.Recover, callLeader func(context.Context, wire.Message) (*wire.Reply, error),
) (*wire.RecoveryReport, error) {
	for {
		reply, err := callLeader(ctx, request)
		if err != nil {
			return nil, err
		}
		if report, err := wire.GetBody[*wire.RecoveryReport](reply); err != nil || report.IsFinished {
			return report, err
		}
		if err := clock.Sleep(ctx, servertiming.RecoveryPollInterval); err != nil {
			return nil, err
		}
	}
}
