package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/status"
	"github.com/pumice-fleetworks/picket/internal/admin/top"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

func (c *cluster) collectTopReport() *top.Report {
	query := wire.ActivityQuery{IncludesLatencies: true, IncludesObservations: true, RankCount: maxNodeCount}
	current, err := status.CollectActivity(c.ctx, c.auditor, nil, c.monitors.getMap(), query)
	c.requireSuccess("collect the activity", err)
	return top.BuildReport(&status.Cluster{}, current, maxNodeCount)
}

func TestTopShowsACommitThatStillWaits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn(memberLetters)
		releaseBatches, _ := s.addFilter(simnet.Hold, selectTypes("", &wire.WriteShard{}))
		wait := startOperation(func() (err error) {
			for end := time.Now().Add(wire.ActivityInterval); time.Now().Before(end) && err == nil; {
				transaction := owner.beginTransaction()
				transaction.writeBytes(fmt.Append(nil, s.random.Perm(2000)), 0)
				err = transaction.commitWrites(nil)
			}
			return err
		})
		time.Sleep(wire.ActivityInterval + 100*time.Millisecond)
		database := s.collectTopReport().SlowestDatabases[0]
		s.requireEqual("cause", database.Cause, top.CauseBackpressure)
		s.requireEqual("the wait fills most of the interval", database.BackpressureWait > 0.8, true)
		releaseBatches()
		s.requireSuccess("commit", wait())

		time.Sleep(2 * time.Minute)
		_, reportCount := s.addFilter(simnet.Deliver, selectTypes("", &wire.ReportActivity{}))
		time.Sleep(time.Minute)
		s.requireEqual("number of reports of an idle process", reportCount.Load(), int64(0))
		s.requireEqual("number of active databases", len(s.collectTopReport().BusiestDatabases), 0)
	})
}

// The owner avoids the slow member after one commit, so only its probes measure that member.
func TestClientsNameANodeThatTheyAvoid(t *testing.T) {
	runScenario(t, func(s *scenario) {
		owner := s.openOn("ABCD")
		commitFor := func(duration time.Duration) *top.Report {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				owner.requireCommit(0, time.Now().String())
			}
			return s.collectTopReport()
		}
		compareRates := func(left, right top.Node) int { return cmp.Compare(left.RecordRate, right.RecordRate) }
		slowName := slices.MaxFunc(commitFor(wire.ActivityInterval).BusiestNodes, compareRates).Name
		for _, test := range []struct {
			latency       time.Duration
			expectedCount int
		}{{50 * time.Millisecond, 1}, {s.DiskLatency, 0}} {
			for _, host := range s.nodes {
				if host.id.GetName() == slowName {
					host.changeDisk(func(fileSystem *memdisk.FileSystem) { fileSystem.SetLatency(test.latency) })
				}
			}
			report, slowCounts := commitFor(3*wire.ActivityInterval), map[bool]int{}
			for _, node := range report.SlowestNodes {
				slowCounts[node.Name == slowName] += node.SlowClientCount
			}
			s.requireEqual("number of clients that find "+slowName+" slow", slowCounts[true], test.expectedCount)
			s.requireEqual("number of clients that find another node slow", slowCounts[false], 0)
			s.requireEqual("cause", report.SlowestDatabases[0].Cause, top.CauseCommitWait)
		}
	})
}
