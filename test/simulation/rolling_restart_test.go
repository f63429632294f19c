package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// rollingRestart restarts the members of each batch together, and one batch after another.
type rollingRestart struct {
	name      string
	nodeCount int
	batches   []string
	stopNode  func(*nodeHost)
}

func runRollingRestarts(t *testing.T, run func(s *scenario, restartBatch func(index int))) {
	singleMembers := []string{"A", "B", "C", "D", "E"}
	for _, restart := range []rollingRestart{
		{"one of five", 5, singleMembers, (*nodeHost).killProcess},
		{"two of five", 5, []string{"AB", "CD", "EA", "BC", "DE"}, (*nodeHost).cutPower},
		{"one of three", 3, singleMembers[:3], (*nodeHost).killProcess},
		{"empty disks", 5, singleMembers, func(host *nodeHost) { host.replaceDisk(nil) }},
	} {
		t.Run(restart.name, func(t *testing.T) {
			changeSettings := func(changed *settings) {
				useLongLease(changed)
				changed.NodeCount = restart.nodeCount
			}
			runScenarioWith(t, changeSettings, func(s *scenario) {
				run(s, func(index int) {
					for _, letter := range restart.batches[index%len(restart.batches)] {
						restart.stopNode(s.getMember(letter))
						s.getMember(letter).startProcess()
					}
					s.requireHealth()
				})
			})
		})
	}
}

func TestPromiseRollingRestartDoesNotDelayTakeover(t *testing.T) {
	runRollingRestarts(t, func(s *scenario, restartBatch func(int)) {
		owner := s.openOn(memberLetters)
		owner.requireCommit(1, "before")
		owner.client.killProcess()
		contender := s.startLimitedClient(memberLetters)
		awaitOpen := startOperation(func() error {
			_, err := contender.openSession(s.model, quorum.OpenOptions{LockTimeout: new(s.Lease + time.Second)})
			return err
		})
		for index := range 15 {
			restartBatch(index)
			time.Sleep(time.Second)
		}
		s.requireSuccess("open within one lease", awaitOpen())
	})
}

// Only A, B and C have granted the lease, and no renewal reaches a restarted member.
func TestRuleRollingRestartKeepsLease(t *testing.T) {
	runRollingRestarts(t, func(s *scenario, restartBatch func(int)) {
		s.openOn("ABC")
		time.Sleep(2 * s.Lease)
		s.blockMessages(selectTypes("", &wire.Renew{}))
		for index := range s.NodeCount {
			restartBatch(index)
		}
		for _, letter := range memberLetters[:s.NodeCount] {
			acquire := &wire.Acquire{Route: s.getRoute(letter), Epoch: 10, Owner: wire.Owner{Token: 1}}
			s.requireError("grant during the lease", s.callMember(letter, acquire), wire.StatusLeaseHeld)
		}
	})
}
