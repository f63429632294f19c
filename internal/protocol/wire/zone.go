package wire

import "github.com/pumice-fleetworks/picket/internal/protocol/codec"

// DisableZones asks the leading monitor to place groups without regard to zones. It needs the admin role.
type DisableZones struct {
	// Cancels makes placement follow the zones again.
	Cancels bool
}

// CodeFields implements codec.Value.
func (d *DisableZones) CodeFields(c *codec.Codec) { codec.CodeBool(c, &d.Cancels) }

// GetType implements Message.
func (*DisableZones) GetType() Type { return 68 }

func init() { registerMessage[DisableZones]() }
