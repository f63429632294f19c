package monitor

const (
	TickInterval      = tickInterval
	RestoreVersionGap = restoreVersionGap
)
