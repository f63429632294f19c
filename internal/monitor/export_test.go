package monitor

const RestoreVersionGap = restoreVersionGap
