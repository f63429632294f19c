package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/monitor/recovery"
	"github.com/pumice-fleetworks/picket/internal/protocol/commitlog"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

func (s *scenario) createAcceptRequest(members string) *wire.Recover {
	request := &wire.Recover{IsForced: true}
	s.applyToMembers(members, func(host *nodeHost) { request.OldNodes = append(request.OldNodes, host.id) })
	return request
}

func (s *scenario) createAbandonRequest(members string) *wire.Recover {
	return &wire.Recover{AbandonedNodes: s.createAcceptRequest(members).OldNodes, IsForced: true}
}

// callLeadingMonitor returns the first reply that is not wire.StatusNotLeader.
func (c *cluster) callLeadingMonitor(ctx context.Context, request wire.Message) (*wire.Reply, error) {
	var reply wire.Reply
	var err error
	waitErr := c.waitUntil(func() error {
		for _, endpoint := range c.monitors.endpoints {
			reply, err = transport.Call(ctx, c.admin, endpoint, transport.ClassControl, request)
			if err == nil || reply.Status != wire.StatusOK && reply.Status != wire.StatusNotLeader {
				return nil
			}
		}
		return err
	})
	return &reply, errors.Join(err, waitErr)
}

// runRecovery makes one attempt, as `picket node abandon` and `accept-old-disk` do.
func (s *scenario) runRecovery(request *wire.Recover) (*wire.RecoveryReport, error) {
	return recovery.AwaitReport(s.ctx, s.addToken(*request), s.callLeadingMonitor)
}

// addToken must run on the scenario's goroutine, because s.random is not safe for concurrent use.
func (s *scenario) addToken(request wire.Recover) *wire.Recover {
	request.Token = s.random.Uint64()
	return &request
}

func (s *scenario) startRecovery(request *wire.Recover) (waitForRecovery func() error) {
	request = s.addToken(*request)
	return startOperation(func() error {
		_, err := recovery.AwaitReport(s.ctx, request, s.callLeadingMonitor)
		return err
	})
}

func (s *scenario) requireRecovery(request *wire.Recover) *wire.RecoveryReport {
	return s.awaitReport(s.addToken(*request))
}

func (s *scenario) awaitReport(request *wire.Recover) *wire.RecoveryReport {
	report, err := recovery.AwaitReport(s.ctx, request, s.callLeadingMonitor)
	s.requireSuccess("recovery", err)
	return report
}

func (s *scenario) requireRefusedRecovery(request *wire.Recover, expectedText string) {
	lossVersion := s.monitors.getMap().GetLossVersion()
	_, err := s.runRecovery(request)
	s.requireError("recovery", err, wire.StatusInvalid)
	s.requireEqual(fmt.Sprintf("%q contains %q", err, expectedText), strings.Contains(err.Error(), expectedText), true)
	s.requireEqual("loss version after the refusal", s.monitors.getMap().GetLossVersion(), lossVersion)
}

// requirePredictedDamage runs request without IsForced.
func (s *scenario) requirePredictedDamage(request *wire.Recover, expectedNames ...string) {
	lossVersion, preview := s.monitors.getMap().GetLossVersion(), *request
	preview.IsForced = false
	s.requireEqual("predicted damage", fmt.Sprint(s.requireRecovery(&preview).DamagedNames), fmt.Sprint(expectedNames))
	s.requireEqual("loss version after the preview", s.monitors.getMap().GetLossVersion(), lossVersion)
}

func (s *scenario) acceptOldDisks(members string) { s.requireRecovery(s.createAcceptRequest(members)) }

func (s *scenario) restartOnEmptyDisks(members string) {
	var hosts []*nodeHost
	s.applyToMembers(members, func(host *nodeHost) { hosts = append(hosts, host) })
	s.wipeDisks(hosts)
	time.Sleep(registrationDelay)
}

// abandonDisks restarts members on empty disks, and then accepts the loss.
func (s *scenario) abandonDisks(members string) {
	s.restartOnEmptyDisks(members)
	s.requireRecovery(s.createAbandonRequest(members))
}

// checkOpen reads and then opens an existing database in a new process.
func (s *scenario) checkOpen(name string) (readErr, openErr error) {
	process := s.startOperator()
	defer process.Close()
	reader, readErr := process.volumes.OpenReader(s.ctx, name)
	if readErr == nil {
		_, readErr = reader.BeginRead(s.ctx)
		s.requireSuccess("close the reader", reader.Close(s.ctx))
	}
	owner, openErr := process.volumes.Open(s.ctx, name, quorum.OpenOptions{})
	if openErr == nil {
		openErr = owner.Close(s.ctx)
	}
	return readErr, openErr
}

func (s *scenario) requireOpenResult(name string, expected error) {
	readErr, openErr := s.checkOpen(name)
	if !errors.Is(readErr, expected) || !errors.Is(openErr, expected) {
		s.requireSuccess("open "+name, fmt.Errorf("the reader got %q and the owner %q, expected %q", fmt.Sprint(readErr), fmt.Sprint(openErr), fmt.Sprint(expected)))
	}
}

// requireDeletedDamage deletes the model's database, which must have lost commits.
func (s *scenario) requireDeletedDamage() {
	s.requireOpenResult(s.model.name, commitlog.ErrLostCommits)
	process := s.startOperator()
	defer process.Close()
	s.requireSuccess("delete", process.DeleteDatabase(s.ctx, s.model.name, false))
}
