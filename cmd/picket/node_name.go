package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

// parseNodeID accepts an ID as `picket status` shows it, or node-I, the name in the file names, which is ID I+1.
func parseNodeID(text string) (placement.NodeID, error) {
	digits, isName := strings.CutPrefix(text, "node-")
	id, err := strconv.ParseUint(digits, 10, 31)
	if isName {
		id++
	}
	if err != nil || id == 0 {
		return 0, fmt.Errorf("node is %q, expected an ID from `picket status`, such as 1, or a name such as node-0", text)
	}
	return placement.NodeID(id), nil
}

func parseNodeIDs(texts []string) (ids []placement.NodeID, err error) {
	ids = make([]placement.NodeID, len(texts))
	for index, text := range texts {
		if ids[index], err = parseNodeID(text); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

func describeNode(id placement.NodeID) string {
	return fmt.Sprintf("%s (ID %d)", id.GetName(), id)
}
