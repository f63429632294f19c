package placement

import (
	"fmt"
	"testing"

	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// Node 1 has the only disk and votes, so it reports nothing. Of the emptied nodes, only node 2 has reported.
func TestKnownBugEarlyAbandonCountsAnEmptiedDisk(t *testing.T) {
	cluster := newModel(t, 5, 0, 1)
	editor := NewEditor(cluster.current)
	AbandonDisks(editor, waitingObserver{cluster, map[NodeID][]NodeID{2: {3, 4, 5}}}, []NodeID{2, 3, 4, 5})
	var violation error
	if actual := editor.GetMap().Groups[0].SourceCount; actual != 1 {
		violation = fmt.Errorf("SourceCount is %d, expected 1", actual)
	}
	knownbug.ExpectFailure(t, "an abandon before the emptied nodes have reported ends no wait", violation)
}
