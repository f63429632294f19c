package history

// countMoves counts the changes of a log's group between two samples of a session. It
// returns the sessions whose last sample is outside the home group.
func (c *checker) countMoves(events []*Event) (endsOutsideHome map[int64]bool) {
	endsOutsideHome = map[int64]bool{}
	lastGroups := map[int64]uint32{}
	var homeGroup uint32
	for _, event := range events {
		if event.LogGroup == nil {
			continue
		}
		group := *event.LogGroup
		if event.Kind == Open {
			homeGroup = group
		} else if previous := lastGroups[event.Session]; group != previous {
			c.summary.MoveCount++
			if previous != homeGroup {
				c.summary.RepeatedMoveCount++
			}
		}
		lastGroups[event.Session], endsOutsideHome[event.Session] = group, group != homeGroup
	}
	return endsOutsideHome
}
