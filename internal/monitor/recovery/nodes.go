package recovery

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/servertiming"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// callConcurrency limits the nodes that are asked at a time, and with it the handshakes of a new leader.
const callConcurrency = 128

// callNodes returns the first error of call, with the name of its node.
func callNodes(clusterMap *placement.Map, nodes []placement.NodeID, call func(*placement.Node) error) error {
	var calls errgroup.Group
	calls.SetLimit(callConcurrency)
	for _, id := range nodes {
		calls.Go(func() error {
			if err := call(clusterMap.GetNode(id)); err != nil {
				// The status of a node's reply must not pass for that of the attempt.
				return fmt.Errorf("%s: %s", id.GetName(), err.Error())
			}
			return nil
		})
	}
	return calls.Wait()
}

// callParticipants repeats call for each participant until it succeeds. It gives up when that node is down, or when any node has restarted.
func (a *Attempt) callParticipants(ctx context.Context, call func(*placement.Node) error) error {
	return callNodes(a.baseMap, a.plan.participants, func(node *placement.Node) error {
		for {
			err := call(node)
			if err == nil {
				return nil
			}
			if abortErr := errors.Join(a.checkParticipants(), clock.Sleep(ctx, servertiming.RecoveryPollInterval)); abortErr != nil {
				return fmt.Errorf("%w; %w", err, abortErr)
			}
		}
	})
}

func (a *Attempt) checkParticipants() error {
	current := a.GetMap()
	for _, id := range a.plan.participants {
		if !current.GetNode(id).IsUp {
			return fmt.Errorf("%s is down", id.GetName())
		}
	}
	return checkSameProcesses(a.baseMap, current)
}

func (a *Attempt) sendRequest(ctx context.Context, node *placement.Node, request wire.Message) error {
	_, err := transport.Call(ctx, a.Network, transport.GetNodeEndpoint(node), transport.ClassBulk, request)
	return err
}

// surveyCollector is safe for concurrent use.
type surveyCollector struct {
	network transport.Network
	mutex   sync.Mutex
	disks   surveys
}

func (c *surveyCollector) fetchSurvey(ctx context.Context, node *placement.Node) error {
	survey := &wire.DiskSurvey{}
	for !survey.IsLastPage {
		request := &wire.SurveyDisk{}
		if count := len(survey.Groups); count > 0 {
			request.FirstGroup = survey.Groups[count-1].Group + 1
		}
		pageCtx, cancel := context.WithTimeout(ctx, servertiming.InventoryPageTimeout)
		page, err := transport.Fetch[*wire.DiskSurvey](pageCtx, c.network, transport.GetNodeEndpoint(node), transport.ClassBulk, request)
		if cancel(); err != nil {
			return err
		}
		page.Groups = append(survey.Groups, page.Groups...)
		survey = page
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.disks[node.ID] = survey
	return nil
}

func (a *Attempt) surveyParticipants(ctx context.Context) (surveys, error) {
	collector := &surveyCollector{network: a.Network, disks: surveys{}}
	if err := a.callParticipants(ctx, func(node *placement.Node) error { return collector.fetchSurvey(ctx, node) }); err != nil {
		return nil, fmt.Errorf("survey the disks: %w", err)
	}
	return collector.disks, nil
}

// surveyRunningNodes sets a.baseMap. A node is absent only if it is down in the map and sends no reply
// either. It waits for any other node, so that a slow or starting one does not lose its disk.
func (a *Attempt) surveyRunningNodes(ctx context.Context) (surveys, error) {
	retryCtx, cancel := context.WithTimeout(ctx, servertiming.RecoveryStartTimeout)
	defer cancel()
	for {
		a.baseMap = a.GetMap()
		var nodes []placement.NodeID
		for _, node := range a.baseMap.Nodes {
			if node.IsInitialized && !node.IsGivenUp() {
				nodes = append(nodes, node.ID)
			}
		}
		collector := &surveyCollector{network: a.Network, disks: surveys{}}
		err := callNodes(a.baseMap, nodes, func(node *placement.Node) error {
			err := collector.fetchSurvey(ctx, node)
			if _, hasReplied := errors.AsType[wire.Status](err); !hasReplied && !node.IsUp {
				return nil
			}
			return err
		})
		if err = errors.Join(err, ctx.Err(), checkSameProcesses(a.baseMap, a.GetMap())); err == nil {
			return collector.disks, nil
		}
		if clock.Sleep(retryCtx, servertiming.RecoveryPollInterval) != nil {
			return nil, fmt.Errorf("survey the disks: %w", err)
		}
	}
}
