package fault

import (
	"fmt"
	"testing"

	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/fault/recorder"
	"github.com/pumice-fleetworks/picket/test/harness"
)

// Two hosts compete for each database. Each has three processes with share=host, whose transactions overlap.
func TestSharingUnderFaults(t *testing.T) {
	const commitsPerFault = 120
	cluster, network := startFaultCluster(t, *nodeCount)
	options := recorder.Options{DatabaseCount: 2, TimeScale: getTimeScale()}
	for _, configPath := range []string{cluster.ClientConfigPath, network.proxiedConfigPath} {
		host := cluster.NewHost()
		options.Hosts = append(options.Hosts, recorder.Host{Environment: append(host.Environment, "PICKET_CONFIG="+configPath), FindAgent: host.FindAgent})
	}
	faultCount := 2
	if *duration > 0 {
		faultCount = len(nodeFaults)
	}
	injectedFaults := chooseElements(nodeFaults, faultCount)
	for index, nodeFault := range injectedFaults {
		injectedFaults[index].inject = func(i *injector) {
			i.waitForCommits(commitsPerFault / 2)
			nodeFault.inject(i)
			i.waitForCommits(commitsPerFault / 2)
		}
	}
	events, roundCount := recordHistory(t, cluster, network, injectedFaults, options)
	checkHistory(t, events, history.Options{
		Lease: *lease, TimeScale: options.TimeScale, HasThreeNodes: *nodeCount == 3,
		MinCommitCount: commitsPerFault * faultCount * roundCount, MinTakeoverCount: roundCount,
	})
}

func (i *injector) waitForCommits(count int64) {
	expected := i.recorder.GetCommitCount() + count
	harness.WaitUntil(i.t, harness.DefaultTimeout, func() error {
		if actual := i.recorder.GetCommitCount(); actual < expected {
			return fmt.Errorf("the writers have %d commits, expected %d", actual, expected)
		}
		return nil
	})
}
