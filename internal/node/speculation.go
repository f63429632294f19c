package node

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/node/admission"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

var errSpeculationRefused = fmt.Errorf("%w: its budget for speculative reads is used up", wire.StatusOverloaded)

// findSpeculativeRead returns nil unless request is a speculative read, with or without a pin.
func findSpeculativeRead(request wire.Message) *wire.ReadBlocks {
	read, _ := request.(*wire.ReadBlocks)
	if pinned, isPinned := request.(*wire.ReadPinnedBlocks); isPinned {
		read = &pinned.ReadBlocks
	}
	if read == nil || !read.IsSpeculative {
		return nil
	}
	return read
}

// submitSpeculativeRead refuses read at once if it exceeds the budget.
func (n *Node) submitSpeculativeRead(read *wire.ReadBlocks, task backgroundCall) {
	blockCount, rangeCount := int(read.BlockCount), 1
	if count := len(read.Blocks); count > 0 {
		blockCount, rangeCount = count, count
	}
	if !n.speculation.TryStartRead(blockCount, rangeCount) {
		n.counters.refusedSpeculativeReads.Add(1)
		task.queueReply(nil, errSpeculationRefused)
		return
	}
	n.counters.speculativeBlocks.Add(uint64(blockCount))
	n.admission.SubmitTask(admission.Speculation, speculativeCall{task})
}

// speculativeCall implements admission.Task for a read that the budget has admitted.
type speculativeCall struct{ backgroundCall }

func (c speculativeCall) RunTask() {
	defer c.node.speculation.FinishRead()
	c.backgroundCall.RunTask()
}

func (c speculativeCall) DropTask() {
	defer c.node.speculation.FinishRead()
	c.backgroundCall.DropTask()
}
