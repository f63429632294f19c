package main

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// hedgeDelay arms a timeout for each wait, as a real commit does.
const hedgeDelay = 5 * time.Millisecond

// quorumWaiter wakes a writer once, after the last of its replies.
type quorumWaiter struct {
	remainingCount atomic.Int32
	signal         transport.Signal
}

func (w *quorumWaiter) Complete(reply *wire.Reply, err error) {
	exitOnError(err)
	exitOnError(reply.GetError())
	if w.remainingCount.Add(-1) == 0 {
		w.signal.Notify()
	}
}

// runClient prints the latency of every commit.
func runClient(o options) {
	client := transport.NewClient(requireValue(getCredentials(o.directory).LoadTLS()), transport.ClientOptions{})
	addresses := strings.Split(o.addresses, ",")
	latencies := make([][]time.Duration, o.writerCount)
	var writers sync.WaitGroup
	for writerIndex := range latencies {
		var replicas []transport.Endpoint
		for _, index := range rand.Perm(serverCount)[:replicaCount] {
			replicas = append(replicas, transport.Endpoint{Address: addresses[index], ServerName: transport.AnyNodeName})
		}
		writers.Go(func() { latencies[writerIndex] = runWriter(o, client, replicas) })
	}
	writers.Wait()
	exitOnError(json.NewEncoder(os.Stdout).Encode(slices.Concat(latencies...)))
}

// runWriter is locked to its thread, as a callback from SQLite is. At a fixed
// rate, latency is counted from the scheduled start.
func runWriter(o options, client *transport.Client, replicas []transport.Endpoint) (latencies []time.Duration) {
	runtime.LockOSThread()
	request := &wire.Append{Records: []wire.GuardedRecord{{Record: wire.Record{Payload: make([]byte, o.payloadSize)}}}}
	waiter := &quorumWaiter{signal: transport.NewSignal(client)}
	commitRecord := func() {
		waiter.remainingCount.Store(replicaCount)
		for _, replica := range replicas {
			client.Send(replica, transport.ClassCommit, request, waiter)
		}
		for isDone := false; !isDone; {
			isDone = waiter.signal.Wait(hedgeDelay)
		}
	}
	commitRecord() // It opens the connections.
	var interval time.Duration
	startTime := time.Now()
	endTime := startTime.Add(o.duration)
	if o.rate > 0 {
		interval = time.Second / time.Duration(o.rate)
		startTime = startTime.Add(rand.N(interval))
	}
	for ; time.Now().Before(endTime); startTime = startTime.Add(interval) {
		if o.rate == 0 {
			startTime = time.Now()
		}
		// An application sleeps in the kernel; time.Sleep would round up to a millisecond.
		for time.Until(startTime) > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(startTime)))), nil) // A signal only repeats the loop.
		}
		commitRecord()
		latencies = append(latencies, time.Since(startTime))
	}
	return latencies
}
