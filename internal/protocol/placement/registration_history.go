package placement

import "slices"

// Restored monitors use map versions again, so a higher version can be of another history. The registrations tell two histories apart.

// ContradictsRows reports whether rows, which are of a later map, have a registration that m would have in the same history, and lacks.
// A registration of release 0.1.0 has no BootVersion, so it may be later than m.
func (m *Map) ContradictsRows(rows []Node) bool {
	return slices.ContainsFunc(rows, func(row Node) bool {
		known := m.GetNode(row.ID)
		return known != nil && row.BootVersion != 0 && row.BootVersion <= m.Version && row.GetRegistration() != known.GetRegistration()
	})
}

// SharesHistory reports whether rows, which are of a later map, name a registration that m has from version or later.
// Both maps then descend from that version.
func (m *Map) SharesHistory(rows []Node, version uint64) bool {
	return slices.ContainsFunc(rows, func(row Node) bool {
		known := m.GetNode(row.ID)
		return known != nil && known.BootVersion >= version &&
			(row.GetRegistration() == known.GetRegistration() || row.Predecessor == known.GetRegistration())
	})
}
