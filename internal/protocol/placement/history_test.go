package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContradictsRows(t *testing.T) {
	m := &Map{Version: 9, Nodes: []Node{{ID: 1, BootID: 1}}}
	for bootVersion, expected := range map[uint64]bool{0: false, 9: true, 10: false} {
		require.Equal(t, expected, m.ContradictsRows([]Node{{ID: 1, BootID: 2, BootVersion: bootVersion}}), "BootVersion %d", bootVersion)
	}
}
