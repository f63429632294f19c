package placement

import "github.com/pumice-fleetworks/picket/internal/protocol/codec"

// Format 1 has no sections, so the field lists in this file must never change.
// In format 2, each of them starts a section.

// format1Update decodes an update that release 0.1.0 has stored.
type format1Update struct{ *Update }

// CodeFields implements codec.Value.
func (u format1Update) CodeFields(c *codec.Codec) {
	u.codeFormat1Header(c)
	codec.CodeSlice(c, &u.Nodes, func(c *codec.Codec, node *Node) { node.codeFormat1Fields(c) })
	codec.CodeSlice(c, &u.Groups, func(c *codec.Codec, group *Group) { group.codeFormat1Fields(c) })
	u.Settings.ClusterVersion = 1
}

func (u *Update) codeFormat1Header(c *codec.Codec) {
	codec.CodeInteger(c, &u.Since)
	codec.CodeInteger(c, &u.Version)
	u.Layout.CodeFields(c)
	codec.CodeInteger(c, &u.LeaseDuration)
}

func (n *Node) codeFormat1Fields(c *codec.Codec) {
	codec.CodeInteger(c, &n.ID)
	codec.CodeInteger(c, &n.Version)
	codec.CodeString(c, &n.Address)
	codec.CodeString(c, &n.Rack)
	codec.CodeInteger(c, &n.State)
	codec.CodeBool(c, &n.IsUp)
	codec.CodeBool(c, &n.IsInitialized)
	codec.CodeFixed64(c, &n.BootID)
}

func (g *Group) codeFormat1Fields(c *codec.Codec) {
	codec.CodeInteger(c, &g.Index)
	codec.CodeInteger(c, &g.Generation)
	codec.CodeValues(c, &g.Members)
	codec.CodeInteger(c, &g.Leaving)
	codec.CodeInteger(c, &g.ChangeGeneration)
	codec.CodeValues(c, &g.Replaced)
	codec.CodeInteger(c, &g.SourceCount)
}
