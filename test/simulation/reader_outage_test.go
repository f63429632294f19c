package simulation

import (
	"testing"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/timing"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

// A and B lose the pins in a rolling restart. C then stops, and so never answers that it has lost them too.
func TestRegressionReaderReplacesPinOfStoppedReplica(t *testing.T) {
	for name, action := range map[string]simnet.Action{"dead": simnet.Reset, "silent": simnet.Drop} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				reader := s.openFollowerOn(memberLetters, "")
				s.requireSuccess("begin a read", reader.beginRead())
				for _, letter := range "AB" {
					s.getMember(letter).killProcess()
					s.getMember(letter).startProcess()
					s.requireHealth()
				}
				s.addFilter(action, selector{client: reader.client.name, members: "C"})
				s.requireEqual("state of a read", reader.requireState(), s.model.lastAcknowledgedState)
			})
		})
	}
}

// A and B are in every first majority of the probes, and return no log page, or none with payloads.
func TestRegressionLogReadsAvoidStalledMembers(t *testing.T) {
	for name, returnsHeaders := range map[string]bool{"stalled flush": false, "stalled read": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.createStripes()
				s.blockCheckpoints()
				owner, reader := s.openOn(memberLetters), s.openFollowerOn(memberLetters, "")
				s.requireRead(reader, owner.state)
				owner.client.killProcess()
				owner = s.openOn("ABC")
				owner.requireCommit(1, "on A, B and C")
				s.addFilter(simnet.Drop, selectTypes("DE", &wire.Probe{}, &wire.ProbeLog{}))
				s.network.AddFilter(func(message *simnet.Message) simnet.Action {
					request, isRead := message.Request.(*wire.ReadLog)
					isStalled := message.Server == s.getMember('A').name || message.Server == s.getMember('B').name
					if isRead && isStalled && (!returnsHeaders || !request.OmitsPayloads) {
						return simnet.Drop
					}
					return simnet.Deliver
				})
				s.requireRead(reader, owner.state)
				slowReadCount := 0
				for block := range 8 {
					owner.requireCommit(block, "after the stall")
					startTime := time.Now()
					if s.requireRead(reader, owner.state); time.Since(startTime) >= timing.LogHedgeDelay {
						slowReadCount++
					}
				}
				s.requireEqual("each stalled member delays at most one later read", slowReadCount <= 2, true)
				for range 4 {
					s.requireRead(s.openFollowerOn(memberLetters, ""), owner.state)
				}
				databases := s.startOperator()
				defer databases.Close()
				damages, err := databases.FindDamage(s.ctx)
				s.requireSuccess("check", err)
				s.requireEqual("databases that the check lists", len(damages), 0)
			})
		})
	}
}
