package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/channels"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// ErrReplaced is the fatal error of a process whose registration has ended.
var ErrReplaced = errors.New("the monitors have replaced this process")

// awaitsPredecessor reports whether the process of self may be running, and has had no time to show that to the monitors.
func (n *Node) awaitsPredecessor(self *placement.Node) bool {
	return self.IsUp && time.Since(n.startTime) < servertiming.SecondProcessDelay && !n.disk.HasProcessEnded(self.BootID)
}

// prepareRegistration must succeed before the node installs a map with the row self, which may be nil.
// The monitors register a process only if its heartbeat has a map with the current registration. A process
// that has been registered never installs another's, so its votes cannot count again after a successor's.
func (n *Node) prepareRegistration(self *placement.Node) error {
	switch {
	case self == nil:
	case n.isRegistered.Load():
		if self.GetRegistration() != n.disk.GetRegistration() {
			return fmt.Errorf("%w: map version %d has registered process %016x as %s, at %s", ErrReplaced, self.BootVersion, self.BootID, self.ID.GetName(), self.Address)
		}
	case self.BootID != n.bootID:
		n.disk.ExtendWatermark(self)
		channels.Notify(n.heartbeatRequest)
	}
	return nil
}

// checkRegistration refuses the requests that would change a shard or a hint before the disk stores history positions.
// A trial takes no part in a recovery, because the next process has another lock store.
func (n *Node) checkRegistration(request wire.Message) error {
	switch request.(type) {
	case *wire.SurveyDisk, *wire.MergeLogs, *wire.StoreRequirements:
		if n.isTrial {
			return errInTrial
		}
	}
	if n.isRegistered.Load() {
		return nil
	}
	switch request.(type) {
	case *wire.WriteShard, *wire.FenceShard, *wire.WriteHint:
		return fmt.Errorf("%w: the monitors have not registered its process yet", wire.StatusNotReady)
	}
	return nil
}
