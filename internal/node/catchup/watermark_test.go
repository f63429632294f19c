package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func TestVersionsOfRestoredMonitorsProveNothing(t *testing.T) {
	self := &placement.Node{BootVersion: 8, Predecessor: placement.Registration{BootID: 1, BootVersion: 7}}
	watermark := Watermark{Registration: self.Predecessor, FirstVersion: 3}
	require.EqualValues(t, 3, FindFirstVersion(self, wire.DiskPosition{}, 5, watermark))

	watermark.Registration.BootID++
	require.EqualValues(t, 8, FindFirstVersion(self, wire.DiskPosition{}, 5, watermark), "a forgotten process had the same version")
	require.EqualValues(t, 21, FindFirstVersion(self, wire.DiskPosition{}, 20, watermark), "the disk has a catch-up at a forgotten version")
}
