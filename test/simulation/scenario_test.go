package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/client/volume"
	"github.com/pumice-fleetworks/picket/internal/monitor"
	"github.com/pumice-fleetworks/picket/internal/platform/disk/memdisk"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// memberLetters names the members of a scenario's only group, and then the nodes that it may add. A, B and C are the replicas.
const memberLetters = "ABCDE"

// checkpointDelay is enough time for an idle owner to attempt a checkpoint.
const checkpointDelay = 8 * time.Second

// scenario is a cluster with one group and one database, in which filters decide the fate of each message.
// The history, the observer and the audit of every commit check it as they do a random run.
type scenario struct {
	*cluster
	random      generator
	model       *database
	clientCount int
	// testsTransportCheck omits the second run of runScenarioWith, for a test of the check that this run lacks.
	testsTransportCheck bool
}

func runScenario(t *testing.T, run func(*scenario)) { runScenarioWith(t, func(*settings) {}, run) }

func useThreeNodes(changed *settings) { changed.NodeCount = placement.ReplicaCount }
func useLongLease(changed *settings)  { changed.Lease = 10 * time.Second }

// runScenarioWith calls run a second time, without the transport's check of registrations, if that check has refused a reply.
// It could hide a missing check of the nodes, whose own must suffice while each has one process at a time.
func runScenarioWith(t *testing.T, changeSettings func(*settings), run func(*scenario)) {
	createSettings := func(generator) settings {
		created := settings{
			NodeCount: len(memberLetters), RackCount: 1, Layout: placement.Layout{GroupCount: 1, StripeBlockCount: 4, ShardCount: 2},
			Lease: 2 * time.Second, Timeouts: monitor.Timeouts{Promote: time.Hour, Lost: time.Hour},
			SegmentSize: 64 << 10, DiskLatency: 200 * time.Microsecond, DiskAuditPeriod: 1,
		}
		changeSettings(&created)
		return created
	}
	needsSecondRun := false
	runCluster(t, *firstSeedFlag, createSettings, func(c *cluster, random generator) {
		s := &scenario{cluster: c, random: random, model: c.addDatabase("db")}
		run(s)
		needsSecondRun = c.network.HasRefusedReply() && !c.hasDetachedProcess.Load() && !s.testsTransportCheck
	})
	if !needsSecondRun || t.Failed() {
		return
	}
	runCluster(t, *firstSeedFlag, createSettings, func(c *cluster, random generator) {
		c.t.Log("second run, without the transport's check of registrations")
		c.network.IgnoreRegistrations()
		run(&scenario{cluster: c, random: random, model: c.addDatabase("db")})
	})
}

func (s *scenario) getMember(letter rune) *nodeHost {
	index := strings.IndexRune(memberLetters, letter)
	if index >= s.NodeCount {
		return s.nodes[index]
	}
	return s.getNode(s.monitors.initialMap.Groups[0].Members[index].Node)
}

// selector matches messages. A zero field matches everything.
type selector struct {
	client string
	// members holds the letters of the servers.
	members string
	types   []wire.Message
	// isReply selects the replies instead of the requests.
	isReply bool
	minLSN  uint64
}

func selectTypes(members string, types ...wire.Message) selector {
	return selector{members: members, types: types}
}

// addFilter applies action to the selected messages, and counts them.
func (s *scenario) addFilter(action simnet.Action, selected selector) (removeFilter func(), matchCount *atomic.Int64) {
	matchCount = new(atomic.Int64)
	return s.network.AddFilter(func(message *simnet.Message) simnet.Action {
		isServer := func(letter rune) bool { return s.getMember(letter).name == message.Server }
		isType := func(example wire.Message) bool { return example.GetType() == message.Request.GetType() }
		request, isAppend := message.Request.(*wire.Append)
		if selected.isReply != (message.Reply != nil) || selected.client != "" && selected.client != message.Client ||
			selected.members != "" && !strings.ContainsFunc(selected.members, isServer) ||
			selected.types != nil && !slices.ContainsFunc(selected.types, isType) ||
			isAppend && request.Records[0].Record.LSN < selected.minLSN {
			return simnet.Deliver
		}
		matchCount.Add(1)
		return action
	}), matchCount
}

// blockMessages fails the selected calls until unblock is called.
func (s *scenario) blockMessages(selected selector) (unblock func()) {
	unblock, _ = s.addFilter(simnet.Reset, selected)
	return unblock
}

// blockCheckpoints keeps every commit in the commit log.
func (s *scenario) blockCheckpoints() (unblock func()) {
	return s.blockMessages(selectTypes("", &wire.WriteShard{}, &wire.SetCheckpoint{}))
}

// startLimitedClient returns a client that reaches the lock object and the log only on the given members.
func (s *scenario) startLimitedClient(members string) *client {
	s.clientCount++
	started := s.startClient(fmt.Sprintf("client-%d", s.clientCount), volume.ComputeLimits(smallMemoryBudget), s.random, func(*client) {})
	if others := strings.Join(strings.FieldsFunc(memberLetters, func(letter rune) bool { return strings.ContainsRune(members, letter) }), ""); others != "" {
		s.blockMessages(selector{client: started.name, members: others, types: []wire.Message{
			&wire.Probe{}, &wire.Acquire{}, &wire.Renew{}, &wire.Append{}, &wire.ReadLog{}, &wire.SetCheckpoint{}, &wire.WriteChunk{}, &wire.ReadChunk{},
		}})
	}
	return started
}

// openOn opens the database in a new process, with startLimitedClient.
func (s *scenario) openOn(members string) *session {
	return s.startLimitedClient(members).requireSession(s.model)
}

// verifyOn opens the database in a new process, requires the last acknowledged state of previous, and crashes.
func (s *scenario) verifyOn(members string, previous *session) {
	opened := s.openOn(members)
	s.requireEqual("state after an open on "+members, opened.state, previous.state)
	s.requireSuccess("read on "+members, opened.verifyContent())
	opened.client.killProcess()
}

// requireFailedOpen crashes the client after an open that must fail.
func (s *scenario) requireFailedOpen(members string, expected error) {
	contender := s.startLimitedClient(members)
	_, err := contender.openSession(s.model, quorum.OpenOptions{})
	s.requireError("open on "+members, err, expected)
	contender.killProcess()
}

// fillBlocks commits blockCount blocks from firstBlock on, filled with value.
func (s *session) fillBlocks(firstBlock, blockCount int, value byte) error {
	t := s.beginTransaction()
	t.writeBytes(bytes.Repeat([]byte{value}, blockCount*blockSize), firstBlock*blockSize)
	return t.commitWrites(nil)
}

// requireCommit commits value to the first bytes of block.
func (s *session) requireCommit(block int, value string) {
	t := s.beginTransaction()
	t.writeBytes([]byte(value), block*blockSize)
	s.client.cluster.requireSuccess("commit "+value, t.commitWrites(nil))
}

// createStripes creates a database of eight blocks, of which the log holds nothing.
func (s *scenario) createStripes() {
	creator := s.openOn(memberLetters)
	s.requireSuccess("fill the stripes", creator.fillBlocks(0, 8, 'x'))
	s.requireSuccess("close", creator.closeSession())
}

// commitOnlyOnA makes a commit whose outcome is unknown. The client then crashes.
func (s *scenario) commitOnlyOnA(owner *session) {
	s.blockMessages(selector{client: owner.client.name, members: "BCDE", types: []wire.Message{&wire.Append{}}})
	s.requireError("commit on one member", owner.fillBlocks(1, 1, 'p'), quorum.ErrUnknownOutcome)
	owner.client.killProcess()
}

// startOperation runs operation in the background. The function that it returns waits for the result.
func startOperation(operation func() error) (wait func() error) {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	return func() error { return <-result }
}

// restartOnDisk restarts a member on a copy of snapshot, or on an empty disk if that is nil.
func (s *scenario) restartOnDisk(letter rune, snapshot *memdisk.FileSystem) {
	s.getMember(letter).replaceDisk(snapshot)
	s.getMember(letter).startProcess()
}

func (s *scenario) requireHealth() { s.requireSuccess("recover", s.waitUntil(s.checkHealth)) }

func (s *scenario) requireError(operation string, actual, expected error) {
	if !errors.Is(actual, expected) {
		s.requireSuccess(operation, fmt.Errorf("returned %q, expected %q", fmt.Sprint(actual), expected.Error()))
	}
}

func (s *scenario) requireEqual(description string, actual, expected any) {
	if actual != expected {
		s.requireSuccess(description, checkEqual(actual, expected))
	}
}

func checkEqual(actual, expected any) error {
	if actual != expected {
		return fmt.Errorf("is %v, expected %v", actual, expected)
	}
	return nil
}

// isVoter reports whether the member has caught up in the group since it started.
func (s *scenario) isVoter(letter rune) bool {
	report := s.getMember(letter).getReport()
	return report != nil && report.MapVersion > 0 && (len(report.Groups) == 0 || report.Groups[0].CatchUpGeneration > 0)
}

func (s *scenario) drainMember(letter rune) {
	id := s.getMember(letter).id
	s.requireSuccess("drain "+string(letter), s.waitUntil(func() error {
		if s.monitors.getMap().Groups[0].Leaving != id && !s.isMember(id) {
			return nil
		}
		s.sendDrain(id, false)
		return errors.New("it is still in the group")
	}))
}

func (s *scenario) isMember(id placement.NodeID) bool {
	_, isMember := s.monitors.getMap().Groups[0].FindMember(id)
	return isMember
}
