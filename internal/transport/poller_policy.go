package transport

import "time"

// A poller that never waits is busy at any load, with small batches, and a read costs less in a large one.
// So a server adds a poller for the delay that the batches cause, not for utilization; see journal/read-pollers.md.
const (
	// A poller with several streams gets help if it is above maxUtilization, and its mean batch takes more than maxBatchTime.
	maxUtilization = 0.8
	maxBatchTime   = 500 * time.Microsecond
	// Pollers are retired while the others then have at most mergedUtilization on average.
	mergedUtilization = 0.5
	// retirementDelay follows each change, so that an uneven load does not move streams in every interval.
	retirementDelay = 500 * time.Millisecond
	// Busier pollers may also suffice, which only a trial shows. One is retired for a trial if no mean batch exceeds trialBatchTime.
	// A trial has failed if a poller needs help before the next is due. That doubles the delay of the next, up to maxTrialDelay.
	trialBatchTime = maxBatchTime / 3
	maxTrialDelay  = time.Minute
)

// loadSample describes one poller in one interval.
type loadSample struct {
	utilization   float64
	meanBatchTime time.Duration
	streamCount   int
}

// pollerPolicy decides the number of active pollers of a classGroup.
type pollerPolicy struct {
	changeTime time.Time
	// trialDelay is added to retirementDelay before a trial.
	trialDelay time.Duration
	// isOnTrial says that the last change was a trial.
	isOnTrial bool
}

// choosePollerCount returns the next number of active pollers, from 1 to maxCount.
func (p *pollerPolicy) choosePollerCount(now time.Time, samples []loadSample, activeCount, maxCount int) int {
	totalUtilization, needsHelp, hasShortBatches := 0.0, false, true
	for _, sample := range samples {
		totalUtilization += sample.utilization
		needsHelp = needsHelp || sample.utilization > maxUtilization && sample.meanBatchTime > maxBatchTime && sample.streamCount > 1
		hasShortBatches = hasShortBatches && sample.meanBatchTime < trialBatchTime
	}
	age, requiredCount := now.Sub(p.changeTime), int(totalUtilization/mergedUtilization)+1
	isTrialDue := age > retirementDelay+p.trialDelay
	switch {
	case needsHelp && activeCount < maxCount:
		if p.isOnTrial && !isTrialDue {
			p.trialDelay = min(2*p.trialDelay+retirementDelay, maxTrialDelay)
		}
		p.changeTime, p.isOnTrial = now, false
		return activeCount + 1
	case !needsHelp && requiredCount < activeCount && age > retirementDelay:
		*p = pollerPolicy{changeTime: now}
		return requiredCount
	case hasShortBatches && activeCount > 1 && isTrialDue:
		p.changeTime, p.isOnTrial = now, true
		return activeCount - 1
	default:
		return activeCount
	}
}
