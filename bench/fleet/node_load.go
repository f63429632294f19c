package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/platform/blocking"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/platform/latency"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// nodeLoad sends the first node of a cluster what the owners of databases would send it.
type nodeLoad struct {
	nodeFlags
	// ctx ends with the first failure of a request as its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup

	clusterMap *placement.Map
	endpoint   transport.Endpoint
	networks   []*transport.Client
	// deadline is beyond the end of the load.
	deadline wire.NodeTime

	// These have the successful requests, each from its scheduled time.
	frames, reads, checkpoints latency.Histogram
}

func (l *nodeLoad) startLoad(configPath string) error {
	if err := l.connectToNode(configPath); err != nil {
		return err
	}
	streams, err := l.openStreams()
	if err != nil {
		return fmt.Errorf("acquire the leases: %w", err)
	}
	shards, err := l.createShards()
	if err != nil {
		return fmt.Errorf("create the shards: %w", err)
	}
	for _, stream := range streams {
		l.startSender(float64(l.recordRate)/float64(l.streamCount*l.frameLength), maxPendingFrameCount, &l.frames, stream.sendFrame)
	}
	for _, shard := range shards {
		l.startSender(float64(l.recordRate)/float64(l.shardCount*checkpointRecordCount), 1, &l.checkpoints, shard.sendCheckpoint)
	}
	for range readSenderCount {
		l.startSender(float64(l.readRate)/readSenderCount, maxPendingReadCount, &l.reads, func(finish func(error)) {
			shards[rand.N(len(shards))].sendRead(l.networks[rand.N(l.readerCount)], finish)
		})
	}
	return nil
}

func (l *nodeLoad) connectToNode(configPath string) error {
	client, err := bench.ConnectClient(configPath)
	if err != nil {
		return err
	}
	defer client.Close()
	clientConfig, configErr := config.LoadClient(configPath)
	if l.clusterMap, err = client.FetchMap(l.ctx); cmp.Or(configErr, err) != nil {
		return cmp.Or(configErr, err)
	}
	l.endpoint = transport.GetNodeEndpoint(&l.clusterMap.Nodes[0])
	for range max(l.streamCount, l.readerCount) {
		network, err := clientConfig.NewNetwork()
		if err != nil {
			return err
		}
		l.networks = append(l.networks, network)
	}
	return nil
}

func (l *nodeLoad) stopLoad() {
	l.cancel(nil)
	l.tasks.Wait()
	for _, network := range l.networks {
		network.Close()
	}
}

func (l *nodeLoad) getClaim(name string, groupIndex placement.GroupIndex) wire.Claim {
	group := l.clusterMap.Groups[groupIndex]
	member, _ := group.FindMember(l.clusterMap.Nodes[0].ID) // Each of three nodes is in every group.
	return wire.Claim{Route: wire.Route{Name: name, Generation: group.Generation, Joined: member.Joined}, Epoch: 1, Token: 1}
}

// startSender calls send at random times with a mean rate per second. It falls behind while maxPendingCount calls have not finished.
func (l *nodeLoad) startSender(rate float64, maxPendingCount int, latencies *latency.Histogram, send func(finish func(error))) {
	const maxSleepDuration = 100 * time.Millisecond
	pending := make(chan struct{}, maxPendingCount)
	l.tasks.Go(func() {
		for dueTime := time.Now(); rate > 0 && l.ctx.Err() == nil; {
			dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
			for time.Until(dueTime) > 0 && l.ctx.Err() == nil {
				// time.Sleep would round up to a millisecond.
				blocking.Sleep(min(time.Until(dueTime), maxSleepDuration))
			}
			pending <- struct{}{}
			send(func(err error) {
				if l.reportFailure(err); err == nil {
					latencies.AddSample(time.Since(dueTime))
				}
				<-pending
			})
		}
	})
}

// sendRequest passes the body of a successful reply to check, and the failure or the result of that to finish.
func (l *nodeLoad) sendRequest(network transport.Network, class transport.TrafficClass, request wire.Message, check func(wire.Message) error, finish func(error)) {
	network.Send(l.endpoint, class, request, transport.CompletionFunc(func(reply *wire.Reply, err error) {
		if err == nil {
			err = cmp.Or(reply.GetError(), check(reply.Body))
		}
		if err != nil {
			err = fmt.Errorf("%T: %w", request, err)
		}
		finish(err)
	}))
}

func checkEmptyBody(body wire.Message) error {
	if body != nil {
		return fmt.Errorf("reply has the body %+v, expected none", body)
	}
	return nil
}

func isOverloadError(err error) bool { return errors.Is(err, wire.StatusOverloaded) }

// reportFailure ends the load, unless err is nil or only lowers the measured rate.
func (l *nodeLoad) reportFailure(err error) {
	if err != nil && !isOverloadError(err) {
		l.cancel(err)
	}
}
