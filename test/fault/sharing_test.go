package fault

import (
	"fmt"
	"testing"

	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/fault/recorder"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const commitsPerFault = 120

// Two hosts compete for each database. Each has three processes with share=host, whose transactions overlap.
func TestSharingUnderFaults(t *testing.T) {
	cluster, network := startFaultCluster(t, *nodeCount)
	options := recorder.Options{DatabaseCount: 2, TimeScale: getTimeScale(), Hosts: createHosts(cluster, network)}
	faultCount := 2
	if *duration > 0 {
		faultCount = len(nodeFaults)
	}
	events, roundCount := recordHistory(t, cluster, network, separateByCommits(chooseElements(nodeFaults, faultCount)), options)
	checkHistory(t, events, history.Options{
		Lease: *lease, TimeScale: options.TimeScale, HasThreeNodes: *nodeCount == 3,
		MinCommitCount: commitsPerFault * faultCount * roundCount, MinTakeoverCount: roundCount,
	})
}

func createHosts(cluster *harness.Cluster, network *network) (hosts []recorder.Host) {
	for _, configPath := range []string{cluster.ClientConfigPath, network.proxiedConfigPath} {
		host := cluster.NewHost()
		hosts = append(hosts, recorder.Host{Environment: append(host.Environment, "PICKET_CONFIG="+configPath), FindAgent: host.FindAgent})
	}
	return hosts
}

// separateByCommits makes each fault wait for half of commitsPerFault before it starts, and after it has ended.
func separateByCommits(plainFaults []fault) (separatedFaults []fault) {
	for _, plain := range plainFaults {
		separatedFaults = append(separatedFaults, fault{plain.name, func(i *injector) {
			i.waitForCommits(commitsPerFault / 2)
			plain.inject(i)
			i.waitForCommits(commitsPerFault / 2)
		}})
	}
	return separatedFaults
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
