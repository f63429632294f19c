package simulation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	// warmUpCommitCount is the traffic that precedes the first fault.
	warmUpCommitCount = 5
	faultPhaseTime    = 30 * time.Second
	// takeoverTimeout is the bound of P5 beyond the lease.
	takeoverTimeout = 30 * time.Second
)

// seedResult is the outcome of a seed that passed.
type seedResult struct {
	Seed      uint64
	TraceHash uint64
	Counts    map[string]uint64
}

func drawSettings(random generator) settings {
	downTimeout := drawElement(random, time.Second, 3*time.Second)
	return settings{
		NodeCount: drawElement(random, 3, 4, 5, 5, 6, 7),
		RackCount: drawElement(random, 1, 3, maxNodeCount),
		Layout: placement.Layout{
			GroupCount:       drawElement[uint32](random, 1, 2, 4, 6),
			StripeBlockCount: drawElement[uint32](random, 1, 2, 4, 16),
			ShardCount:       drawElement[uint8](random, 1, 2, 3, 4),
		},
		Lease:               drawElement(random, 2*time.Second, 2*time.Second, 4*time.Second, 10*time.Second),
		Timeouts:            monitor.Timeouts{Down: downTimeout, Promote: 2 * downTimeout, Lost: drawElement[time.Duration](random, 3, 8) * downTimeout},
		SegmentSize:         drawElement[int64](random, 16<<10, 32<<10, 128<<10),
		SectorSize:          drawElement(random, 512, 4096),
		DiskLatency:         drawElement(random, 100*time.Microsecond, 500*time.Microsecond, 5*time.Millisecond),
		NetworkDelay:        drawElement(random, 0, 300*time.Microsecond, 3*time.Millisecond),
		DiskAuditPeriod:     32,
		AntiEntropyInterval: drawElement(random, 5*time.Second, 30*time.Second),
		HasClockFaults:      random.drawBool(0.3),
	}
}

// drawRunFileSettings makes the nodes use run files, for which the simulated databases are otherwise too small.
func drawRunFileSettings(random generator) settings {
	drawn := drawSettings(random)
	drawn.FoldMode, drawn.ShardMemoryBudget = shardstore.FoldToRunFiles, drawElement[int64](random, 0, 16<<10)
	return drawn
}

func runSeed(t *testing.T, seed uint64) seedResult {
	run := runOrdinarySeed
	if seed >= incidentSeedOffset {
		run = runIncidentSeed
	}
	finished := run(t, seed)
	if t.Failed() {
		t.FailNow()
	}
	callCount, hash := finished.network.GetTrace()
	finished.counts["calls"] = uint64(callCount)
	return seedResult{Seed: seed, TraceHash: hash, Counts: finished.counts}
}

// runOrdinarySeed checks safety under random faults, and then progress and redundancy without them.
func runOrdinarySeed(t *testing.T, seed uint64) (finished *cluster) {
	createSettings := drawSettings
	if seed%4 == 3 {
		createSettings = drawRunFileSettings
	}
	switch {
	case seed >= evictionSeedOffset:
		createSettings = addCommands(createSettings)
	case seed >= purgeSeedOffset:
		createSettings = addPurges(createSettings)
	case seed >= domainSeedOffset:
		createSettings = addUnevenDomains(createSettings)
	case seed >= zoneSeedOffset:
		createSettings = addZones(createSettings)
	}
	if seed%13 >= 6 {
		createSettings = distributeRebuilds(createSettings)
	}
	runCluster(t, seed, createSettings, func(c *cluster, random generator) {
		c.network.AddFilter(c.countDistributedRebuilds)
		ctx, stopFaults := context.WithCancel(c.ctx)
		defer stopFaults()
		c.HasReaders, c.clientOptions.Zone = seed%7 >= 5, clientZone
		c.HasBadSectors = seed%19 >= 16
		c.HasDiskCaches = seed%17 >= 9
		// A node has one process at a time here, so its own checks must suffice.
		if seed%11 >= 6 {
			c.network.IgnoreRegistrations()
		}
		w := startWorkload(ctx, c, random.forkGenerator(), seed%3 == 0, seed%5 == 2 && !c.HasCommands)
		c.requireSuccess("commit before the faults", c.waitUntil(func() error {
			if count := c.commitCount.Load(); count < warmUpCommitCount {
				return fmt.Errorf("%d commits, expected %d", count, warmUpCommitCount)
			}
			return nil
		}))
		time.AfterFunc(faultPhaseTime, stopFaults)
		c.processes.Go(func() { c.auditQuorums(ctx) })
		c.processes.Go(func() { c.auditStatus(ctx) })
		c.processes.Go(func() { c.auditHistories(ctx) })
		var operator sync.WaitGroup
		if c.HasCommands {
			commandRandom := random.forkGenerator()
			operator.Go(func() { w.runCommands(commandRandom) })
		}
		injectFaults(ctx, w, random.forkGenerator())
		if operator.Wait(); c.HasCommands {
			w.resumeDatabases(random)
		}
		c.logger.Info("FAULTS HAVE STOPPED")
		c.addCount("commits before recovery", c.commitCount.Load())
		w.requireRecovery()
		finished = c
	})
	return finished
}

// auditHistories fails the run if ordinary faults make the monitors refuse a node. runNode fails it if a node refuses its disk.
func (c *cluster) auditHistories(ctx context.Context) {
	c.hasOneHistory.Store(true)
	for clock.Sleep(ctx, time.Second) == nil {
		if nodes := c.listConflictingNodes(); len(nodes) > 0 {
			c.reportFailure("the monitors refuse the nodes %v without a restore (I4)", nodes)
		}
	}
}

// requireRecovery follows the end of w.ctx and of the faults.
func (w *workload) requireRecovery() {
	c := w.cluster
	c.requireSuccess("drain the network", clock.Sleep(c.ctx, maxMessageAge))
	c.requireSuccess("recover", c.waitUntil(c.checkRedundancy))
	for _, model := range c.databases {
		c.requireSuccess("replicate the log of "+model.name, c.waitUntil(func() error { return c.checkLogCopies(model) }))
	}
	c.logger.Info("CLUSTER HAS RECOVERED")
	close(w.isRecovered)
	c.requireSuccess("finish the sessions", w.waitForWorkers())
	for _, model := range c.databases {
		c.requireProgress(model, w.listClients())
	}
	w.listClients()[0].requireDerivedContent(w.derived)
}

func (w *workload) waitForWorkers() error {
	ctx, cancel := context.WithTimeoutCause(w.cluster.ctx, recoveryTimeout, errors.New("an operation has not returned (P4)"))
	defer cancel()
	go func() {
		w.workers.Wait()
		cancel()
	}()
	if <-ctx.Done(); errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return context.Cause(ctx)
	}
	return nil
}

// requireProgress has each client open, verify, commit and close. All three replicas must then hold the content.
func (c *cluster) requireProgress(model *database, clients []*client) {
	var content []byte
	for _, running := range clients {
		runSession := func() {
			s := running.requireSession(model)
			c.requireSuccess(running.name+": verify "+model.name, s.verifyContent())
			c.requireSuccess(running.name+": commit to "+model.name, s.beginTransaction().commitWrites(nil))
			if c.HasReaders {
				running.requireReadDuring(model, func() {})
			}
			c.requireSuccess(running.name+": close "+model.name, s.closeSession())
			content = s.content
		}
		if c.HasReaders {
			clients[0].requireReadDuring(model, runSession)
		} else {
			runSession()
		}
	}
	c.requireSuccess("replicate "+model.name, c.waitUntil(func() error { return c.checkStripes(model.name, content) }))
}

// requireSession opens a database that has no live owner, within the bound of P5.
func (c *client) requireSession(model *database) *session {
	start := time.Now()
	s, err := c.openSession(model, quorum.OpenOptions{Creates: true})
	if elapsed := time.Since(start); err == nil && elapsed > c.cluster.Lease+takeoverTimeout {
		err = fmt.Errorf("took %v (P5)", elapsed)
	}
	c.cluster.requireSuccess(c.name+": open "+model.name, err)
	return s
}
